package org.lattice.load.plan;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.List;
import org.lattice.load.scenario.ActionKind;
import org.lattice.load.scenario.Scenario;
import org.lattice.load.scenario.Scenario.Group;

/**
 * The guests that typists will invite, whose accounts must exist first. An account for every typist
 * on every domain would outnumber the scenario's own, so the actions are drawn ahead.
 */
public final class Guests {
  private static final double SLACK_SECONDS = 60;

  /** A phase that fills lasts until it is done. */
  private static final double FILL_SECONDS = 3600;

  private static final int PARTICIPANT_WEIGHT =
      List.of(ActionKind.values()).indexOf(ActionKind.PARTICIPANT);

  private Guests() {}

  /** Their accounts' names, by domain. */
  public static SetMultimap<Integer, String> of(Plan plan) {
    Scenario scenario = plan.scenario();
    SetMultimap<Integer, String> guests = LinkedHashMultimap.create();
    for (ClientPlan client : plan.clients()) {
      Group group = plan.groupOf(client);
      if (!group.typing().types() || group.typing().mix().get(PARTICIPANT_WEIGHT) == 0) {
        continue;
      }
      double endMicros = 1e6 * longestSeconds(scenario, group);
      Actions actions = plan.actionsOf(client);
      for (Action next = actions.next(); next.offsetMicros() < endMicros; next = actions.next()) {
        if (next.kind() == ActionKind.PARTICIPANT) {
          guests.put(Draws.pick(next.where(), scenario.domains().count()), Naming.guest(client));
        }
      }
    }
    return guests;
  }

  private static double longestSeconds(Scenario scenario, Group group) {
    return SLACK_SECONDS
        + scenario.phases().subList(group.start(), group.stop()).stream()
            .mapToDouble(phase -> phase.seconds() + (phase.fill() == null ? 0 : FILL_SECONDS))
            .sum();
  }
}
