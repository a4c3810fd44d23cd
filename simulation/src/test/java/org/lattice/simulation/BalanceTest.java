package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.type;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;

/** Where a domain's clients end up. */
class BalanceTest extends Story {
  private final SimulatedDomain domain = federation.domain(B);

  @Test
  void clientsLeaveTheLeaderAndMissNothing() {
    OpenConversation pad = startPad(BOB);
    List<OpenConversation> readers = connect(300).stream().map(user -> user.open(PAD)).toList();

    for (int second = 0; second < 30; second++) {
      type(pad, "x");
      federation.runFor(ofSeconds(1));
    }

    assertSpreadOverTheFollowers();
    readers.forEach(reader -> awaitText(reader, ">" + "x".repeat(30)));
  }

  @Test
  void aNodeThatReturnsGetsItsShareBack() {
    connect(300);
    federation.runFor(ofSeconds(30));
    SimulatedNode first = domain.leader();

    first.kill();
    federation.runFor(ofSeconds(30));
    assertThat(clients(domain.leader())).as("while two are left").isGreaterThan(100);
    first.restart();
    federation.runFor(ofSeconds(40));

    assertSpreadOverTheFollowers();
  }

  @Test
  void clientsLeaveTheLeaderEvenWhenNoNodeIsEverIdle() {
    domain.nodes().forEach(node -> node.process().saturate());
    connect(300);

    federation.runFor(ofSeconds(60));

    assertThat(clients(domain.leader())).isLessThan(50);
  }

  @Test
  void aFewClientsStayWhereTheyAre() {
    connect(90);

    federation.runFor(ofSeconds(60));

    assertThat(domain.nodes().stream().map(BalanceTest::clients)).containsExactly(30, 30, 30);
  }

  private List<User> connect(int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> federation.user(BOB, i % 3, federation.observer().client(BOB)))
        .toList();
  }

  private void assertSpreadOverTheFollowers() {
    for (SimulatedNode node : domain.nodes()) {
      assertThat(clients(node))
          .as("%s", node)
          .isBetween(node.isLeading() ? 0 : 120, node.isLeading() ? 0 : 180);
    }
  }

  private static int clients(SimulatedNode node) {
    return requireNonNull(node.domain().services()).sessions().count();
  }
}
