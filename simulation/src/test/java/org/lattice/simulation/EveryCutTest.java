package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.lattice.client.OpenConversation;
import org.lattice.client.SaveState;
import org.lattice.domain.shard.ShardKey;
import org.lattice.domain.shard.ShardMap;
import org.lattice.simulation.check.Checker;
import org.lattice.simulation.check.Convergence;
import org.lattice.simulation.check.Trace;

/**
 * A split domain has a client at each node, and two peers that share one relay each with it.
 * Whichever one link is cut, everybody's edits reach everybody, as they would with that node dead.
 */
class EveryCutTest {
  private static final String A = "a.test";
  private static final String B = "b.test";
  private static final String C = "c.test";
  private static final String ALICE = "alice@a.test";
  private static final List<String> PEERS = List.of("bob@b.test", "carol@c.test");
  private static final Map<String, List<Integer>> RELAYS =
      Map.of(A, List.of(0, 1), B, List.of(0), C, List.of(1));

  private final Federation federation =
      Federation.of(
          1,
          Federation.Options.PRODUCTION.withRelays(name -> requireNonNull(RELAYS.get(name))),
          List.of(A, B, C));
  private final Checker checker = new Checker(federation, Trace.NONE);
  private final SimulatedDomain domain = federation.domain(A);
  private final List<String> conversations = new ArrayList<>();
  private final List<OpenConversation> ofPeers = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"3, true", "3, false", "5, true", "5, false"})
  void betweenTwoNodes(int nodes, boolean bothWays) {
    growTo(nodes);
    for (int from : IntStream.range(0, nodes).toArray()) {
      for (int to : IntStream.range(bothWays ? from : 0, nodes).filter(n -> n != from).toArray()) {
        carriesOn(
            "from " + from + " to " + to,
            () -> {
              domain.network().cut(from, to);
              if (bothWays) {
                domain.network().cut(to, from);
              }
            },
            domain.network()::heal);
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void betweenANodeAndARelay(SimulatedRelay.Cut cut) {
    growTo(5);
    for (SimulatedRelay relay : federation.relays()) {
      for (SimulatedNode node : domain.nodes()) {
        carriesOn(
            "of " + node + " and relay " + federation.relays().indexOf(relay),
            () -> relay.cut(node.process(), cut),
            () -> relay.connect(node.process()));
      }
    }
  }

  @AfterEach
  void everyServerEndsWithTheSameDocuments() {
    converge();
    new Convergence(federation, checker).compareDocuments();
  }

  private void carriesOn(String name, Runnable cut, Runnable heal) {
    List<User> users =
        domain.nodes().stream()
            .map(node -> federation.user(ALICE, node.number(), checker.client(ALICE)))
            .toList();
    List<OpenConversation> all = new ArrayList<>(ofPeers);
    users.forEach(user -> conversations.forEach(id -> all.add(user.open(id))));
    cut.run();
    // The second round meets whatever the domain has done about it.
    for (int round = 0; round < 2; round++) {
      all.forEach(open -> User.type(open, "x"));
      federation.await("edits cross with a cut " + name, ofSeconds(30), () -> areLevel(all));
      federation.runFor(ofSeconds(10));
    }
    heal.run();
    users.forEach(user -> user.client().disconnect());
    federation.runFor(ofSeconds(10));
  }

  private static boolean areLevel(List<OpenConversation> all) {
    return all.stream()
            .allMatch(
                open -> open.saveState() == SaveState.SAVED && open.document().unsavedOps() == 0)
        && all.stream().map(open -> Map.entry(open.id(), open.version())).distinct().count()
            == all.stream().map(OpenConversation::id).distinct().count();
  }

  private void growTo(int nodes) {
    federation.enrol(ALICE);
    for (int parent : List.of(0, 1)) {
      boolean begun = domain.call(root -> root.operator().halve(parent));
      assertThat(begun).isTrue();
      federation.await("it is split", () -> map().pending() == null);
      converge();
    }
    Homes.part(federation, A, List.of(B, C));
    while (domain.nodes().size() < nodes) {
      int added = domain.startAnother().number();
      var _ = domain.call(root -> root.operator().addNode(domain.member(added)));
    }
    List<User> peers = PEERS.stream().map(federation::user).toList();
    User alice = federation.user(ALICE);
    for (int shard : List.of(1, 2)) {
      String id = alice.create(nameIn(shard), ">", PEERS).id();
      conversations.add(id);
      peers.forEach(peer -> ofPeers.add(peer.open(id)));
    }
    for (User peer : peers) {
      ofPeers.add(peer.create("pad", ">", List.of(ALICE)));
      conversations.add(ofPeers.getLast().id());
    }
    federation.runFor(ofSeconds(90));
    assertThat(domain.nodes()).hasSize(nodes).noneMatch(node -> node.shards().copies().isEmpty());
  }

  private String nameIn(int shard) {
    return IntStream.iterate(0, n -> n + 1)
        .mapToObj(n -> "pad" + n)
        .filter(name -> map().holding(ShardKey.of(A + "/" + name, A)).number() == shard)
        .findFirst()
        .orElseThrow();
  }

  private ShardMap map() {
    return domain.leader().shards().map();
  }

  private void converge() {
    new Convergence(federation, checker).await(Optional::empty);
  }
}
