package org.lattice.simulation.random;

import java.time.Duration;
import java.util.List;
import org.lattice.simulation.Federation;
import org.lattice.simulation.SimulatedDomain;
import org.lattice.simulation.check.Checker;
import org.lattice.simulation.check.Trace;

/** What the parts of one run share. */
record World(Federation federation, Checker checker, Dice dice, Tally tally, Trace trace) {
  void after(Duration delay, Runnable task) {
    federation.scheduler().schedule(delay.toNanos(), task);
  }

  List<SimulatedDomain> domains() {
    return List.copyOf(federation.domains());
  }
}
