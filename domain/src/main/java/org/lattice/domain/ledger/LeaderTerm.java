package org.lattice.domain.ledger;

import org.lattice.platform.Loop;

/**
 * One term as leader: a loop that stops when the term ends, the ledger, and the way to change it.
 */
public record LeaderTerm(Loop loop, Ledger ledger, Rounds rounds) {}
