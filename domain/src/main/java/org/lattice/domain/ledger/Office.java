package org.lattice.domain.ledger;

import org.lattice.domain.schedule.Chores;
import org.lattice.platform.Loop;

/**
 * What the parts of a leader share for one term. The loop and the chores stop when the term ends.
 */
public record Office(
    Loop loop,
    Ledger ledger,
    Rounds rounds,
    Signing signing,
    Admissions admissions,
    Timekeeper time,
    Chores chores) {

  public Book book(String conversation) {
    return ledger.library().get(conversation);
  }
}
