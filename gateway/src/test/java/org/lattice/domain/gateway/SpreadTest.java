package org.lattice.domain.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.lattice.domain.proto.LedgerProto.NodeLoad;

/** Every node decides once a second, by what all reported a second before. */
final class SpreadTest {
  private static final int MOST_CLIENTS = 19_000;

  private final Random random = new Random(1);
  private double[] clients = {};
  private int leader = -1;

  @Test
  void noiseInHowBusyNodesAreMovesNobody() {
    clients = twelve(12_500);

    assertThat(run(300, _ -> 0.3 + 0.4 * random.nextDouble())).isZero();
  }

  @Test
  void aSlowNodeEasesItsClientsOffAtAQuarterOfADrainsPace() {
    NodeLoad each =
        NodeLoad.newBuilder().setClients(12_500).setBusy(0.5).setMostClients(MOST_CLIENTS).build();
    var siblings = new TreeMap<Integer, NodeLoad>();
    IntStream.range(1, 12).forEach(node -> siblings.put(node, each));
    Spread spread = new Spread(each, siblings);

    assertThat(spread.emptying().stream().mapToDouble(Spread.Move::perSecond).sum())
        .isGreaterThan(3000);
    assertThat(spread.easing().stream().mapToDouble(Spread.Move::perSecond).sum())
        .isBetween(800.0, 900.0);
    assertThat(spread.easing()).hasSize(11).allMatch(Spread.Move::urgent);
  }

  @Test
  void itSparesTheNodesThatAreNearlyFull() {
    clients = twelve(12_500);
    var siblings = new TreeMap<Integer, NodeLoad>();
    IntStream.range(1, 12).forEach(node -> siblings.put(node, load(node, node < 3 ? 0.8 : 0.5)));

    var moves = new Spread(load(0, 1), siblings).easing();

    assertThat(moves)
        .allMatch(move -> move.node() < 3 ? move.perSecond() < 10 : move.perSecond() > 90);
  }

  @Test
  void itFillsTheOthersBeyondWhatEveningOutWould() {
    clients = twelve(0.85 * MOST_CLIENTS);
    clients[2] = 0.89 * MOST_CLIENTS;

    Spread spread = new Spread(load(0, 1), Map.of(1, load(1, 0.5), 2, load(2, 0.5)));

    assertThat(spread.easing()).extracting(Spread.Move::node).containsExactly(1);
    assertThat(spread.settling(true, _ -> false)).isEmpty();
  }

  @Test
  void aRestingNodeTakesClientsOnlyFromAnOverloadedOne() {
    clients = new double[] {5000, 0, 5000};
    Map<Integer, NodeLoad> siblings = Map.of(1, load(1, 0.1), 2, load(2, 0.5));

    assertThat(new Spread(load(0, 0.5), siblings).settling(false, _ -> false)).isNotEmpty();
    assertThat(new Spread(load(0, 0.5), siblings).settling(false, node -> node == 1)).isEmpty();
    assertThat(new Spread(load(0, 0.9), siblings).settling(true, node -> node == 1))
        .anyMatch(move -> move.node() == 1);
  }

  @Test
  void nodesThatAreAllOverloadedKeepTheirClients() {
    clients = twelve(12_500);

    assertThat(run(300, _ -> 0.85 + 0.15 * random.nextDouble())).isZero();
  }

  @Test
  void aNodeThatReturnsFillsWithinAMinuteAndNobodyMovesTwice() {
    clients = twelve(13_600);
    clients[3] = 0;

    double moved = run(60, _ -> 0.5);

    assertThat(clients[3]).isBetween(10_500.0, 12_500.0);
    assertThat(moved + run(300, _ -> 0.5)).isLessThan(12_500);
  }

  @Test
  void anOverloadedNodeIsRelievedAndNotFilledAgain() {
    clients = twelve(12_500);
    IntToDoubleFunction busy = node -> clients[node] / 30_000 + (node == 0 ? 0.5 : 0);

    run(40, busy);

    assertThat(busy.applyAsDouble(0)).isLessThanOrEqualTo(Spread.OVERLOADED);
    assertThat(run(300, busy)).isZero();
  }

  @Test
  void twoNodesThatAreLeftShareTheWork() {
    clients = new double[] {3000, 3000};
    leader = 0;
    IntToDoubleFunction busy = node -> 0.25 + clients[node] / 10_000 + (node == 0 ? 0.42 : 0);

    run(20, busy);

    assertThat(busy.applyAsDouble(0) - busy.applyAsDouble(1)).isBetween(0.0, 0.06);
    assertThat(run(300, busy)).isZero();
  }

  @Test
  void anIdleNodeIsNotFilledToItsLimit() {
    clients = twelve(14_000);

    run(300, node -> node == 0 ? 0.1 : 1);

    assertThat(clients[0]).isBetween(15_000.0, 0.85 * MOST_CLIENTS);
  }

  @Test
  void aNodeNearItsLimitMakesRoomHoweverBusyTheOthersAre() {
    clients = new double[] {MOST_CLIENTS, 10_000, 10_000};

    run(60, node -> node == 0 ? 0.3 : 0.9);

    assertThat(clients[0]).isLessThan(0.91 * MOST_CLIENTS);
  }

  private static double[] twelve(double each) {
    return IntStream.range(0, 12).mapToDouble(_ -> each).toArray();
  }

  /** Returns how many moved. */
  private double run(int seconds, IntToDoubleFunction busy) {
    double moved = 0;
    for (int second = 0; second < seconds; second++) {
      var loads = new NodeLoad[clients.length];
      Arrays.setAll(loads, node -> load(node, busy.applyAsDouble(node)));
      for (int node = 0; node < loads.length; node++) {
        var siblings = new TreeMap<Integer, NodeLoad>();
        IntStream.range(0, loads.length).forEach(other -> siblings.put(other, loads[other]));
        siblings.remove(node);
        boolean overloaded = loads[node].getBusy() > Spread.OVERLOADED;
        for (Spread.Move move :
            new Spread(loads[node], siblings).settling(overloaded, _ -> false)) {
          clients[node] -= move.perSecond();
          clients[move.node()] += move.perSecond();
          moved += move.perSecond();
        }
      }
    }
    return moved;
  }

  private NodeLoad load(int node, double busy) {
    return NodeLoad.newBuilder()
        .setClients((int) clients[node])
        .setMostClients(MOST_CLIENTS)
        .setBusy(busy)
        .setLeads(node == leader)
        .build();
  }
}
