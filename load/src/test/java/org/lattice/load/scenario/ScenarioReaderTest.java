package org.lattice.load.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lattice.load.Scenarios.SMALL;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.lattice.load.Scenarios;
import org.lattice.load.plan.Plan;
import org.lattice.load.support.BenchException;
import org.lattice.load.support.Folders;

final class ScenarioReaderTest {
  static List<Path> files() throws IOException {
    return Folders.walk(Scenarios.FOLDER).stream()
        .filter(path -> path.toString().endsWith(".json"))
        .toList();
  }

  @ParameterizedTest
  @MethodSource("files")
  void everyScenarioOfTheProjectCanBePlanned(Path file) throws IOException {
    Scenario scenario = Scenarios.parse(Files.readString(file));

    assertThat(new Plan(scenario).clients())
        .hasSize(scenario.groups().stream().mapToInt(Scenario.Group::count).sum());
  }

  @Test
  void fillsInTheDefaults() {
    Scenario scenario = Scenarios.parse(SMALL);

    assertThat(scenario.sets().getFirst().chars()).isEqualTo(1000);
    assertThat(scenario.sets().getFirst().domains()).isEqualTo(new Range(0, 2));
    Scenario.Group typists = scenario.groups().getFirst();
    assertThat(List.of(typists.open(), typists.start(), typists.stop())).containsExactly(1, 0, 4);
    assertThat(typists.typing().mix()).containsExactly(84.0, 8.0, 5.0, 0.5, 0.5, 1.0, 1.0, 0.0);
    assertThat(typists.typing().span()).isEqualTo(60);
    assertThat(scenario.phases().get(2).faults())
        .containsExactly(new Fault.LinkDown(new Fault.HostOf(0), false));
  }

  @Test
  void keysLeftOutOfAMixAreZero() {
    Scenario scenario = Scenarios.parse(SMALL.replace("\"shared\": true", "\"mix\": {\"cut\": 3}"));

    assertThat(scenario.groups().getFirst().typing().mix())
        .containsExactly(0.0, 0.0, 0.0, 0.0, 3.0, 0.0, 0.0, 0.0);
  }

  @Test
  void typistsAndReadersAreMultipliedApart() {
    Scenario scenario =
        ScenarioReader.read(
            SMALL, new Overrides(9L, 3, 2, 5, 1, false, Focus.NONE, Cuts.NONE, Conditions.PLAIN));

    assertThat(scenario.seed()).isEqualTo(9);
    assertThat(scenario.groups()).map(Scenario.Group::count).containsExactly(3, 2);
    assertThat(scenario.groups()).map(group -> group.typing().rate()).containsExactly(10.0, 0.0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "seed": 1 | "seed": 1, "sead": 2 | sead is not a known field
          "shared": true | "mix": {"typo": 1} | clients[0].mix.typo is not a known field
          "do": "heal" | "do": "heal", "node": "all" | phases[2].faults[0].node is not a known
          "do": "heal" | "do": "relay_restart" | phases[2].faults[0].domain is not a known
          "do": "heal" | "do": "kill" | phases[2].faults[0].node is missing
          "loss": 0 | "loss": 2 | relay.loss must be from 0 to 1
          [3, 3] | [3, 4] | conversations[0].servers must lie within 1 to 3
          [30, 40] | [40, 30] | relay.delay_ms must not end before it starts
          "name": "reader" | "name": "typist" | clients[1].name repeats
          host:pad | host:pod | phases[1].faults[0].domain must be one of [host:pad]
          "shared": true | "stop": "never" | clients[0].stop must be one of [calm, away, back]
          "shared": true | "span": 40000 | clients[0].span must be at most 32768
          "nodes": 3 | "nodes": 2.5 | domains.nodes must be a whole number
          "seed": 1 | "seed": 1, "seed": 2 | the scenario is not JSON at line
          """)
  void namesTheFieldThatIsWrong(String good, String bad, String message) {
    assertThatThrownBy(() -> Scenarios.parse(SMALL.replace(good, bad)))
        .isInstanceOf(BenchException.class)
        .hasMessageStartingWith(message);
  }
}
