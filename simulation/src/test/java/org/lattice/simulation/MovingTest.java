package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.lattice.client.OpenConversation;
import org.lattice.domain.Shards;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.members.Gossip;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.ShardProto.Member;
import org.lattice.domain.proto.ShardProto.Move;
import org.lattice.domain.service.Services;
import org.lattice.domain.shard.ShardKey;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.Mesh;
import org.lattice.platform.Store;
import org.lattice.platform.simulated.SimulatedStorage;

/** A domain gains and loses nodes, and its shards' copies move between them. */
class MovingTest extends ShardStory {
  private String left() {
    return idIn(LEFT, 0);
  }

  @Test
  void copiesAndLeadersSpreadOverAddedNodes() {
    start(left(), BOB);
    IntStream.range(0, 6).forEach(_ -> add());
    federation.runFor(ofSeconds(60));
    converge();
    assertThat(map().shards().stream().flatMap(shard -> shard.nodes().stream()))
        .doesNotHaveDuplicates();
    for (SimulatedNode node : sharded.nodes().subList(0, 3)) {
      assertThat(node.storage().shard(LEFT).disk().list()).isEmpty();
    }
  }

  @Test
  void threeNodesEachLeadOneOfThreeShards() {
    federation.runFor(ofSeconds(45));
    assertThat(map().shards().stream().map(sharded.leader().shards().roll()::leader))
        .containsExactlyInAnyOrder(0, 1, 2);
  }

  @Test
  void aStoppingNodeIsNotHandedItsLeadershipBackNorReliedOnForAMove() {
    federation.runFor(ofSeconds(45));
    int leader = sharded.leader().shards().roll().leader(map().holding(ShardKey.FIRST_HOSTED));
    Shards stopping = sharded.nodes().get(leader).shards();

    stopping.announceStop();
    stopping.copies().forEach(copy -> copy.log().stepDown());
    federation.runFor(ofSeconds(5));
    assertThat(stopping.copies()).noneMatch(copy -> copy.log().status().leading());

    int other = (leader + 1) % ShardMap.SEATS;
    add();
    add();
    drain(other);
    federation.runFor(ofSeconds(5));
    assertThat(map().shards())
        .map(ShardMap.Shard::nodes)
        .allMatch(nodes -> nodes.contains(other) || !nodes.contains(leader));

    sharded.nodes().get(leader).kill();
    sharded.nodes().get(leader).restart();
    federation.await("the drain ends", () -> map().member(other) == null);
    sharded.nodes().get(other).kill();
  }

  @Test
  void aBusyDomainDrainsTheClientsFirstAndThenOneCopyAtATime() {
    Keystrokes keys = new Keystrokes(federation, ofMillis(10));
    for (int n = 0; n < 20; n++) {
      OpenConversation pad = start(idIn(LEFT, n));
      keys.add(pad, pad);
    }
    int leaving = (sharded.leader().number() + 1) % ShardMap.SEATS;
    List<User> crowd =
        Stream.generate(() -> federation.user(ALICE, leaving, federation.observer().client(ALICE)))
            .limit(210)
            .toList();
    var _ = keys.longest(ofSeconds(4), 35);
    crowd.forEach(user -> user.process().pause());

    add();
    drain(leaving);
    var _ = keys.longest(ofSeconds(3), 35);
    assertThat(seatsOf(leaving)).isEqualTo(3);

    crowd.forEach(user -> user.process().resume());
    for (int second = 0; seatsOf(leaving) > 0; second++) {
      assertThat(second).isLessThan(30);
      long before = seatsOf(leaving);
      var _ = keys.longest(ofSeconds(1), 35);
      assertThat(seatsOf(leaving)).isGreaterThanOrEqualTo(before - 1);
    }
    federation.await("the drain ends", () -> map().member(leaving) == null);
    sharded.nodes().get(leaving).kill();
  }

  @Test
  void everyFirstNodeCanBeReplacedWhilePeersType() {
    start(left(), BOB, CAROL);
    OpenConversation bobs = federation.user(BOB).open(left());
    OpenConversation carols = federation.user(CAROL).open(left());
    converge();
    for (int old = 0; old < 3; old++) {
      add();
      drain(old);
      for (int keys = 0; map().member(old) != null; keys++) {
        assertThat(keys).isLessThan(1000);
        User.type(bobs, "x");
        awaitText(carols, User.text(bobs), ofSeconds(1));
      }
      sharded.nodes().get(old).kill();
    }
    assertThat(map().members()).extracting(Member::getNode).containsExactly(3, 4, 5);
    List<SimulatedNode> added = sharded.nodes().subList(3, 6);
    added.forEach(SimulatedNode::losePower);
    added.forEach(SimulatedNode::restart);
    User.type(bobs, "y");
    awaitText(carols, User.text(bobs));
  }

  @Test
  void aDrainThatWouldLeaveTwoNodesIsRefused() {
    assertThatThrownBy(() -> drain(0)).hasMessageContaining("add one first");
    add().kill();
    federation.runFor(ofSeconds(5));
    assertThatThrownBy(() -> drain(0)).hasMessageContaining("only 2 that answer");
    assertThat(map().members()).noneMatch(Member::getDraining);
    drain(3);
  }

  @Test
  void aNodeThatStaysDeadLosesItsCopies() {
    start(left(), BOB);
    add();
    converge();
    SimulatedNode dead = sharded.nodes().get(2);
    dead.losePower();
    federation.runFor(Duration.ofMinutes(9));
    assertThat(map().holding(0).nodes()).contains(2);
    federation.runFor(Duration.ofMinutes(2));
    assertThat(map().shards()).noneMatch(shard -> shard.nodes().contains(2));
    dead.restart();
  }

  @Test
  void aShardsCopiesEndInDifferentZones() {
    IntStream.range(0, 2).forEach(_ -> add());
    sharded.nodes().forEach(node -> node.setZone("zone " + Math.max(2, node.number())));
    federation.runFor(ofSeconds(60));
    assertThat(map().shards()).allMatch(shard -> shard.nodes().containsAll(List.of(3, 4)));
  }

  @Test
  @ExpectedToFail(
      value = "the newcomer has no vote until a leader has proven it",
      withExceptions = AssertionError.class)
  void aShardOutlastsItsLeadersMachineJustAfterASeating() {
    add();
    drain(0);
    federation.await(
        "it is seated", () -> map().holding(ShardKey.FIRST_HOSTED).isIn(Move.Stage.SEATED));
    ShardMap.Shard shard = map().holding(ShardKey.FIRST_HOSTED);
    SimulatedNode dead = sharded.nodes().get(sharded.leader().shards().roll().leader(shard));

    dead.losePower();
    federation.runFor(ofSeconds(60));

    boolean served =
        shard.nodes().stream()
            .map(sharded.nodes()::get)
            .anyMatch(node -> !node.equals(dead) && copy(node, LEFT).logStatus().serving());
    dead.restart();
    assertThat(served).isTrue();
  }

  @Test
  void aRootThatRebootsWhileItsSeatIsVacantTakesTheOldHolderBack() {
    add();
    drain(0);
    federation.await(
        "both others are deaf",
        () ->
            sharded.nodes().subList(1, 3).stream()
                .allMatch(node -> node.shards().map().holding(0).isIn(Move.Stage.VACANT)));
    sharded.nodes().forEach(SimulatedNode::losePower);
    sharded.nodes().forEach(SimulatedNode::restart);
    converge();
    assertThat(map().member(0)).isNull();
  }

  @Test
  void whatTheRootCommitsBesideItsSeatingSurvivesItsLeadersDisk() {
    add();
    federation.runFor(ofSeconds(60));
    SimulatedNode leader = sharded.leader();
    List<Integer> followers =
        map().holding(0).nodes().stream().filter(node -> node != leader.number()).toList();
    Services root = services(leader, ShardMap.ROOT);
    List<Runnable> plugs = new ArrayList<>();
    drain(followers.getFirst());
    federation.await("it is vacant", () -> map().holding(0).isIn(Move.Stage.VACANT));
    Services other = services(sharded.nodes().get(followers.getLast()), ShardMap.ROOT);
    afterBothSeatsHaveCommitted(
        List.of(root, other), () -> plugs.add(unplug(followers.getLast(), ShardMap.ROOT)));

    List<byte[]> confirmed = new ArrayList<>();
    for (long n = 0; leader.shards().map().holding(0).isIn(Move.Stage.VACANT); n++) {
      byte[] key = Keys.IDENTITY.of("issuer", "subject " + n);
      Command write = Stored.write(Stored.put(key, ByteString.EMPTY));
      var _ = root.leadership().request(write).thenRun(() -> confirmed.add(key));
      federation.runFor(ofMillis(1));
    }
    assertThat(plugs).hasSize(1);
    leader.restart(new SimulatedStorage(federation.scheduler()));
    plugs.forEach(Runnable::run);
    converge();

    Store store = services(sharded.leader(), ShardMap.ROOT).ledger().store();
    assertThat(confirmed).isNotEmpty().allMatch(key -> store.get(key) != null);
  }

  /** Each commits an empty entry, and answers once it has applied that. */
  private static void afterBothSeatsHaveCommitted(List<Services> seats, Runnable task) {
    AtomicInteger unapplied = new AtomicInteger(seats.size() * seats.size());
    Ledger.Listener counter =
        new Ledger.Listener() {
          @Override
          public void applied(Command command) {
            if (command.hasRows()
                && command.getRows().getRowsCount() == 0
                && unapplied.decrementAndGet() == 0) {
              task.run();
            }
          }
        };
    seats.forEach(seat -> seat.ledger().listen(counter));
  }

  @Test
  void anAddedNodeWithAnEmptyDiskIsToldWhatItShouldHave() {
    start(left(), BOB);
    SimulatedNode added = add();
    drain(0);
    converge();
    added.restart(new SimulatedStorage(federation.scheduler()));
    converge();
    assertThat(added.shards().copies()).hasSize(3);
  }

  @Test
  void anEditOnOnlyTheOldHolderAndOneOtherSurvivesThatOnesDisk() {
    start(left(), BOB);
    OpenConversation bobs = federation.user(BOB).open(left());
    IntStream.range(0, 7).forEach(_ -> add());
    federation.runFor(ofSeconds(60));
    ShardMap.Shard shard = requireNonNull(map().shard(LEFT));
    int leader = sharded.leader().shards().roll().leader(shard);
    List<Integer> followers = shard.nodes().stream().filter(node -> node != leader).toList();
    unplug(leader, Gossip.PART);
    Runnable oldHolderHears = unplug(followers.getFirst(), Gossip.PART);
    drain(followers.getFirst());
    federation.await(
        "it is vacant", () -> requireNonNull(map().shard(LEFT)).isIn(Move.Stage.VACANT));
    federation.runFor(ofMillis(50));
    Runnable thirdHears = unplug(followers.getLast(), LEFT);
    User.type(bobs, "x");
    awaitSaved(bobs);

    sharded.nodes().get(leader).restart(new SimulatedStorage(federation.scheduler()));
    oldHolderHears.run();
    thirdHears.run();
  }

  @Test
  void addedNodesThatOutliveARestoreCannotBringTheirMapBack() {
    start(left(), BOB);
    IntStream.range(0, 6).forEach(_ -> add());
    drain(0);
    federation.await("the root has left", () -> !map().holding(0).nodes().contains(0));
    sharded.call(root -> root.operator().setDraining(0, false));
    federation.runFor(ofSeconds(60));
    var backup = sharded.backUp(sharded.leader());
    federation.await("it is taken", backup::isDone);
    List<SimulatedNode> added = sharded.nodes().subList(3, 9);
    List<SimulatedStorage> disks = added.stream().map(SimulatedNode::storage).toList();
    sharded.restore(backup.join(), 3);
    added.forEach(node -> node.restart(disks.get(node.number() - 3)));
    // So that they are heard before the root has been opened.
    sharded.nodes().subList(0, 3).forEach(node -> node.storage().setLatency(ofMillis(400)));
    federation.runFor(ofSeconds(5));
    sharded.nodes().forEach(node -> node.storage().setLatency(ofMillis(1)));
    federation.runFor(ofSeconds(30));

    assertThat(map().members()).hasSize(3);
    OpenConversation bobs = federation.user(BOB).open(left());
    converge();
    User.type(bobs, "x");
    awaitSaved(bobs);
  }

  @Test
  void theOldCopyIsKeptUntilTheNewOneIsProven() {
    add();
    drain(0);
    federation.await(
        "it is vacant", () -> requireNonNull(map().shard(LEFT)).isIn(Move.Stage.VACANT));
    int old = requireNonNull(requireNonNull(map().shard(LEFT)).move()).getFrom();
    Runnable newcomerHears = unplug(3, LEFT);

    federation.runFor(ofSeconds(10));

    assertThat(requireNonNull(map().shard(LEFT)).nodes()).doesNotContain(old);
    assertThat(sharded.nodes().get(old).storage().shard(LEFT).disk().list()).isNotEmpty();
    newcomerHears.run();
  }

  @Test
  void anEmptyCopyDoesNotSayThatItsShardHasSplit() {
    IntStream.range(0, 6).forEach(_ -> add());
    federation.runFor(ofSeconds(20));
    SimulatedNode emptied =
        sharded.nodes().get(requireNonNull(map().shard(LEFT)).nodes().getFirst());
    emptied.restart(new SimulatedStorage(federation.scheduler()));
    federation.await("it starts empty", () -> emptied.shards().copy(LEFT) != null);
    List<Runnable> plugs =
        requireNonNull(map().shard(LEFT)).nodes().stream().map(node -> unplug(node, LEFT)).toList();
    boolean begun = sharded.call(root -> root.operator().halve(LEFT));
    federation.runFor(ofSeconds(10));
    assertThat(begun).isTrue();
    assertThat(map().pending()).isNotNull();
    plugs.forEach(Runnable::run);
  }

  private Runnable unplug(int node, int part) {
    return sharded.network().unplug(Mesh.address(node, part), LOG_CHANNEL);
  }

  private SimulatedNode add() {
    SimulatedNode node = sharded.startAnother();
    Member added = sharded.call(root -> root.operator().addNode(sharded.member(node.number())));
    assertThat(added.getNode()).isEqualTo(node.number());
    federation.await(
        "it is heard", () -> sharded.leader().shards().roll().report(node.number()) != null);
    return node;
  }

  private void drain(int node) {
    sharded.call(root -> root.operator().setDraining(node, true));
  }

  private long seatsOf(int node) {
    return map().shards().stream().filter(shard -> shard.nodes().contains(node)).count();
  }

  private ShardMap map() {
    return sharded.leader().shards().map();
  }
}
