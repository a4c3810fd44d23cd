package org.lattice.load.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.lattice.load.measure.NodeMetrics;

final class NodeFiguresTest {
  @Test
  void givesWhatRoseBetweenTwoReadingsWhateverItsName() {
    NodeFigures figures = NodeFigures.of(page(3).since(page(1)));

    assertThat(figures.loopBusy()).isEqualTo(0.4);
    assertThat(figures.counters())
        .containsEntry("novel_total{kind=\"a\"}", 6.0)
        .containsEntry("by_peer_total", 4.0)
        .hasSize(4);
    assertThat(figures.gauges()).isEqualTo(Map.of("depth", 3.0));
    assertThat(figures.stages()).isEqualTo(Map.of("wait", new NodeFigures.Stage(200, 10, 15, 20)));
  }

  private static NodeMetrics page(int n) {
    return NodeMetrics.parse(
        String.join(
            "\n",
            "# HELP depth How deep.",
            "depth " + n,
            "lag{peer=\"a.test\"} 7",
            "lattice_uptime_seconds_total " + 10 * n,
            "lattice_loop_busy_seconds_total " + 4 * n,
            "novel_total{kind=\"a\"} " + 3 * n,
            "still_total 5",
            "by_peer_total{peer=\"a.test\"} " + n,
            "by_peer_total{peer=\"b.test\"} " + n,
            "s_bucket{stage=\"wait\",le=\"0.01\"} " + 10 * n,
            "s_bucket{stage=\"wait\",le=\"0.02\"} " + 90 * n,
            "s_bucket{stage=\"wait\",le=\"+Inf\"} " + 100 * n,
            "s_sum{stage=\"wait\"} " + n,
            "s_count{stage=\"wait\"} " + 100 * n));
  }
}
