package org.lattice.load.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lattice.load.Scenarios;
import org.lattice.load.measure.Latencies;

final class AuditedWaitsTest {
  private static final String NEIGHBOURS = Scenarios.SMALL.replace("[2, 2]", "[1, 1]");

  private final Path scratch;

  AuditedWaitsTest(@TempDir Path scratch) {
    this.scratch = scratch;
  }

  @Test
  void anOpenIsCurrentOnlyOnceItHoldsWhatTheHostHadWhenItAsked() throws Exception {
    var run = new FakeRun();
    // The host orders a keystroke after 40 ms, and the reader has it after 90.
    run.readerSinceMicros = run.sent.get(4).micros() + 60_000;

    Latencies current = run.audit(scratch).deliveries().byPhase().get(1).openCurrent();

    assertThat(current.samples()).isOne();
    assertThat(current.percentileMs(100)).isCloseTo(30, within(0.1));
  }

  @Test
  void aViewerOnTheTypistsDomainIsTimedApartAndTheTypistIsNoViewer() throws Exception {
    var run = new FakeRun(NEIGHBOURS);

    Deliveries deliveries = run.audit(scratch).deliveries();

    assertThat(deliveries.byGroups()).isEmpty();
    Latencies local = local(deliveries);
    assertThat(local.samples()).isEqualTo(run.sent.size());
    assertThat(local.missing()).isZero();
    assertThat(local.percentileMs(50)).isCloseTo(90, within(0.1));
  }

  @Test
  void whatAViewerOnTheTypistsDomainNeverGotIsMissing() throws Exception {
    var run = new FakeRun(NEIGHBOURS);
    run.shown.removeLast();

    assertThat(local(run.audit(scratch).deliveries()).missing()).isOne();
  }

  @Test
  void aViewerOnAnotherDomainIsNotLocal() throws Exception {
    assertThat(local(new FakeRun().audit(scratch).deliveries()).samples()).isZero();
  }

  private static Latencies local(Deliveries deliveries) {
    var all = new Latencies();
    deliveries.byPhase().forEach(phase -> all.add(phase.local()));
    return all;
  }

  @Test
  void nobodyNeverLeftIfTheHostDid() throws Exception {
    assertThat(neverLeft(new FakeRun())).containsOnly(0L);
  }

  @Test
  void deliveriesCountAsNeverLeftFromWhenAnotherDomainLeaves() throws Exception {
    var run =
        new FakeRun(
            Scenarios.SMALL
                .replace("\"count\": 3,", "\"count\": 4,")
                .replace("\"host\": 0", "\"host\": 0, \"domains\": [0, 2]")
                .replace("\"host:pad\"", "3"));
    long away =
        run.sent.stream()
            .filter(
                sent -> sent.micros() >= FakeRun.AWAY_MICROS && sent.micros() < FakeRun.BACK_MICROS)
            .count();

    assertThat(away).isPositive();
    assertThat(neverLeft(run)).startsWith(0L, 0L, away);
  }

  private List<Long> neverLeft(FakeRun run) throws Exception {
    return run.audit(scratch).deliveries().byPhase().stream()
        .map(phase -> phase.neverLeft().samples())
        .toList();
  }
}
