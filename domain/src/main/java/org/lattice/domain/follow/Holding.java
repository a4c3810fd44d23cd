package org.lattice.domain.follow;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.ledger.Office;
import org.lattice.domain.ledger.Rounds;
import org.lattice.platform.LruMap;
import org.lattice.protocol.Segment;

/**
 * What all fetchers share about history that has arrived and must wait: a bound on its memory,
 * turns at the log, and the signer info that it is waiting for.
 */
public final class Holding implements Rounds.Source {
  private static final long MOST_BYTES = 48 << 20;

  /** What one peer may hold, with its segments that are next in line. */
  private static final long PEER_BYTES = MOST_BYTES + (8 << 20);

  /** What one peer may hold, whatever the others do. */
  private static final long ASSURED_BYTES = 128 << 10;

  private static final int MOST_REMEMBERED = 4096;

  private final Office office;
  private final LinkedHashMap<Lack, Runnable> awaitingRound = new LinkedHashMap<>();
  private final Map<ByteString, Long> askedNanos = new LruMap<>(MOST_REMEMBERED);
  private final Map<String, Integer> cuts = new LruMap<>(MOST_REMEMBERED);
  private final Map<String, Long> bytesByPeer = new HashMap<>();
  private long bytes;

  public Holding(Office office) {
    this.office = office;
    office.rounds().register(this);
  }

  @Override
  public boolean addSlice() {
    for (int turns = awaitingRound.size(); turns > 0 && !office.rounds().busy(); turns--) {
      awaitingRound.pollFirstEntry().getValue().run();
    }
    return !awaitingRound.isEmpty();
  }

  Lack.Arrival hold(String peer, Segment segment, boolean live) {
    Lack.Arrival arrival = new Lack.Arrival(segment, live, segment.weight());
    count(peer, arrival.weight());
    return arrival;
  }

  void release(String peer, Lack.@Nullable Arrival arrival) {
    if (arrival != null) {
      count(peer, -arrival.weight());
    }
  }

  /** Whether one more segment may be kept. Otherwise it is pulled again. */
  boolean hasRoom(String peer, boolean nextInLine) {
    return (!nextInLine && bytes < MOST_BYTES)
        || bytesByPeer.getOrDefault(peer, 0L) < (nextInLine ? PEER_BYTES : ASSURED_BYTES);
  }

  /** Whether history arrives faster than the log takes it. */
  boolean congested() {
    return !awaitingRound.isEmpty() && bytes > MOST_BYTES / 16;
  }

  void awaitRound(Lack lack, Runnable task) {
    if (lack.urgent) {
      awaitingRound.putFirst(lack, task);
    } else {
      awaitingRound.put(lack, task);
    }
    office.rounds().request();
  }

  boolean shouldAskFor(ByteString signer, long gapNanos) {
    Long last = askedNanos.get(signer);
    if (last != null && office.loop().nanos() - last < gapNanos) {
      return false;
    }
    askedNanos.put(signer, office.loop().nanos());
    return true;
  }

  /** Why the signer was turned down just now, if it was. The operator may trust it later. */
  @Nullable String untrusted(String peer, ByteString signer) {
    return office.admissions().turnedDown(peer, signer);
  }

  /**
   * Counts one more cut of a conversation, so that the same bad history is pulled ever less often.
   */
  int cuts(String conversation) {
    return cuts.merge(conversation, 1, Integer::sum);
  }

  private void count(String peer, long change) {
    bytes += change;
    bytesByPeer.merge(peer, change, Long::sum);
  }
}
