package org.lattice.domain.members;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lattice.domain.proto.ShardProto.CopyReport;
import org.lattice.domain.proto.ShardProto.Member;
import org.lattice.domain.proto.ShardProto.NodeReport;
import org.lattice.domain.shard.Roll;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.platform.simulated.SimulatedProcess;

class SlownessTest implements Slowness.Owner {
  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedProcess loop = scheduler.newProcess("node");
  private final Set<Integer> successors = new HashSet<>();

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

  @ParameterizedTest
  @CsvSource({"0.05, 0, false", "0.3, 0.3, false", "0.1, 0.5, true"})
  void aRobbedNodeStaysUnlessItsCoresOrOneThreadRunShort(float cores, float thread, boolean slow) {
    var report = NodeReport.newBuilder().setBusy(cores);
    report.addCopiesBuilder().setBusy(thread);

    assertThat(isSlowAmong(report.build(), 0.45)).isEqualTo(slow);
  }

  /** As in a run at full size, where the verdict then moved every 20 to 30 s. */
  @Test
  void aHostThatRobsEachNodeInTurnMovesTheVerdictOnceInMinutes() {
    int nodes = 12;
    Roll roll = new Roll(loop);
    ShardMap map = mapOf(nodes);
    int[] robbed = {0};
    List<Slowness> all =
        IntStream.range(0, nodes)
            .mapToObj(
                node ->
                    new Slowness(
                        loop, node, () -> map, roll, () -> node == robbed[0] ? 0.45 : 0.08, this))
            .toList();
    all.forEach(Slowness::start);
    List<Integer> verdictSeconds = new ArrayList<>();

    for (int second = 0; second < 1200; second++) {
      robbed[0] = second / 25 % nodes;
      for (int node = 0; node < nodes; node++) {
        NodeReport report = all.get(node).describe(NodeReport.newBuilder().setBusy(0.5f)).build();
        if (report.getSlow() && !roll.isSlow(node)) {
          verdictSeconds.add(second);
        }
        roll.heard(node, report);
      }
      scheduler.runFor(ofSeconds(1));
    }

    assertThat(verdictSeconds).hasSizeBetween(2, 4);
  }

  @ParameterizedTest
  @CsvSource({"0.1, false, true", "0.6, false, false", "0.1, true, false"})
  void ofTwelveOnlyTheWorstLeavesAndOnlyIfNoneHas(float other, boolean left, boolean slow) {
    NodeReport well = NodeReport.newBuilder().setBusy(0.5f).build();
    List<NodeReport> all = new ArrayList<>(Collections.nCopies(11, well));
    all.add(well.toBuilder().setStalled(other).setSlow(left).build());

    assertThat(isSlowAmong(all, 0.45)).isEqualTo(slow);
  }

  @ParameterizedTest
  @CsvSource({"0.1, 1, true", "0.4, 1, false", "0.1, 2, false"})
  void aNodeThatLosesMostOfItsTimeMayJoinOneThatIsOnlyResting(
      float theirs, int away, boolean slow) {
    NodeReport well = NodeReport.newBuilder().setBusy(0.5f).build();
    List<NodeReport> all = new ArrayList<>(Collections.nCopies(12 - away, well));
    all.addAll(
        Collections.nCopies(away, well.toBuilder().setStalled(theirs).setSlow(true).build()));

    assertThat(isSlowAmong(all, 0.6)).isEqualTo(slow);
  }

  @ParameterizedTest
  @CsvSource({
    "0.4, 0.5, 0.1, true",
    "0.4, 0.3, 0.1, false",
    "0.4, 0.5, 0.2, false",
    "0.2, 0.9, 0, false"
  })
  void aRobbedNodeThatMayNotLeaveStillHandsOverAShardThatRunsShort(
      double absent, float thread, float seats, boolean handsOver) {
    NodeReport well = NodeReport.newBuilder().setBusy(0.5f).build();
    List<NodeReport> all = new ArrayList<>(Collections.nCopies(12, well));
    NodeReport.Builder own = well.toBuilder();
    own.addCopiesBuilder().setRole(CopyReport.Role.SEAT).setLeading(true).setBusy(thread);
    all.set(0, own.build());
    all.set(1, well.toBuilder().setStalled(0.35f).build());
    all.set(2, well.toBuilder().setStalled(seats).build());
    all.set(11, well.toBuilder().setStalled(0.5f).setSlow(true).build());

    assertThat(isSlowAmong(all, absent)).isFalse();
    assertThat(successors).isEqualTo(handsOver ? Set.of(2) : Set.of());
  }

  private boolean isSlowAmong(NodeReport each, double absent) {
    return isSlowAmong(Collections.nCopies(ShardMap.SEATS, each), absent);
  }

  private boolean isSlowAmong(List<NodeReport> all, double absent) {
    Roll roll = new Roll(loop);
    ShardMap map = mapOf(all.size());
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

  private static ShardMap mapOf(int nodes) {
    return ShardMap.first(ShardMap.SEATS)
        .withMembers(
            IntStream.range(0, nodes)
                .mapToObj(node -> Member.newBuilder().setNode(node).build())
                .toList());
  }

  @Override
  public void handOver(int shard, List<Integer> nodes) {
    successors.addAll(nodes);
  }

  @Override
  public void reportsChanged() {}
}
