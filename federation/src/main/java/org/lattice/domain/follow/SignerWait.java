package org.lattice.domain.follow;

import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.lattice.domain.ledger.SignerGate;
import org.lattice.domain.link.PeerChannel;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;
import org.lattice.protocol.BadHistoryException;
import org.lattice.protocol.Signatures;

/** The fetches whose next segment names signer info that one peer must supply. */
final class SignerWait {
  private static final long PATIENCE_NANOS = 15 * SECOND;
  private static final int ASKS_PER_SEGMENT = 4;

  private final Loop loop;
  private final SignerGate signerGate;
  private final PeerChannel link;
  private final Consumer<Fetch> retry;
  private final Consumer<Fetch> wantAgain;
  private final Alarm again;

  /**
   * For how long each has waited with its segment here, during this connection. While that is being
   * wanted again, the peer may only be slow, and the key is not asked for.
   */
  private final Map<Fetch, Long> waitedNanos = new HashMap<>();

  /** Each with the time since which {@link #waitedNanos} has not counted. */
  private final Map<Fetch, Long> blocked = new LinkedHashMap<>();

  private final Set<ByteString> asked = new HashSet<>();
  private int asks;

  SignerWait(
      Loop loop,
      SignerGate signerGate,
      PeerChannel link,
      Consumer<Fetch> retry,
      Consumer<Fetch> wantAgain) {
    this.loop = loop;
    this.signerGate = signerGate;
    this.link = link;
    this.retry = retry;
    this.wantAgain = wantAgain;
    this.again = new Alarm(loop, this::overdue);
  }

  /** Asks for the claims' signers, unless one has been turned down or never comes. */
  void add(Fetch fetch, List<Signatures.Claim> claims) throws BadHistoryException {
    long waited = waitedNanos.getOrDefault(fetch, 0L);
    for (Signatures.Claim claim : claims) {
      ByteString id = claim.proof().getSigner();
      String fault = signerGate.turnedDown(link.peer(), id);
      if (fault == null && waited > patienceNanos() && !link.isLost()) {
        fault = "a key that " + link.peer() + " does not supply";
      }
      if (fault != null) {
        throw new BadHistoryException(
            "version " + claim.version().number() + " is signed with " + fault);
      }
      if (asked.add(id)) {
        link.out().addSignerRequests(id);
      }
    }
    blocked.putIfAbsent(fetch, loop.nanos());
    again.within(2 * link.timeoutNanos());
  }

  void remove(Fetch fetch) {
    if (!waitedNanos.isEmpty() || !blocked.isEmpty()) {
      waitedNanos.remove(fetch);
      blocked.remove(fetch);
    }
  }

  /** Time for which the peer is away does not count against it. */
  void clear() {
    waitedNanos.clear();
    blocked.clear();
    asked.clear();
  }

  void retryAll() {
    takeBlocked().forEach(retry);
  }

  /**
   * The peer may never know a signer: one node signed with a key that was then replaced, and that
   * node no longer leads. So now and then the segments are wanted again, to be signed afresh.
   */
  private void overdue() {
    asked.clear();
    takeBlocked().forEach(++asks % ASKS_PER_SEGMENT == 0 ? wantAgain : retry);
  }

  /** However slow the link, it covers the requests for a segment and for its second copy. */
  private long patienceNanos() {
    long asking = 2 * ASKS_PER_SEGMENT * 2 * link.timeoutNanos();
    return Math.max(PATIENCE_NANOS, asking) + 2 * link.roundTripNanos();
  }

  private List<Fetch> takeBlocked() {
    List<Fetch> due = List.copyOf(blocked.keySet());
    blocked.forEach((fetch, since) -> waitedNanos.merge(fetch, loop.nanos() - since, Long::sum));
    blocked.clear();
    return due;
  }
}
