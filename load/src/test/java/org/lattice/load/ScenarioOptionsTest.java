package org.lattice.load;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lattice.load.scenario.Overrides;
import org.lattice.load.scenario.ScenarioReader;
import org.lattice.load.support.BenchException;
import picocli.CommandLine;

final class ScenarioOptionsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          --readers=-1 | --readers, --sync-ms and --sibling-ms must be 0 or more
          --sync-ms=NaN | --readers, --sync-ms and --sibling-ms must be 0 or more
          """)
  void saysWhatIsWrong(String arguments, String message) {
    assertThatThrownBy(() -> ScenarioReader.read(Scenarios.SMALL, parse(arguments)))
        .isInstanceOf(BenchException.class)
        .hasMessageStartingWith(message);
  }

  private static Overrides parse(String arguments) {
    return CommandLine.populateCommand(new ScenarioOptions(), arguments.split(" ")).overrides();
  }
}
