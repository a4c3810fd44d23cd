package org.lattice.domain.lead;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import org.lattice.protocol.Protocols;

/**
 * The leader's view of one other domain.
 *
 * @param reachable false once it has left frames unanswered for seconds; idle peers are probed
 * @param silentMillis since it was last heard
 * @param protocol the version of the federation protocol that it last spoke
 * @param loss the share of its recent frames that lost a copy
 * @param relays through which it is heard, by their places in this node's list
 * @param outbox our deltas that it has not answered
 * @param missing its conversations of which we know that we lack history
 * @param unsent our conversations with history that waits to be sent to it
 * @param stoppedCopies our conversations that it has stopped following
 * @param settled as far as we know, neither side lacks anything
 * @param lastError empty if there was none
 */
public record PeerStatus(
    String domain,
    boolean reachable,
    long silentMillis,
    int protocol,
    double roundTripMillis,
    double loss,
    List<Integer> relays,
    long outbox,
    int missing,
    int unsent,
    int stoppedCopies,
    boolean settled,
    String lastError) {

  /** Release 0.3.0 sends no {@code relays}. */
  public PeerStatus {
    relays = requireNonNullElse(relays, List.of());
  }

  /** Of a domain whose frames are turned away. */
  public static PeerStatus rejected(String domain, String reason) {
    return new PeerStatus(
        domain, false, 0, Protocols.FEDERATION, 0, 0, List.of(), 0, 0, 0, 0, false, reason);
  }
}
