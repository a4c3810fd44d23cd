package org.lattice.load.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.lattice.load.Scenarios;
import org.lattice.load.measure.Verdict;

final class OmissionsTest {
  @Test
  void aPromiseThatWasNeverChecked() {
    var promises =
        Map.of(
            "saved_stays", new Verdict(0, 0, List.of()), "one_order", new Verdict(3, 0, List.of()));

    assertThat(Omissions.unchecked(promises)).containsExactly("saved_stays was never checked");
  }

  @Test
  void aFaultThatHitNobodyOnAnyMachine() {
    assertThat(
            Omissions.missedFaults(
                Scenarios.parse(Scenarios.SMALL), List.of(List.of(0, 0), List.of(1, 0))))
        .containsExactly("faults[0] of phase back hit nobody");
  }

  @Test
  void onlyAStandInsNodeIsExcused() {
    String kill = Scenarios.SMALL.replace("\"heal\"", "\"kill\", \"node\": \"all\"");
    var none = List.of(List.of(0, 0));

    assertThat(Omissions.missedFaults(Scenarios.focused(kill, 1), none))
        .containsExactly("faults[0] of phase away hit nobody");
    assertThat(Omissions.missedFaults(Scenarios.focused(kill, 0), none)).hasSize(2);
  }
}
