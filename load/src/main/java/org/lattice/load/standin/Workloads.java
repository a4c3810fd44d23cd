package org.lattice.load.standin;

import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import org.lattice.load.plan.ClientPlan;
import org.lattice.load.plan.ConversationPlan;
import org.lattice.load.plan.Plan;
import org.lattice.load.scenario.Scenario.Group;
import org.lattice.load.scenario.Scenario.Phase;

/** Estimates how much of a thread each domain would take as a stand-in. */
public final class Workloads {
  private static final double IDLE_SHARE = 0.004;
  private static final double SECONDS_PER_ROUND = 0.0003;

  /** A busier conversation's edits share their rounds. */
  private static final double MOST_ROUNDS_PER_SECOND = 400;

  /** A filled history takes a stand-in about 130 µs, and it should have them all in a minute. */
  private static final double SHARE_PER_FILLED_COPY = 130e-6 / 60;

  private Workloads() {}

  /** By domain. */
  public static double[] of(Plan plan) {
    var shares = new double[plan.scenario().domains().count()];
    Arrays.fill(shares, IDLE_SHARE);
    Set<String> filled = new HashSet<>();
    for (Phase phase : plan.scenario().phases()) {
      if (phase.fill() != null) {
        filled.add(plan.scenario().sets().get(phase.fill().set()).name());
      }
    }
    for (ConversationPlan conversation : plan.conversations()) {
      double edits = 0;
      for (ClientPlan client : plan.clientsOf(conversation)) {
        Group group = plan.groupOf(client);
        edits += group.actionsPerSecond() / group.count() / client.slots().length();
      }
      double share =
          SECONDS_PER_ROUND * Math.min(edits, MOST_ROUNDS_PER_SECOND)
              + (filled.contains(conversation.set().name()) ? SHARE_PER_FILLED_COPY : 0);
      conversation.members().forEach(domain -> shares[domain] += share);
    }
    return shares;
  }
}
