package org.lattice.load.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lattice.load.Scenarios;
import org.lattice.load.audit.FakeRun.Received;

/** The phases begin at 1, 5 and 7 s, and the host's link is down in the second. */
final class StallsTest {
  private static final String LINK_DOWN = "{\"do\": \"link_down\", \"domain\": \"host:pad\"}";
  private static final String HEAL = "{\"do\": \"heal\", \"domain\": 0}";

  private final Path scratch;

  StallsTest(@TempDir Path scratch) {
    this.scratch = scratch;
  }

  @Test
  void anHonestRunHasNone() throws Exception {
    assertThat(new FakeRun().audit(scratch).stalls().problems()).isEmpty();
  }

  @Test
  void aViewerWhoStaysBehindAfterTheHealingFailsTheRun() throws Exception {
    assertThat(frozen(Scenarios.SMALL, 2, 13))
        .singleElement()
        .asString()
        .startsWith("u1@d2.test stayed 6.0 s behind in d0.test/c0, until phase back");
  }

  @Test
  void theTimeOfTheHostsOrTheViewersOutageDoesNotCount() throws Exception {
    assertThat(frozen(Scenarios.SMALL, 2, 11)).isEmpty();
    assertThat(frozen(with("link_down", 2, ""), 2, 11)).isEmpty();
  }

  @Test
  void anotherDomainsOutageIsNoExcuse() throws Exception {
    assertThat(frozen(with("link_down", 1, ""), 2, 11)).hasSize(1);
  }

  @Test
  void norIsASlowMachineOrAPlannedChangeOfLeader() throws Exception {
    assertThat(frozen(with("half_speed", 2, ", \"node\": \"all\""), 2, 11)).hasSize(1);
    assertThat(frozen(with("step_down", 2, ", \"node\": \"leader\""), 2, 11)).hasSize(1);
  }

  @Test
  void aDomainThatLacksANodeIsNotWell() throws Exception {
    assertThat(frozen(with("kill", 2, ", \"node\": \"leader\""), 2, 20)).isEmpty();
  }

  @Test
  void aPhaseForCatchingUpHasItsOwnDeadline() throws Exception {
    String scenario = Scenarios.SMALL.replace("\"back\",", "\"back\", \"catch_up\": true,");
    assertThat(frozen(scenario, 2, 13)).isEmpty();
  }

  @Test
  void aScenarioMaySetTheLimit() throws Exception {
    String scenario = Scenarios.SMALL.replace("\"seed\"", "\"behind_s\": 7, \"seed\"");
    assertThat(frozen(scenario, 2, 13)).isEmpty();
  }

  private static String with(String fault, int domain, String more) {
    return Scenarios.SMALL
        .replace(LINK_DOWN, "{\"do\": \"%s\", \"domain\": %d%s}".formatted(fault, domain, more))
        .replace(HEAL, "{\"do\": \"heal\", \"domain\": %d}".formatted(domain));
  }

  /** The reader is shown nothing between these seconds. */
  private List<String> frozen(String scenario, long from, long to) throws Exception {
    var run = new FakeRun(scenario);
    run.shown.replaceAll(
        event ->
            event.micros() < from * 1_000_000
                ? event
                : new Received(Math.max(event.micros(), to * 1_000_000), event.message()));
    return run.audit(scratch).stalls().problems();
  }
}
