package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.text;
import static org.lattice.simulation.User.type;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;
import org.lattice.domain.gateway.Gateway;
import org.lattice.domain.session.Sessions;
import org.lattice.protocol.proto.ClientProto.ServerMessage;
import org.lattice.protocol.proto.ClientProto.Welcome;

/** Nodes that count 30 clients as quick to move, with about 100 on each follower. */
class StandbyTest {
  private static final String DOMAIN = "a.test";
  private static final String ANN = "ann@a.test";
  private static final int CLIENTS = 200;
  private static final int QUICK = 30;

  private final Federation federation =
      new Federation(
          1,
          new Federation.Options(
              settings -> settings.withCrowd(2), Federation.Options.PRODUCTION.replica()),
          List.of(DOMAIN));
  private final SimulatedDomain domain = federation.domain(DOMAIN);
  private List<OpenConversation> readers = List.of();

  @BeforeEach
  void gather() {
    federation.await(
        "there is a leader", () -> domain.nodes().stream().anyMatch(SimulatedNode::isLeading));
    User creator = federation.user(ANN);
    String id = creator.create("pad", ">", List.of()).id();
    federation.runFor(ofSeconds(1));
    creator.client().disconnect();
    readers =
        IntStream.range(0, CLIENTS)
            .mapToObj(i -> federation.user(ANN, i % 3, federation.observer().client(ANN)).open(id))
            .toList();
    federation.runFor(ofSeconds(60));
  }

  @Test
  void thoseBeyondTheQuickKeepOneAndAreNotCountedAsClients() {
    assertThat(standbys()).isEqualTo(CLIENTS - 2 * QUICK);
    assertThat(domain.nodes().stream().mapToInt(node -> sessions(node).count()).sum())
        .isEqualTo(CLIENTS);
    assertThat(domain.nodes()).allMatch(node -> standbys(node) > 10);
  }

  @Test
  void theSiblingsCallASilentNodesIdleClientsBeforeTheyCouldNotice() {
    SimulatedNode victim = follower();
    int stranded = sessions(victim).count();
    victim.process().pause();
    federation.runFor(ofSeconds(2));

    int elsewhere =
        domain.nodes().stream()
            .filter(node -> node != victim)
            .mapToInt(node -> sessions(node).count())
            .sum();
    assertThat(elsewhere - (CLIENTS - stranded)).isGreaterThanOrEqualTo(stranded - QUICK);
    assertEveryoneSeesTyping();
  }

  @Test
  void aCrowdIsToldOfTheSiblingsInBothOrders() {
    SimulatedNode crowded = follower();
    List<RawClient> clients =
        Stream.generate(() -> new RawClient(federation, ANN, crowded)).limit(20).toList();
    federation.runFor(ofSeconds(1));

    List<Welcome> welcomes =
        clients.stream()
            .map(client -> client.received(ServerMessage::hasWelcome).getFirst().getWelcome())
            .toList();
    assertThat(welcomes.stream().map(Welcome::getNodesList).distinct()).hasSize(2);
    assertThat(welcomes.stream().map(one -> one.getNodes(one.getNode())).distinct()).hasSize(1);
  }

  @Test
  void aNodeThatIsBrieflySlowKeepsItsClients() {
    SimulatedNode slow = follower();
    int standbys = standbys();
    slow.process().pause();
    federation.runFor(ofMillis(500));
    slow.process().resume();
    federation.runFor(ofSeconds(3));

    assertThat(standbys()).isEqualTo(standbys);
  }

  @Test
  void whileOneNodeIsAwayNobodyLeavesAnotherForBeingLate() {
    follower().kill();
    federation.runFor(ofSeconds(10));
    SimulatedNode leader = domain.leader();
    SimulatedNode late =
        domain.nodes().stream()
            .filter(node -> node != leader && node.process().isAlive())
            .findFirst()
            .orElseThrow();
    int clients = sessions(leader).count();
    assertEveryoneSeesTyping();

    late.process().pause();
    readers.forEach(read -> type(read, "y"));
    federation.runFor(ofMillis(900));

    assertThat(sessions(leader).count()).isEqualTo(clients);
  }

  @Test
  void theyAreRenewedOnceAKilledNodeIsBack() {
    SimulatedNode victim = follower();
    victim.kill();
    assertEveryoneSeesTyping();
    victim.restart();
    federation.runFor(ofSeconds(90));

    assertThat(standbys()).isGreaterThanOrEqualTo(CLIENTS - 2 * QUICK);
  }

  private void assertEveryoneSeesTyping() {
    type(readers.getFirst(), "x");
    federation.await(
        "all see it", () -> readers.stream().allMatch(read -> text(read).equals(">x")));
  }

  private SimulatedNode follower() {
    return domain.nodes().stream().filter(node -> !node.isLeading()).findFirst().orElseThrow();
  }

  private int standbys() {
    return domain.nodes().stream().mapToInt(node -> standbys(node)).sum();
  }

  private static int standbys(SimulatedNode node) {
    return node.shards().gateways().stream().mapToInt(Gateway::standbyCount).sum();
  }

  private static Sessions sessions(SimulatedNode node) {
    return requireNonNull(node.domain().services()).sessions();
  }
}
