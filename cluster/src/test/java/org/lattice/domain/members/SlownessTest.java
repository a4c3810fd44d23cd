package org.lattice.domain.members;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.ToDoubleBiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.domain.proto.ShardProto.CopyReport;
import org.lattice.domain.proto.ShardProto.Member;
import org.lattice.domain.proto.ShardProto.NodeReport;
import org.lattice.domain.shard.Roll;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.platform.simulated.SimulatedProcess;

class SlownessTest implements Slowness.Owner {
  private static final NodeReport WELL =
      NodeReport.newBuilder().setBusy(0.5f).setClientsBusy(0.5).build();
  private static final NodeReport FULL = WELL.toBuilder().setClientsBusy(0.9).build();

  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedProcess loop = scheduler.newProcess("node");
  private final Roll roll = new Roll(loop);
  private NodeReport whenFull = FULL;
  private final Set<Integer> successors = new HashSet<>();

  @ParameterizedTest
  @CsvSource({"0.1, true", "0.5, false"})
  void aLateLoopMakesANodeSlowOnlyIfItsOtherThreadsGetLittleToo(float busy, boolean slow) {
    var _ = loop.starve(ofMillis(50), ofMillis(500));

    assertThat(isSlowAmong(NodeReport.newBuilder().setBusy(busy).build(), 0)).isEqualTo(slow);
  }

  @ParameterizedTest
  @CsvSource({"0.45, 0.1, true", "0.45, 0.3, false", "0.26, 0.05, true", "0.2, 0, false"})
  void aBusyNodeIsSlowIfItsHostTakesMuchMoreThanOthersDo(
      double absent, float others, boolean slow) {
    NodeReport busy = WELL.toBuilder().setStalled(others).build();

    assertThat(isSlowAmong(List.of(FULL, busy, busy), absent)).isEqualTo(slow);
  }

  @ParameterizedTest
  @CsvSource({"0.7, 0.7, false", "0.9, 0.5, true", "0.1, 0.85, true"})
  void aRobbedNodeStaysUnlessOneOfItsThreadsIsFull(double sockets, float shard, boolean slow) {
    var own = WELL.toBuilder().setClientsBusy(sockets);
    own.addCopiesBuilder().setOccupied(shard);

    assertThat(isSlowAmong(List.of(own.build(), WELL, WELL), 0.45)).isEqualTo(slow);
  }

  @Test
  void itStaysIfTheOthersAreFullToo() {
    assertThat(isSlowAmong(FULL, 0.45)).isFalse();
  }

  @Test
  void aFullNodeThatIsNotRobbedStays() {
    assertThat(verdictsOfTwelve(600, (_, _) -> 0.08, (node, _) -> node < 3)).isEmpty();
  }

  @Test
  void aHostThatRobsEachNodeInTurnMovesNobodyWhileTheyKeepUp() {
    assertThat(
            verdictsOfTwelve(
                1200, (node, second) -> node == second / 25 % 12 ? 0.45 : 0.08, (_, _) -> false))
        .isEmpty();
  }

  @Test
  void norWhileTheyAreFullOnlyForMoments() {
    assertThat(
            verdictsOfTwelve(
                600, (node, _) -> node < 3 ? 0.45 : 0.08, (_, second) -> second % 3 == 0))
        .isEmpty();
  }

  /** As in a run at full size, where only one could be away, and the worst kept its work. */
  @Test
  void threeOfTwelveLeaveOnceEachAndAFourthDoesNot() {
    List<Verdict> verdicts =
        verdictsOfTwelve(
            600,
            (node, second) -> node >= 8 && second >= 20 * (11 - node) ? 0.45 : 0.08,
            (node, second) -> node >= 8 && second >= 20 * (11 - node));

    assertThat(verdicts).extracting(Verdict::node).containsExactly(11, 10, 9);
    assertThat(verdicts.get(0).second()).isBetween(2, 4);
    assertThat(verdicts.get(1).second()).isBetween(26, 28);
  }

  /** As in a run at full size, where three that had recovered kept a node at half speed at work. */
  @Test
  void aFourthThatIsSwampedTakesThePlaceOfOneThatHasRecovered() {
    whenFull = WELL.toBuilder().setClientsBusy(1).build();
    BiPredicate<Integer, Integer> robbed =
        (node, second) -> node >= 8 && second >= 20 * (11 - node) && (node != 10 || second < 50);

    List<Verdict> verdicts =
        verdictsOfTwelve(70, (node, second) -> robbed.test(node, second) ? 0.45 : 0.08, robbed);

    assertThat(verdicts).extracting(Verdict::node).containsExactly(11, 10, 9, 8);
    assertThat(IntStream.range(0, 12).filter(roll::isSlow)).containsExactly(8, 9, 11);
  }

  @Test
  void aHostThatFillsEachNodeInTurnMovesThemInAThirdOfItsSpellsAtMost() {
    BiPredicate<Integer, Integer> robbed = (node, second) -> node == second / 25 % 12;

    List<Verdict> verdicts =
        verdictsOfTwelve(3600, (node, second) -> robbed.test(node, second) ? 0.45 : 0.08, robbed);

    assertThat(verdicts).hasSizeBetween(12, 3600 / 25 / 3);
  }

  @ParameterizedTest
  @CsvSource({
    "0.4, 0.85, 0.1, true",
    "0.4, 0.7, 0.1, false",
    "0.4, 0.85, 0.2, false",
    "0.2, 0.9, 0, false"
  })
  void aRobbedNodeThatMayNotLeaveStillHandsOverAShardThatRunsShort(
      double absent, float thread, float seats, boolean handsOver) {
    List<NodeReport> all = new ArrayList<>(Collections.nCopies(9, WELL));
    all.set(0, leading(thread));
    all.set(1, WELL.toBuilder().setStalled(0.35f).build());
    all.set(2, WELL.toBuilder().setStalled(seats).build());
    all.addAll(Collections.nCopies(3, WELL.toBuilder().setStalled(0.5f).setSlow(true).build()));

    assertThat(isSlowAmong(all, absent)).isFalse();
    assertThat(successors).isEqualTo(handsOver ? Set.of(2) : Set.of());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSlowNodeHandsOverToARobbedSeatOnlyIfTheOtherIsNotReady(boolean ready) {
    List<NodeReport> all = new ArrayList<>(Collections.nCopies(12, WELL));
    all.set(0, leading(0.9f));
    all.set(1, seat(true).setStalled(0.35f).build());
    all.set(2, seat(ready).build());

    assertThat(isSlowAmong(all, 0.5)).isTrue();
    assertThat(successors.contains(1)).isEqualTo(!ready);
  }

  private static NodeReport leading(float occupied) {
    NodeReport.Builder report = seat(true);
    report.getCopiesBuilder(0).setLeading(true).setOccupied(occupied);
    return report.build();
  }

  private static NodeReport.Builder seat(boolean ready) {
    return WELL.toBuilder()
        .addCopies(CopyReport.newBuilder().setRole(CopyReport.Role.SEAT).setReady(ready));
  }

  private record Verdict(int node, int second) {}

  /** Both are asked with a node and a second. A node that has left is never full. */
  private List<Verdict> verdictsOfTwelve(
      int seconds,
      ToDoubleBiFunction<Integer, Integer> absent,
      BiPredicate<Integer, Integer> full) {
    ShardMap map = mapOf(12);
    int[] now = {0};
    List<Slowness> all =
        IntStream.range(0, 12)
            .mapToObj(
                node ->
                    new Slowness(
                        loop,
                        node,
                        () -> map,
                        roll,
                        () -> absent.applyAsDouble(node, now[0]),
                        this))
            .toList();
    all.forEach(Slowness::start);
    List<Verdict> verdicts = new ArrayList<>();
    for (; now[0] < seconds; now[0]++) {
      for (int node = 0; node < all.size(); node++) {
        NodeReport load = full.test(node, now[0]) && !roll.isSlow(node) ? whenFull : WELL;
        NodeReport report = all.get(node).describe(load.toBuilder()).build();
        if (report.getSlow() && !roll.isSlow(node)) {
          verdicts.add(new Verdict(node, now[0]));
        }
        roll.heard(node, report);
      }
      scheduler.runFor(ofSeconds(1));
    }
    return verdicts;
  }

  private boolean isSlowAmong(NodeReport each, double absent) {
    return isSlowAmong(Collections.nCopies(ShardMap.SEATS, each), absent);
  }

  private boolean isSlowAmong(List<NodeReport> all, double absent) {
    ShardMap map = mapOf(all.size());
    Slowness slowness = new Slowness(loop, 0, () -> map, roll, () -> absent, this);
    slowness.start();

    for (int second = 0; second < 15; second++) {
      roll.heard(0, slowness.describe(all.getFirst().toBuilder()).build());
      for (int node = 1; node < all.size(); node++) {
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
  public void handOver(int shard, List<Integer> nodes, String why) {
    successors.addAll(nodes);
  }

  @Override
  public void reportsChanged() {}
}
