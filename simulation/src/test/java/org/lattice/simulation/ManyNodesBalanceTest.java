package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;
import org.lattice.domain.gateway.Gateway;
import org.lattice.protocol.proto.ClientProto.ServerMessage;

/** Where the clients of a split domain end up, as it gains and loses nodes. */
class ManyNodesBalanceTest extends ShardStory {
  private static final int CLIENTS = 900;

  private final List<OpenConversation> readers = new ArrayList<>();

  @BeforeEach
  void connectAllToOneNodeAndAddSixMore() {
    OpenConversation pad = start(idIn(LEFT, 0));
    for (int i = 0; i < CLIENTS; i++) {
      readers.add(federation.user(ALICE, 0, federation.observer().client(ALICE)).open(pad.id()));
    }
    for (int i = 0; i < 6; i++) {
      int number = sharded.startAnother().number();
      sharded.call(root -> root.operator().addNode(sharded.member(number)));
    }
    federation.runFor(ofSeconds(60));
  }

  @Test
  void aCrowdInOneConversationSpreadsOverNodesAndThreads() {
    User.type(readers.getFirst(), "x");

    readers.forEach(reader -> awaitText(reader, ">x", ofMillis(50)));
    assertThat(sharded.nodes()).allSatisfy(node -> assertThat(clients(node)).isBetween(80, 125));
    assertThat(sharded.nodes().get(1).shards().gateways()).allMatch(it -> it.clients() > 30);
  }

  @Test
  void aNodeThatIsMerelyBusierThanTheOthersKeepsItsClients() {
    SimulatedNode busy = sharded.nodes().get(4);
    int before = clients(busy);

    keepBusy(busy, 60);

    assertThat(clients(busy)).isEqualTo(before);
  }

  @Test
  void aNodeThatIsOverloadedWithOtherWorkGivesUpItsClientsUntilThatEnds() {
    SimulatedNode busy = sharded.nodes().get(4);
    keepBusy(busy, 90);
    assertThat(clients(busy)).isLessThan(10);

    federation.runFor(ofSeconds(30));
    assertThat(clients(busy)).isGreaterThan(70);
  }

  private void keepBusy(SimulatedNode node, int percent) {
    node.process().setTaskCost(Duration.ofNanos(20_000));
    for (int i = 0; i < 200; i++) {
      BusyShardsTest.spin(node, node.process().nanos() + ofMillis(percent).toNanos());
      federation.runFor(ofMillis(100));
    }
  }

  @Test
  void aFailedNodesClientsGoToAllTheOthers() {
    assertAKilledNodesClientsSpreadAtOnce();
  }

  private void assertAKilledNodesClientsSpreadAtOnce() {
    sharded.nodes().get(5).kill();
    federation.runFor(ofSeconds(2));

    List<Integer> rest =
        sharded.nodes().stream()
            .filter(node -> node.number() != 5)
            .map(ManyNodesBalanceTest::clients)
            .toList();
    assertThat(rest.stream().mapToInt(n -> n).sum()).isEqualTo(CLIENTS + 1);
    assertThat(rest).allMatch(clients -> clients < 150);
    sharded.nodes().get(5).restart();
  }

  @Test
  void aDrainingNodeAsksItsClientsToMoveAndAtLastSendsTheDeafAway() {
    SimulatedNode leaving = sharded.nodes().get(4);
    RawClient deaf = new RawClient(federation, ALICE, leaving);

    sharded.call(root -> root.operator().setDraining(4, true));
    federation.await("the others have moved", ofSeconds(15), () -> clients(leaving) == 1);
    assertThat(deaf.isClosed()).isFalse();
    federation.await("it has left", () -> sharded.leader().shards().map().member(4) == null);

    assertThat(deaf.isClosed()).isTrue();
    federation.runFor(ofSeconds(2));
    RawClient next = new RawClient(federation, ALICE, sharded.nodes().get(7));
    federation.runFor(ofSeconds(1));
    var welcome = next.received(ServerMessage::hasWelcome).getFirst().getWelcome();
    assertThat(welcome.getNodesList()).hasSize(8).doesNotContain(sharded.member(4).getUrl());
    assertThat(welcome.getNodes(welcome.getNode())).isEqualTo(sharded.member(7).getUrl());
  }

  @Test
  void noClientFailsOverToANodeThatHasLeft() {
    sharded.call(root -> root.operator().setDraining(4, true));
    federation.await("it has left", () -> sharded.leader().shards().map().member(4) == null);
    sharded.nodes().get(4).process().pause();
    federation.runFor(ofSeconds(15));

    assertAKilledNodesClientsSpreadAtOnce();
  }

  @Test
  void aSlowNodeIsLeftByItsClientsAndByOtherNodesGateways() {
    SimulatedNode slow = sharded.nodes().get(usedFromAfar().getFirst());
    RawClient deaf = new RawClient(federation, ALICE, slow);

    Runnable cure = slow.process().starve(ofMillis(50), ofMillis(400));
    federation.await("they have left", ofSeconds(20), () -> clients(slow) == 1);

    assertThat(usedFromAfar()).doesNotContain(slow.number());
    federation.runFor(ofSeconds(70));
    assertThat(deaf.isClosed()).isFalse();
    cure.run();
  }

  @Test
  void gatewaysTurnToACopyThatHasComeBackOnceItIsWarmAndOneAfterAnother() {
    List<Integer> seats = requireNonNull(sharded.leader().shards().map().shard(LEFT)).nodes();
    SimulatedNode away = sharded.nodes().get(usedFromAfar().getFirst());
    SimulatedNode slow =
        seats.stream()
            .map(sharded.nodes()::get)
            .filter(node -> !node.equals(away) && !copy(node, LEFT).logStatus().leading())
            .findFirst()
            .orElseThrow();
    away.kill();
    Runnable cure = slow.process().starve(ofMillis(50), ofMillis(150));
    federation.runFor(ofSeconds(40));
    assertThat(usedFromAfar()).doesNotContain(away.number(), slow.number());

    away.restart();
    federation.runFor(ofSeconds(55));
    assertThat(copy(away, LEFT).logStatus().serving()).isTrue();
    assertThat(usedFromAfar()).doesNotContain(away.number());
    federation.await("one has turned", () -> usedFromAfar().contains(away.number()));
    federation.runFor(ofSeconds(1));

    assertThat(usedFromAfar().stream().filter(node -> node == away.number())).hasSizeLessThan(4);
    federation.runFor(ofSeconds(25));
    assertThat(usedFromAfar()).hasSizeGreaterThan(5).doesNotContain(slow.number());
    assertThat(usedFromAfar())
        .noneMatch(node -> copy(sharded.nodes().get(node), LEFT).logStatus().leading());
    cure.run();
  }

  private List<Integer> usedFromAfar() {
    return sharded.nodes().stream()
        .flatMap(node -> node.shards().gateways().stream())
        .flatMap(gateway -> gateway.otherNodeOf(LEFT).stream().boxed())
        .toList();
  }

  private static int clients(SimulatedNode node) {
    return node.shards().gateways().stream().mapToInt(Gateway::clients).sum();
  }
}
