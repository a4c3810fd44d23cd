package org.lattice.load.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.lattice.load.Scenarios;

final class CutsTest {
  @Test
  void aRehearsalDropsLaterPhasesWithTheirClientsAndKeepsDeadlines() {
    Scenario whole =
        Scenarios.parse(
            Scenarios.SMALL
                .replace("\"name\": \"reader\",", "\"name\": \"reader\", \"start\": \"back\",")
                .replace("\"name\": \"away\",", "\"name\": \"away\", \"catch_up\": true,")
                .replace("\"host\": 0", "\"host\": 0, \"history\": 50"));

    Scenario cut = new Cuts(2, 1.5, 7).applyTo(whole);

    assertThat(cut.phases()).map(Scenario.Phase::seconds).containsExactly(1.0, 1.5, 2.0);
    assertThat(cut.groups()).map(Scenario.Group::count).containsExactly(1, 0);
    assertThat(cut.groups().getFirst().stop()).isEqualTo(3);
    assertThat(cut.sets().getFirst().history()).isEqualTo(7);
    assertThat(Cuts.NONE.applyTo(whole)).isEqualTo(whole);
  }
}
