package org.lattice.domain.inner;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.Set;
import org.lattice.domain.proto.InnerProto.Hello;
import org.lattice.domain.proto.InnerProto.Recovered;
import org.lattice.domain.shard.KeyRange;
import org.lattice.platform.LruMap;

/** The home's session with the leader of one hosted shard, or of one of several homes. */
final class HostedShard {
  private static final int MOST_SIGNERS = 4096;
  private static final long LEAST_LAG_MILLIS = 250;

  final Hello hello;
  final KeyRange keys;
  final InnerSession session;
  private final Map<ByteString, Boolean> signersSent = new LruMap<>(MOST_SIGNERS);
  int gatherMillis;
  long mark;
  boolean full;
  private boolean recovered;
  private Set<String> reported = Set.of();

  /** A peer's clock that it has yet to be told, or 0. */
  long clockMillis;

  /** How far its own clock is behind ours, or 0 if that is little. */
  long lagMillis;

  HostedShard(Hello hello, InnerSession session) {
    this.hello = hello;
    this.keys = KeyRange.of(hello.getHolding());
    this.session = session;
  }

  void compareClocks(long itsMillis, long ownMillis) {
    long lag = itsMillis == 0 ? 0 : ownMillis - itsMillis;
    lagMillis = Math.abs(lag) < LEAST_LAG_MILLIS ? 0 : lag;
  }

  void recovered(Recovered told) {
    recovered = told.getAll();
    reported = Set.copyOf(told.getPeersList());
  }

  boolean hasRecoveredFrom(String peer) {
    return recovered || reported.contains(peer);
  }

  /** Recovered history is sent only once, so it cannot be dropped as submissions are. */
  boolean hasRoomToRecover() {
    return recovered || (!full && !session.isBehind());
  }

  /** Whether the other's sender has been deposed, or has split since. */
  boolean outranks(Hello other) {
    KeyRange theirs = KeyRange.of(other.getHolding());
    return keys.equals(theirs) ? hello.getTerm() > other.getTerm() : keys.supersedes(theirs);
  }

  /** Whether it must be sent this signer's info, which is then taken as done. */
  boolean needs(ByteString signer) {
    return signersSent.put(signer, true) == null;
  }
}
