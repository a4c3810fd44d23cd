package org.lattice.domain.session;

import java.util.function.BooleanSupplier;
import org.lattice.domain.current.Copies;
import org.lattice.domain.lead.Leadership;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.schedule.BackgroundWork;
import org.lattice.domain.schedule.ScopedLoop;
import org.lattice.replication.ReplicatedLog;

/**
 * What the work for clients runs on: this node's committed state, and its way to the leader.
 *
 * @param background for long work that someone is waiting for
 * @param prompt for short work that a keystroke is waiting for
 */
public record SessionParts(
    ScopedLoop loop,
    Ledger ledger,
    ReplicatedLog log,
    Leadership leadership,
    Copies copies,
    BackgroundWork background,
    BackgroundWork prompt,
    Backlogs backlogs) {
  public SessionParts(
      ScopedLoop loop,
      Ledger ledger,
      ReplicatedLog log,
      Leadership leadership,
      Copies copies,
      BackgroundWork background,
      BackgroundWork prompt) {
    this(loop, ledger, log, leadership, copies, background, prompt, new Backlogs(loop, prompt));
  }

  /** The same, for the work on one conversation. {@code failed} runs if any of it throws. */
  SessionParts attempting(Runnable failed) {
    return new SessionParts(
        loop.attempting(failed), ledger, log, leadership, copies, background, prompt, backlogs);
  }

  /** Repeats a step in the background for as long as it returns true. */
  void inSteps(BooleanSupplier step) {
    background.add(loop.guardStep(step));
  }

  /** The same, ahead of all that no keystroke waits for. */
  void promptly(BooleanSupplier step) {
    prompt.add(loop.guardStep(step));
  }

  /** Runs a task once this node has applied the domain's latest commit. */
  void barrier(Runnable task) {
    log.barrier(loop.guard(task));
  }
}
