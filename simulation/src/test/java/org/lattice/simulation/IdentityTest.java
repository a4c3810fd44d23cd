package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.domain.shard.ShardMap.ROOT;
import static org.lattice.domain.shard.ShardMap.SEATS;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;
import org.lattice.domain.Overrides;
import org.lattice.platform.simulated.SimulatedStorage;

/** Folders, maps and empty disks say nothing by themselves of which domain is the true one. */
class IdentityTest extends ShardStory {
  private final List<SimulatedNode> founders = List.copyOf(sharded.nodes());

  /** Each story splits when it is ready. */
  @BeforeEach
  @Override
  void split() {
    startPad(BOB);
    converge();
  }

  @Test
  void aShardThatARestoreLeftBehindNeverServesAndIsKept() {
    ByteString backup = backUp();
    halve(ROOT);

    sharded.restoreOnlyRoots(backup);

    assertNever(this::anotherShardServes);
    assertEachKept(1);
    assertItSaves();
  }

  @Test
  void aShardThatReturnsOnOneOldDiskAfterAnotherNeverServes() {
    ByteString backup = backUp();
    halve(ROOT);
    List<SimulatedStorage> old = founders.stream().map(node -> node.storage().copy()).toList();
    sharded.restore(backup, SEATS);
    converge();

    for (SimulatedNode node : founders) {
      node.restart(old.get(node.number()));
      assertNever(this::anotherShardServes);
    }

    assertEachKept(2); // The old root too.
    assertItSaves();
  }

  @Test
  void aMapThatARestoreLeftBehindKeepsNoNodeFromItsRoot() {
    ByteString backup = backUp();
    growTo(SEATS + 1);
    sharded.call(root -> root.operator().setDraining(0, true));
    federation.await("it is removed", () -> founders.getFirst().shards().map().member(0) == null);

    sharded.restoreOnlyRoots(backup);

    assertItSaves();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void norDoesOneFromAnEarlierRestoreOfTheSameBackup(int foundersRemoved) {
    ByteString backup = backUp();
    sharded.restore(backup, SEATS);
    growTo(SEATS + foundersRemoved);
    for (int node : List.of(0, 2).subList(0, foundersRemoved)) {
      sharded.call(root -> root.operator().setDraining(node, true));
      federation.await("it is removed", () -> founders.get(1).shards().map().member(node) == null);
    }
    federation.runFor(ofSeconds(5));

    sharded.restoreOnlyRoots(backup);

    assertItSaves();
  }

  @Test
  void norDoesOneThatASiblingSendsWhileTheRootOpens() {
    ByteString backup = backUp();
    growTo(SEATS + 1);
    founders.get(1).kill();
    sharded.call(root -> root.operator().setDraining(1, true));
    federation.await("its seat moves", ofMinutes(15), () -> !rootNodes().contains(1));
    federation.runFor(ofSeconds(1));

    sharded.restoreOnlyRoots(backup);
    founders.forEach(node -> node.storage().setLatency(ofMillis(node.number() == 1 ? 200 : 20)));
    federation.runFor(ofSeconds(10));
    founders.forEach(node -> node.storage().setLatency(ofMillis(1)));

    assertItSaves();
  }

  @Test
  void aSplitTakesNoFolderThatWasLeftBehind() {
    leaveFoldersInAGrownDomain(founders.subList(1, SEATS));
    while (!sharded.leader().equals(founders.getFirst())) {
      sharded.leader().shards().root().post().handOver(0, "a test asks");
      federation.runFor(ofMillis(200));
    }

    halve(ROOT);

    assertItSaves();
  }

  @Test
  void anOverrideWaitsForNoFolderThatWasLeftBehind() {
    leaveFoldersInAGrownDomain(founders);
    founders.forEach(SimulatedNode::losePower);
    founders.subList(0, 2).forEach(SimulatedNode::restart);

    proceedWithoutTheLast();

    assertItSaves();
    founders.getLast().restart();
  }

  @Test
  void emptyReplacementsOfTheFirstNodesFoundNoSecondDomain() {
    founders.forEach(node -> node.setZone("first"));
    growTo(SEATS + 2);
    federation.await("the root spreads", () -> rootNodes().containsAll(List.of(3, 4)));
    converge();

    added().forEach(node -> node.process().pause());
    founders.forEach(node -> node.restart(new SimulatedStorage(federation.scheduler())));

    assertNever(() -> founders.stream().anyMatch(SimulatedNode::isServing));
    assertThat(founders.getFirst().domain().logStatus().state()).contains("lattice found");
    added().forEach(node -> node.process().resume());
    assertItSaves();
  }

  @Test
  void aRootWhoseStoreIsStillAsItWasRestoredKeepsItsNodesMap() {
    halve(ROOT);
    sharded.restore(backUp(), SEATS);
    growTo(2 * SEATS);

    for (int cuts = 0; cuts < 4; cuts++) {
      founders.forEach(SimulatedNode::losePower);

      founders.forEach(node -> node.storage().setSyncTime(ofMillis(500)));
      founders.forEach(SimulatedNode::restart);
      assertNever(() -> founders.stream().anyMatch(node -> !node.shards().map().hasGrown()));
      founders.forEach(node -> node.storage().setSyncTime(ofMillis(0)));
    }

    assertThat(added()).noneMatch(node -> node.shards().fence().hasOutlivedRestore());
    assertItSaves();
  }

  @Test
  void addedNodesCarryOnOnceARestoreThatNeverRanIsUndone() {
    halve(ROOT);
    growTo(2 * SEATS);
    ByteString backup = backUp();
    founders.forEach(SimulatedNode::kill);
    List<SimulatedStorage> own = founders.stream().map(SimulatedNode::storage).toList();

    sharded.restoreFounders(List.of(backup), SEATS);
    founders.getLast().kill();
    federation.runFor(ofSeconds(20));
    assertThat(added().getFirst().shards().fence().describe()).contains("Keep every data folder");
    founders.forEach(node -> node.restart(own.get(node.number())));

    assertItSaves();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void oneNodeWithMoreRestoresBehindItGivesNobodyItsMap(int number) {
    halve(ROOT);
    ByteString oldest = backUp();
    sharded.restore(oldest, SEATS);
    sharded.restore(backUp(), SEATS);
    growTo(SEATS + 1);
    SimulatedNode returning = sharded.nodes().get(number);
    SimulatedStorage old = returning.storage().copy();
    sharded.restore(oldest, SEATS);
    converge();
    SimulatedStorage present = returning.storage();

    returning.restart(old);

    assertNever(() -> founders.getFirst().shards().map().hasGrown());
    assertItSaves();
    returning.restart(present);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void aRootFromBeforeARestoreIsKept(int number) {
    SimulatedNode node = returnWithARootFromBeforeARestore(number);

    assertItSaves();
    federation.runFor(ofSeconds(20));

    assertThat(node.storage().leftBehind()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsOneWhoseNodeRestartsAsItHearsOfTheRestore(boolean unreadable) {
    SimulatedNode node = returnWithARootFromBeforeARestore(SEATS);
    long origin = founders.getFirst().shards().map().stamp().getOrigin();
    federation.await("it has the map", () -> node.shards().map().stamp().getOrigin() == origin);
    node.kill();
    node.storage().store().setReadsFail(unreadable);
    node.restart();

    assertItSaves();
    federation.runFor(ofSeconds(20));
    assertThat(node.storage().leftBehind()).hasSize(1);
  }

  private SimulatedNode returnWithARootFromBeforeARestore(int number) {
    ByteString backup = backUp();
    founders.forEach(node -> node.setZone(node.number() < 2 ? "first" : "second"));
    growTo(SEATS + 1);
    SimulatedNode node = sharded.nodes().get(number);
    federation.await("the root spreads", () -> rootNodes().containsAll(List.of(2, SEATS)));
    SimulatedStorage old = node.storage().copy();
    sharded.restore(backup, SEATS);
    founders.forEach(founder -> founder.setZone(""));
    converge();
    sharded.nodes().get(SEATS).claimFreeBytes(0);
    sharded.call(root -> root.operator().addNode(sharded.member(SEATS)));
    converge();
    node.restart(old);
    return node;
  }

  @Test
  void aNodeThatHasYetToBeAddedIsNotToldThatItWasRemoved() {
    growTo(SEATS + 1);

    SimulatedNode early = sharded.startAnother();

    assertNever(() -> early.shards().map().hasChanged());
  }

  @Test
  void aRestoredNodeThatStartsAfterItsSeatHasMovedRejoins() {
    SimulatedNode late = founders.getLast();
    sharded.restore(backUp(), SEATS);
    late.kill();
    proceedWithoutTheLast();
    var member = sharded.member(sharded.startAnother().number());
    sharded.call(root -> root.operator().addNode(member));
    federation.await("its seat moves", ofMinutes(15), () -> !rootNodes().contains(late.number()));
    federation.runFor(ofSeconds(10));

    late.restart();

    federation.await("it has the map", () -> late.shards().map().hasGrown());
    assertItSaves();
  }

  /** In one that has not grown, they would run, and so be heard of. */
  private void leaveFoldersInAGrownDomain(List<SimulatedNode> nodes) {
    ByteString backup = backUp();
    halve(ROOT);
    List<SimulatedStorage> old = founders.stream().map(node -> node.storage().copy()).toList();
    sharded.restore(backup, SEATS);
    sharded.startAnother().claimFreeBytes(0); // The root stays where the folders are.
    sharded.call(root -> root.operator().addNode(sharded.member(SEATS)));
    converge();
    for (SimulatedNode node : nodes) {
      node.kill();
      node.restart(old.get(node.number()).copyWith(ROOT, node.storage()));
      converge();
    }
  }

  private void proceedWithoutTheLast() {
    federation.runFor(ofSeconds(5));
    CompletableFuture<Void> told = Overrides.proceedWithout(founders.getFirst().shards(), 2);
    federation.await("the override is taken", told::isDone);
    told.join();
  }

  private ByteString backUp() {
    converge();
    return sharded.call(_ -> sharded.backUp(sharded.leader()));
  }

  private void growTo(int nodes) {
    converge();
    while (sharded.nodes().size() < nodes) {
      SimulatedNode node = sharded.startAnother();
      var member = sharded.member(node.number());
      sharded.call(root -> root.operator().addNode(member));
    }
    federation.runFor(ofSeconds(20));
    converge();
  }

  private List<SimulatedNode> added() {
    return sharded.nodes().subList(SEATS, sharded.nodes().size());
  }

  private List<Integer> rootNodes() {
    return founders.getFirst().shards().map().holding(0).nodes();
  }

  private boolean anotherShardServes() {
    return founders.stream()
        .flatMap(node -> node.shards().copies().stream())
        .anyMatch(copy -> copy.shard() != ROOT && copy.domain().logStatus().serving());
  }

  private void assertNever(BooleanSupplier wrong) {
    assertThat(federation.scheduler().runUntil(wrong, ofSeconds(30))).isFalse();
  }

  private void assertEachKept(int folders) {
    assertThat(founders).allMatch(node -> node.storage().leftBehind().size() == folders);
  }

  private void assertItSaves() {
    OpenConversation pad = federation.user(ALICE).open(PAD);
    User.type(pad, "x");
    awaitSaved(pad);
    awaitText(federation.user(BOB).open(PAD), ">x");
  }
}
