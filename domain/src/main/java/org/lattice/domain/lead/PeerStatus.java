package org.lattice.domain.lead;

/**
 * The leader's view of one other domain.
 *
 * @param loss the share of its recent frames that lost a copy
 * @param outbox our deltas that it has not answered
 * @param missing its conversations of which we know that we lack history
 * @param settled as far as we know, neither side lacks anything
 * @param lastError empty if there was none
 */
public record PeerStatus(
    String domain,
    boolean reachable,
    double roundTripMillis,
    double loss,
    long outbox,
    int missing,
    boolean settled,
    String lastError) {}
