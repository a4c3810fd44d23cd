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

  @Test
  void sumsShardsMetersAcrossASplitAndKeepsTheirLoopsApart() {
    NodeMetrics split =
        NodeMetrics.parse(
            """
            lattice_uptime_seconds_total 20
            lattice_loop_busy_seconds_total 5
            lattice_shard_busy_seconds_total{shard="0"} 1
            lattice_shard_busy_seconds_total{shard="1"} 7
            lattice_shard_leading{shard="0"} 0
            lattice_shard_leading{shard="1"} 1
            still_total{shard="0"} 6
            still_total{shard="1"} 2
            s_bucket{stage="wait",le="+Inf",shard="0"} 110
            s_bucket{stage="wait",le="+Inf",shard="1"} 30
            """);

    NodeFigures figures = NodeFigures.of(split.since(page(1)));

    assertThat(figures.loopBusy()).isEqualTo(0.7);
    assertThat(figures.shardsBusy()).isEqualTo(Map.of(0, 0.1, 1, 0.7));
    assertThat(figures.shardsBusy().keySet()).filteredOn(figures::leads).containsExactly(1);
    assertThat(figures.counters()).containsEntry("still_total", 3.0);
    assertThat(figures.stages().values()).map(NodeFigures.Stage::samples).containsExactly(40L);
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
