package org.lattice.domain.follow;

import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.protobuf.ByteString;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.lattice.domain.link.Link;
import org.lattice.domain.schedule.Alarm;
import org.lattice.platform.Loop;
import org.lattice.protocol.BadHistoryException;
import org.lattice.protocol.Signatures;

/** The conversations whose next segment names signer info that must be fetched from one peer. */
final class SignerWait {
  private static final int MOST_WAITS = 4;
  private static final long PATIENCE_NANOS = 15 * SECOND;

  private final Loop loop;
  private final Link link;
  private final Holding holding;
  private final Consumer<Lack> retry;
  private final Alarm again;
  private final Set<Lack> waiting = new LinkedHashSet<>();

  SignerWait(Loop loop, Link link, Holding holding, Consumer<Lack> retry) {
    this.loop = loop;
    this.link = link;
    this.holding = holding;
    this.retry = retry;
    this.again = new Alarm(loop, this::overdue);
  }

  /** Asks for the claims' signers, unless one has been turned down or never comes. */
  void add(Lack lack, List<Signatures.Claim> claims) throws BadHistoryException {
    long now = loop.nanos();
    Long since = lack.signersAskedNanos;
    // Time for which the peer was away does not count against it.
    if (since == null || !link.reachable() || link.cameBackAfter(since)) {
      since = now;
    }
    lack.signersAskedNanos = since;
    for (Signatures.Claim claim : claims) {
      ByteString id = claim.proof().getSigner();
      String fault = holding.untrusted(link.peer(), id);
      if (fault == null && now - since > PATIENCE_NANOS) {
        fault = "a key that " + link.peer() + " does not supply";
      }
      if (fault != null) {
        throw new BadHistoryException(
            "version " + claim.version().number() + " is signed with " + fault);
      }
      if (holding.shouldAskFor(id, link.roundTripNanos())) {
        link.out().addSignerRequests(id);
        link.expectReply();
      }
    }
    waiting.add(lack);
    again.within(link.timeoutNanos() * (link.reachable() ? 2 : 50));
  }

  void retryAll() {
    List<Lack> due = List.copyOf(waiting);
    waiting.clear();
    due.forEach(retry);
  }

  /**
   * The peer may never know a signer: one node signed with a key that was then replaced, and that
   * node no longer leads. So a segment waits only so long, and is then pulled again, signed afresh.
   */
  private void overdue() {
    for (Lack lack : waiting) {
      if (link.reachable() && !lack.arrived.isEmpty() && ++lack.signerWaits >= MOST_WAITS) {
        lack.signerWaits = 0;
        holding.release(link.peer(), lack.arrived.pollFirstEntry().getValue());
      }
    }
    retryAll();
  }
}
