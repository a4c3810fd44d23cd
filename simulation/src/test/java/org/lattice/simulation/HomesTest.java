package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lattice.simulation.ShardStory.services;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;
import org.lattice.document.Names;
import org.lattice.domain.lead.PeerStatus;
import org.lattice.domain.proto.LedgerProto.Inquiry;
import org.lattice.domain.proto.LedgerProto.Note;
import org.lattice.domain.proto.LedgerProto.TargetQuestion;
import org.lattice.domain.proto.LedgerProto.Watched;
import org.lattice.domain.service.Services;
import org.lattice.domain.shard.ShardKey;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.Mesh;
import org.lattice.protocol.proto.ClientProto.Cursor;
import org.lattice.protocol.proto.ClientProto.Cursors;
import org.lattice.simulation.check.Checker;
import org.lattice.simulation.check.Convergence;
import org.lattice.simulation.check.Trace;

/** Each of a.test's peers has a home of its own there. */
class HomesTest {
  private static final String A = "a.test";
  private static final String B = "b.test";
  private static final String C = "c.test";
  private static final String E = "e.test";
  private static final String ALICE = "alice@a.test";
  private static final String BOB = "bob@b.test";
  private static final String CAROL = "carol@c.test";
  private static final String ERIN = "erin@e.test";

  private final Federation federation = Federation.of(Long.getLong("firstSeed", 1), A, B, C, E);
  private final Checker checker = new Checker(federation, Trace.NONE);
  private final SimulatedDomain divided = federation.domain(A);

  @BeforeEach
  void enrol() {
    List.of(ALICE, CAROL).forEach(federation::account);
  }

  @Test
  void typingGoesOnBothWaysThroughTheSplit() {
    List<OpenConversation> writers =
        List.of(start(ALICE, "ours", CAROL), start(CAROL, "theirs", ALICE));
    List<OpenConversation> readers =
        List.of(
            federation.user(CAROL).open(A + "/ours"), federation.user(ALICE).open(C + "/theirs"));
    divided.call(root -> root.operator().halve(ShardMap.ROOT));
    converge();

    var _ = divided.leader().domain().operator().halve(ShardMap.ROOT);

    for (int key = 0; key < 20; key++) {
      crosses(writers.get(key % 2), readers.get(key % 2), 1000);
      crosses(readers.get(key % 2), writers.get(key % 2), 1000);
    }
    assertThat(Homes.of(divided, C).number()).isNotEqualTo(ShardMap.ROOT);
  }

  @Test
  void whatASiblingAskedBeforeTheSplitDoesNotStopTheLeader() {
    String id = start(CAROL, "theirs", ALICE).id();
    Homes.part(federation, A, List.of(B, C));
    converge();
    assertThat(Homes.of(divided, C).number()).isNotEqualTo(ShardMap.ROOT);
    SimulatedNode leader = divided.leader();
    long term = leader.replica().status().term();

    for (Note.Builder late :
        List.of(
            Note.newBuilder().addWanted(id),
            Note.newBuilder().addOpened(id),
            Note.newBuilder().addWatched(Watched.newBuilder().setHost(C)),
            Note.newBuilder().setInquiry(Inquiry.newBuilder().setConversation(id).setTicket(1)),
            Note.newBuilder()
                .setTargetQuestion(TargetQuestion.newBuilder().addConversations(id).setTicket(2)),
            Note.newBuilder()
                .addShared(
                    Cursors.newBuilder()
                        .setConversation(id)
                        .addCursors(Cursor.newBuilder().setAuthor(ALICE))))) {
      ShardStory.services(leader, ShardMap.ROOT)
          .receive((leader.number() + 1) % 3, late.setTerm(term).build());
      federation.runFor(ofSeconds(1));
    }

    assertThat(leader.domain().inspector().status().peers())
        .noneMatch(peer -> peer.domain().equals(C));
  }

  @Test
  void aHomeThatIsDownHoldsUpOnlyItsOwnPeers() {
    Homes.part(federation, A, List.of(B, C));
    OpenConversation alices = start(ALICE, "pad", BOB, CAROL);
    OpenConversation bobs = federation.user(BOB).open(alices.id());
    OpenConversation carols = federation.user(CAROL).open(alices.id());
    federation.runFor(ofSeconds(20));

    List<Runnable> plugs =
        Homes.of(divided, C).addresses().stream()
            .map(address -> divided.network().unplug(address, ShardStory.LOG_CHANNEL))
            .toList();
    for (int key = 0; key < 50; key++) {
      crosses(bobs, alices, 150);
      crosses(alices, bobs, 150);
      federation.runFor(ofMillis(100));
    }

    assertThat(User.text(carols)).isNotEqualTo(User.text(alices));
    plugs.forEach(Runnable::run);
    crosses(alices, carols, 30_000);
  }

  @Test
  void aRelayOfTheLastReleasePreventsIt() {
    divided.call(root -> root.operator().halve(ShardMap.ROOT));
    converge();
    federation.relay().age();

    assertThatThrownBy(() -> divided.call(root -> root.operator().halve(ShardMap.ROOT)))
        .hasMessageContaining("0.4.0");
    assertThat(divided.leader().shards().map().shards()).hasSize(2);
  }

  @Test
  void aRestoredHostHearsThePeersOfEveryHome() {
    Homes.part(federation, A, List.of(B, C, E));
    List<OpenConversation> pads = List.of(start(ALICE, "b", BOB), start(ALICE, "c", CAROL));
    ByteString backup = divided.call(_ -> divided.backUp(divided.leader()));
    pads.forEach(pad -> User.type(pad, "x"));
    federation.runFor(ofSeconds(10));

    divided.restore(backup, 3);

    converge();
    assertThat(pads).allMatch(pad -> federation.user(ALICE).open(pad.id()).version() == 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoHomesBorrowFromOneLenderThatHasSeveralToo(boolean leadersChange) {
    Homes.part(federation, A, List.of(B, C, E));
    Homes.part(federation, C, List.of(A, B, E));
    ByteString backup = divided.call(_ -> divided.backUp(divided.leader()));
    List<String> ids = new ArrayList<>();
    for (int n = 0; n < 30; n++) {
      ids.add(start(n % 2 == 0 ? BOB : ERIN, "pad" + n, ALICE, CAROL).id());
    }
    String others = start(BOB, "private", CAROL).id();
    converge();
    List.of(B, E).forEach(federation::linkDown);
    federation.runFor(ofSeconds(20));

    divided.restore(backup, 3);
    divided.call(root -> root.operator().overrideRecovery());
    federation.await("a loan has begun", () -> ids.stream().anyMatch(id -> version(id) == 1));
    if (leadersChange) {
      stepDown(federation.domain(C), B);
      stepDown(divided, E);
    }

    federation.await(
        "all are back", ofMinutes(1), () -> ids.stream().allMatch(id -> version(id) == 1));
    assertThat(version(others)).isZero();
    assertThat(home(divided, E).ledger().isRecovering()).isFalse();
    assertThat(federation.domain(C).nodes())
        .flatMap(node -> node.shards().copies())
        .flatMap(copy -> copy.domain().inspector().status().peers())
        .map(PeerStatus::lastError)
        .containsOnly("");
  }

  @Test
  void namesComeFromThePeersOfEveryHome() {
    Homes.part(federation, A, List.of(B, C));
    String id = start(ALICE, "pad", BOB, CAROL).id();
    federation.domain(C).call(root -> root.accounts().rename(Map.of("carol", "Carol")));
    converge();

    Map<String, String> names =
        federation.domain(B).call(root -> root.call(bobs -> bobs.names().foreign(id, false)));

    assertThat(names).containsEntry(CAROL, "Carol");
  }

  @Test
  void aConversationsOwnShardLearnsItsNamesWithoutTheRoot() {
    Homes.part(federation, A, List.of(B, C));
    String peer = Homes.of(divided, B).number() == ShardMap.ROOT ? CAROL : BOB;
    String name = peer.substring(0, peer.indexOf('@'));
    List<String> ids = List.of(start(ALICE, "ours", peer).id(), start(peer, "theirs", ALICE).id());
    federation
        .domain(Names.domainOf(peer))
        .call(root -> root.accounts().rename(Map.of(name, "Pat")));
    converge();
    for (SimulatedNode node : divided.nodes()) {
      for (int channel : List.of(ShardStory.CALL_CHANNEL, ShardStory.INNER_CHANNEL)) {
        var _ = divided.network().unplug(Mesh.address(node.number(), ShardMap.ROOT), channel);
      }
    }

    SimulatedNode node = divided.nodes().getFirst();
    for (String id : ids) {
      int shard = node.shards().map().holding(ShardKey.of(id, A)).number();
      var names = ShardStory.services(node, shard).names().foreign(id, false);
      federation.await("the names are known", names::isDone);
      assertThat(names).isCompletedWithValue(Map.of(peer, "Pat"));
    }
  }

  private static void stepDown(SimulatedDomain domain, String peer) {
    int home = Homes.of(domain, peer).number();
    domain.nodes().forEach(node -> requireNonNull(node.shards().copy(home)).log().stepDown());
  }

  private long version(String id) {
    SimulatedNode node = divided.nodes().getFirst();
    var copy = node.shards().copy(node.shards().map().holding(ShardKey.of(id, A)).number());
    Services services = copy == null ? null : copy.domain().services();
    return services == null ? 0 : services.ledger().conversation(id).version();
  }

  private static Services home(SimulatedDomain domain, String peer) {
    return services(domain.leader(), Homes.of(domain, peer).number());
  }

  private OpenConversation start(String creator, String name, String... editors) {
    return federation.user(creator).create(name, ">", List.of(editors));
  }

  private void crosses(OpenConversation writer, OpenConversation reader, int millis) {
    User.type(writer, "x");
    federation.await(
        "it is shown", ofMillis(millis), () -> User.text(reader).equals(User.text(writer)));
  }

  private void converge() {
    new Convergence(federation, checker).await(Optional::empty);
  }
}
