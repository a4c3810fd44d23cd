package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.lattice.client.OpenConversation;
import org.lattice.domain.Shards;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.simulated.SimulatedStorage;

/** The first three nodes are restored, and the added ones keep their data. */
class OutlivedRestoreTest extends ShardStory {
  private static final int NODES = 9;

  @Test
  void thoseThatAreCutOffStopWithinALeaseAndCanBeAddedAgain() {
    ByteString backup = growAndBackUp(false);
    cutOffTheAdded();
    sharded.restoreFounders(List.of(backup), ShardMap.SEATS);

    federation.runFor(ofSeconds(10));
    assertTheyCommitNothing(commits());
    assertThat(added()).allSatisfy(node -> assertThat(why(node)).contains("of the root's nodes"));
    sharded.network().heal();
    assertTheyCommitNothing(commits());
    assertTheyKnow();

    SimulatedNode again = added().getFirst();
    sharded.call(root -> root.operator().addNode(sharded.member(again.number())));
    assertTheyCommitNothing(commits());
    again.restart(new SimulatedStorage(federation.scheduler()));
    federation.await("it has a seat", () -> !again.shards().copies().isEmpty());
    assertTheDomainWorks();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void thoseThatReturnLaterConfirmNothing(boolean haveTheRoot, boolean paused) {
    ByteString backup = growAndBackUp(haveTheRoot);
    // So that no entry is on its way.
    federation.await(
        "all is committed",
        () ->
            sharded.nodes().stream()
                .flatMap(node -> node.shards().copies().stream())
                .map(copy -> copy.log().figures())
                .allMatch(log -> log.commitIndex() == log.lastIndex()));
    long before = commits();
    added().forEach(paused ? node -> node.process().pause() : SimulatedNode::kill);
    sharded.restoreFounders(List.of(backup), ShardMap.SEATS);
    federation.runFor(ofSeconds(10));

    added().forEach(paused ? node -> node.process().resume() : SimulatedNode::restart);
    hearLate(List.of(0, 1, 2));
    sharded.network().heal();

    assertTheyCommitNothing(before);
    assertTheyKnow();
    assertTheDomainWorks();
  }

  @Test
  void oneThatIsEmptiedJoinsBesideAFounderThatIsCutOff() {
    addAgainBesideAFounder(false, false);
  }

  @Test
  void soDoesItIfThatFounderHasADiskFromBeforeTheRestore() {
    addAgainBesideAFounder(true, false);
  }

  @Test
  @ExpectedToFail(
      value = "it takes the old disk's map, and then counts as having outlived the restore",
      withExceptions = AssertionError.class)
  void soDoesOneThatHadASeatOfTheRootOnThatDisk() {
    addAgainBesideAFounder(true, true);
  }

  private void addAgainBesideAFounder(boolean oldDisk, boolean hadTheRoot) {
    ByteString backup = growAndBackUp(hadTheRoot);
    SimulatedNode again =
        sharded.nodes().get(hadTheRoot ? map().holding(0).nodes().getFirst() : ShardMap.SEATS);
    SimulatedNode founder = sharded.nodes().getFirst();
    SimulatedStorage old = founder.storage().copy();
    added().forEach(SimulatedNode::kill);
    sharded.restoreFounders(List.of(backup), ShardMap.SEATS);
    federation.runFor(ofSeconds(10));

    for (int other : List.of(1, 2)) {
      sharded.network().cut(other, founder.number());
      sharded.network().cut(other, again.number());
    }
    founder.restart(oldDisk ? old : founder.storage());
    again.restart(new SimulatedStorage(federation.scheduler()));
    federation.runFor(ofSeconds(2));
    sharded.network().heal();
    federation.runFor(ofSeconds(10));
    sharded.call(root -> root.operator().addNode(sharded.member(again.number())));
    federation.runFor(ofSeconds(30));

    String problem = again.shards().fence().describe();
    boolean hasTheMap = again.shards().map().stamp().equals(map().stamp());
    if (problem != null) {
      again.restart(new SimulatedStorage(federation.scheduler())); // As it asks, so the story ends.
    }

    assertThat(problem).isNull();
    assertThat(hasTheMap).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "it hears emptied nodes of that disk's map, and so is not alone with it",
      withExceptions = AssertionError.class)
  void oneWithADiskFromBeforeCatchesUpBesideEmptiedOnes() {
    ByteString backup = growAndBackUp(false);
    SimulatedNode again = sharded.nodes().get(ShardMap.SEATS);
    SimulatedStorage old = again.storage().copy();
    added().forEach(SimulatedNode::kill);
    sharded.restoreFounders(List.of(backup), ShardMap.SEATS);
    added().forEach(node -> node.restart(new SimulatedStorage(federation.scheduler())));
    federation.runFor(ofSeconds(10));
    sharded.call(root -> root.operator().addNode(sharded.member(again.number())));
    federation.await("it has the map", () -> again.shards().map().stamp().equals(map().stamp()));

    again.restart(old);
    federation.runFor(ofSeconds(60));

    boolean hasTheMap = again.shards().map().stamp().equals(map().stamp());
    if (!hasTheMap) {
      again.restart(new SimulatedStorage(federation.scheduler())); // So that the story ends.
    }
    assertThat(hasTheMap).isTrue();
  }

  /** Only its wall clock shows that a machine was suspended. */
  @Test
  void thoseThatWakeFromSuspensionHaveNoLease() {
    ByteString backup = growAndBackUp(false);
    cutOffTheAdded();
    sharded.restoreFounders(List.of(backup), ShardMap.SEATS);

    added().forEach(node -> node.moveClock(60_000));

    assertThat(added()).noneMatch(node -> node.shards().fence().describe() == null);
    assertTheyCommitNothing(commits());
    sharded.network().heal();
  }

  @Test
  @ExpectedToFail(
      value = "to a machine whose clocks all stood still, the restore took no time",
      withExceptions = AssertionError.class)
  void norHaveThoseWhoseWallClocksStoodStillToo() {
    ByteString backup = growAndBackUp(false);
    cutOffTheAdded();
    sharded.restoreFounders(List.of(backup), ShardMap.SEATS);
    federation.runFor(ofSeconds(2));

    boolean leased = added().stream().anyMatch(node -> node.shards().fence().describe() == null);
    sharded.network().heal();

    assertThat(leased).isFalse();
  }

  @Test
  void thoseThatReturnAskFoundersThatTheyHadRemoved() {
    ByteString backup = growAndBackUp(true);
    removeTheFounders();
    added().forEach(SimulatedNode::kill);
    sharded.restoreFounders(List.of(backup), ShardMap.SEATS);
    federation.runFor(ofSeconds(10));

    added().forEach(SimulatedNode::restart);

    assertThat(federation.scheduler().runUntil(this::oneOfThemLeads, ofSeconds(20))).isFalse();
    assertTheyKnow();
    assertTheDomainWorks();
  }

  @Test
  @ExpectedToFail(
      value = "they cannot tell a restore from the founders' death, which they must outlive",
      withExceptions = AssertionError.class)
  void thoseWithTheRootStopThoughTheyStayCutOff() {
    ByteString backup = growAndBackUp(true);
    added().forEach(SimulatedNode::kill);
    sharded.restoreFounders(List.of(backup), ShardMap.SEATS);
    cutOffTheAdded();
    added().forEach(SimulatedNode::restart);

    boolean led = federation.scheduler().runUntil(this::oneOfThemLeads, ofSeconds(20));
    sharded.network().heal();

    assertThat(led).isFalse();
  }

  @Test
  void theyDoNotGiveTheirMapToARestoredNodeThatIsEmptied() {
    ByteString backup = growAndBackUp(true);
    added().forEach(SimulatedNode::kill);
    sharded.restoreFounders(List.of(backup), ShardMap.SEATS);
    converge();

    List.of(1, 2).forEach(founder -> sharded.network().cut(founder, 0));
    sharded.nodes().getFirst().restart(new SimulatedStorage(federation.scheduler()));
    added().forEach(SimulatedNode::restart);
    hearLate(List.of(1, 2));

    assertThat(sharded.nodes().getFirst().shards().map().members()).hasSize(ShardMap.SEATS);
    sharded.network().heal();
  }

  @Test
  void aRestoredNodeThatGetsADiskFromBeforeWithNoRootIsRepaired() {
    ByteString backup = growAndBackUp(true);
    SimulatedNode founder = sharded.nodes().getFirst();
    SimulatedStorage old = founder.storage().copy();
    sharded.restore(backup, ShardMap.SEATS);
    converge();

    founder.restart(old);

    assertTheDomainWorks();
  }

  @Test
  void aDomainWhoseRootHasMovedOutlivesItsFirstNodes() {
    var _ = growAndBackUp(true);
    List<SimulatedNode> founders = sharded.nodes().subList(0, ShardMap.SEATS);
    sharded.nodes().forEach(SimulatedNode::losePower);

    added().forEach(SimulatedNode::restart);

    federation.runFor(ofSeconds(20));
    assertThat(sharded.currentLeader()).isPresent();
    assertThat(added()).allMatch(node -> node.shards().fence().describe() == null);
    founders.forEach(SimulatedNode::restart);
  }

  private ByteString growAndBackUp(boolean moveRoot) {
    start(idIn(LEFT, 0), BOB);
    for (int node = ShardMap.SEATS; node < NODES; node++) {
      var member = sharded.member(sharded.startAnother().number());
      sharded.call(root -> root.operator().addNode(member));
    }
    federation.runFor(ofSeconds(20));
    IntStream.range(0, moveRoot ? ShardMap.SEATS : 0).forEach(this::moveRootOff);
    federation.runFor(ofSeconds(20));
    converge();
    assertThat(map().members()).hasSize(NODES);
    assertThat(map().holding(0).nodes()).allMatch(node -> !moveRoot || node >= ShardMap.SEATS);
    assertThat(map().shards())
        .anyMatch(shard -> shard.nodes().stream().allMatch(node -> node >= ShardMap.SEATS));
    ByteString backup = sharded.call(_ -> sharded.backUp(sharded.leader()));
    sharded.nodes().forEach(node -> node.claimFreeBytes(1L << 40));
    return backup;
  }

  private void cutOffTheAdded() {
    for (int founder = 0; founder < ShardMap.SEATS; founder++) {
      for (SimulatedNode node : added()) {
        sharded.network().cut(founder, node.number());
        sharded.network().cut(node.number(), founder);
      }
    }
  }

  private void removeTheFounders() {
    for (int founder : List.of(0, 1, 2)) {
      sharded.call(root -> root.operator().setDraining(founder, true));
      federation.await("it is removed", () -> map().member(founder) == null);
    }
    federation.runFor(ofSeconds(5));
  }

  private boolean oneOfThemLeads() {
    return copies().anyMatch(copy -> copy.log().status().leading());
  }

  private void hearLate(List<Integer> founders) {
    founders.forEach(
        founder -> added().forEach(node -> sharded.network().cut(founder, node.number())));
    federation.runFor(ofSeconds(2));
  }

  private void moveRootOff(int node) {
    sharded.nodes().get(node).claimFreeBytes(0); // So that the root cannot come back.
    sharded.call(root -> root.operator().setDraining(node, true));
    federation.await("the root has left", () -> !map().holding(0).nodes().contains(node));
    sharded.call(root -> root.operator().setDraining(node, false));
  }

  private void assertTheyCommitNothing(long before) {
    federation.runFor(ofSeconds(10));
    assertThat(commits()).isLessThanOrEqualTo(before);
    // Only a leader federates.
    assertThat(copies().map(copy -> copy.log().status()))
        .isNotEmpty()
        .noneMatch(status -> status.serving() || status.leading());
  }

  private void assertTheyKnow() {
    assertThat(added()).allSatisfy(node -> assertThat(why(node)).contains("add it again"));
  }

  private void assertTheDomainWorks() {
    converge();
    OpenConversation bobs = federation.user(BOB).open(idIn(LEFT, 0));
    User.type(bobs, "x");
    awaitSaved(bobs);
  }

  private static String why(SimulatedNode node) {
    return requireNonNull(node.shards().fence().describe());
  }

  private long commits() {
    return copies().mapToLong(copy -> copy.log().figures().commitIndex()).sum();
  }

  private Stream<Shards.Copy> copies() {
    return added().stream().flatMap(node -> node.shards().copies().stream());
  }

  private List<SimulatedNode> added() {
    return sharded.nodes().subList(ShardMap.SEATS, NODES);
  }

  private ShardMap map() {
    return sharded.leader().shards().map();
  }
}
