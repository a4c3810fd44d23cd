package org.lattice.load.report;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.lattice.load.measure.MachineResult;
import org.lattice.load.measure.Verdict;
import org.lattice.load.plan.ConversationPlan;
import org.lattice.load.scenario.Fault;
import org.lattice.load.scenario.Scenario;

/** Finds what a run was meant to try but did not, which would make its passing mean nothing. */
final class Omissions {
  private Omissions() {}

  static List<String> unchecked(Map<String, Verdict> promises) {
    return promises.entrySet().stream()
        .filter(promise -> promise.getValue().checked() == 0)
        .map(promise -> promise.getKey() + " was never checked")
        .toList();
  }

  /** {@code hits} has each machine's {@link MachineResult#hits}. */
  static List<String> missedFaults(Scenario scenario, List<List<Integer>> hits) {
    var missed = new ArrayList<String>();
    int next = 0;
    for (Scenario.Phase phase : scenario.phases()) {
      for (int i = 0; i < phase.faults().size(); i++) {
        int place = next++;
        if (hits.stream().allMatch(machine -> machine.get(place) == 0)
            && !isForStandIns(scenario, phase.faults().get(i))) {
          missed.add("faults[%d] of phase %s hit nobody".formatted(i, phase.name()));
        }
      }
    }
    return missed;
  }

  /** Only a stand-in's link can fail. */
  private static boolean isForStandIns(Scenario scenario, Fault fault) {
    return fault instanceof Fault.OfDomains aimed
        && !(fault instanceof Fault.LinkDown)
        && ConversationPlan.domainsOf(scenario, aimed.target()).stream()
            .noneMatch(scenario.domains().focus()::isReal);
  }
}
