package org.lattice.domain.members;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lattice.domain.proto.ShardProto.Member;
import org.lattice.domain.proto.ShardProto.NodeReport;
import org.lattice.domain.shard.Roll;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.platform.simulated.SimulatedProcess;

class SlownessTest implements Slowness.Owner {
  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedProcess loop = scheduler.newProcess("node");

  @ParameterizedTest
  @CsvSource({"0.1, true", "0.5, false"})
  void aLateLoopMakesANodeSlowOnlyIfItsOtherThreadsGetLittleToo(float busy, boolean slow) {
    var _ = loop.starve(ofMillis(50), ofMillis(500));

    assertThat(isSlowAmong(NodeReport.newBuilder().setBusy(busy).build(), 0)).isEqualTo(slow);
  }

  @ParameterizedTest
  @CsvSource({"0.45, 0.1, true", "0.45, 0.3, false", "0.2, 0, false"})
  void aBusyNodeIsSlowIfItsHostTakesMuchMoreThanOthersDo(
      double absent, float others, boolean slow) {
    NodeReport busy = NodeReport.newBuilder().setBusy(0.5f).setStalled(others).build();

    assertThat(isSlowAmong(busy, absent)).isEqualTo(slow);
  }

  @Test
  void anIdleNodeIsNotSlowForWhatItsHostTakes() {
    assertThat(isSlowAmong(NodeReport.newBuilder().setBusy(0.05f).build(), 0.45)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"0.1, false, true", "0.6, false, false", "0.1, true, false"})
  void ofTwelveOnlyTheWorstLeavesAndOnlyIfNoneHas(float other, boolean left, boolean slow) {
    NodeReport well = NodeReport.newBuilder().setBusy(0.5f).build();
    List<NodeReport> all = new ArrayList<>(Collections.nCopies(11, well));
    all.add(well.toBuilder().setStalled(other).setSlow(left).build());

    assertThat(isSlowAmong(all, 0.45)).isEqualTo(slow);
  }

  private boolean isSlowAmong(NodeReport each, double absent) {
    return isSlowAmong(Collections.nCopies(ShardMap.SEATS, each), absent);
  }

  private boolean isSlowAmong(List<NodeReport> all, double absent) {
    Roll roll = new Roll(loop);
    ShardMap map =
        ShardMap.first(ShardMap.SEATS)
            .withMembers(
                IntStream.range(0, all.size())
                    .mapToObj(node -> Member.newBuilder().setNode(node).build())
                    .toList());
    Slowness slowness = new Slowness(loop, 0, () -> map, roll, () -> absent, this);
    slowness.start();

    for (int second = 0; second < 10; second++) {
      for (int node = 0; node < all.size(); node++) {
        roll.heard(node, all.get(node));
      }
      scheduler.runFor(ofSeconds(1));
    }

    return slowness.describe(NodeReport.newBuilder()).getSlow();
  }

  @Override
  public void handOver(int shard, List<Integer> nodes) {}

  @Override
  public void reportsChanged() {}
}
