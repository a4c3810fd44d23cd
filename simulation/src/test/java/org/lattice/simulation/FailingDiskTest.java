package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;
import org.lattice.domain.members.MapFiles;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.simulated.SimulatedStorage;

/** One node's disk hangs or fails while the domain changes. The others carry on. */
class FailingDiskTest extends ShardStory {
  private static final Duration SOON = ofSeconds(20);

  @Test
  void aLeaderThatCannotMakeItsForkLetsAnotherLead() {
    OpenConversation pad = start(idIn(LEFT, 0), BOB);
    converge();
    SimulatedNode stuck = leaderOf(LEFT);
    SimulatedStorage disk = stuck.storage().shard(LEFT);
    disk.setBackgroundTime(ofMinutes(1));
    var _ = sharded.leader().domain().operator().halve(LEFT);
    federation.await("it forks", () -> !leads(stuck, LEFT));

    federation.await(
        "another leads", SOON, () -> sharded.nodes().stream().anyMatch(node -> leads(node, LEFT)));
    disk.setBackgroundTime(Duration.ZERO);
    User.type(pad, "x");
    awaitSaved(pad);
  }

  @Test
  void soDoesOneWhoseReadsHang() {
    String id = idIn(LEFT, 0);
    start(id, BOB).close();
    OpenConversation pad = federation.user(BOB).open(id);
    federation.runFor(ofMinutes(3));
    sharded.nodes().forEach(SimulatedNode::restart); // Its document is then on disk only.
    federation.runFor(ofMinutes(1));
    SimulatedStorage disk = leaderOf(LEFT).storage().shard(LEFT);
    disk.outgrowMemory();
    disk.setReadTime(ofMinutes(1));

    User.type(pad, "x");

    assertThat(timed(() -> awaitSaved(pad))).isLessThan(SOON);
    disk.setReadTime(Duration.ZERO);
  }

  @Test
  void aSplitEndsThoughTheDiskOfTheRootsLeaderHangs() {
    SimulatedNode stuck = sharded.leader();
    SimulatedNode other = follower();
    stuck.storage().setSyncTime(ofSeconds(40));

    var _ = other.domain().operator().halve(LEFT);

    federation.await("it is split", SOON, () -> other.shards().map().shards().size() == 4);
    stuck.storage().setSyncTime(ofMillis(0));
  }

  @Test
  void aBadSectorInAFileOfTheMapIsLeftBehind() {
    SimulatedNode node = follower();
    MapFiles.NAMES.forEach(name -> node.storage().beside().loseSector(name, 0));

    var _ = sharded.leader().domain().operator().halve(LEFT);

    federation.await("it has the map", SOON, () -> node.shards().map().shards().size() == 4);
  }

  @Test
  void aNodeThatCannotSaveTheMapSaysSoAndTakesNoPartUntilItCan() {
    SimulatedNode stuck = sharded.leader();
    SimulatedNode other = follower();
    stuck.storage().beside().setFull(true);

    var _ = other.domain().operator().halve(LEFT);

    federation.await("it is split", SOON, () -> other.shards().map().shards().size() == 4);
    federation.await("it stops serving", SOON, () -> !stuck.isServing());
    assertThat(stuck.shards().fence().describe()).contains("cannot write");
    stuck.storage().beside().setFull(false);
    federation.await("it serves", SOON, stuck::isServing);
    assertThat(stuck.shards().fence().describe()).isNull();
  }

  @Test
  void aNodeThatRunsOnAFailedDiskCanBeDrained() {
    add();
    SimulatedNode leader = sharded.leader();
    SimulatedNode failed = follower();
    failed.storage().setFull(true);

    sharded.call(root -> root.operator().setDraining(failed.number(), true));

    federation.await(
        "it is removed", ofMinutes(2), () -> leader.shards().map().member(failed.number()) == null);
    failed.storage().setFull(false);
  }

  @Test
  void soCanOneAtWhichOneShardsDiskHangs() {
    add();
    SimulatedNode leader = sharded.leader();
    SimulatedNode stuck = leaderOf(LEFT);
    stuck.storage().shard(LEFT).setBackgroundTime(ofMinutes(3));

    sharded.call(root -> root.operator().setDraining(stuck.number(), true));

    federation.await(
        "it is removed", ofMinutes(2), () -> leader.shards().map().member(stuck.number()) == null);
  }

  @Test
  void noCopyWaitsToMoveToAFailedDisk() {
    SimulatedNode failed = sharded.startAnother();
    failed.claimFreeBytes(0);
    sharded.call(root -> root.operator().addNode(sharded.member(failed.number())));
    add();
    SimulatedNode leader = sharded.leader();
    int leaving = follower().number();
    failed.storage().beside().setFull(true);
    failed.claimFreeBytes(Long.MAX_VALUE / 2);
    federation.runFor(ofSeconds(3));

    sharded.call(root -> root.operator().setDraining(leaving, true));

    federation.await(
        "it is removed", ofMinutes(2), () -> leader.shards().map().member(leaving) == null);
    failed.storage().beside().setFull(false);
  }

  private void add() {
    var added = sharded.member(sharded.startAnother().number());
    sharded.call(root -> root.operator().addNode(added));
    federation.runFor(ofMinutes(1));
  }

  private SimulatedNode leaderOf(int shard) {
    return sharded.nodes().stream().filter(node -> leads(node, shard)).findFirst().orElseThrow();
  }

  private SimulatedNode follower() {
    return sharded.nodes().get((sharded.leader().number() + 1) % ShardMap.SEATS);
  }

  private static boolean leads(SimulatedNode node, int shard) {
    var copy = node.shards().copy(shard);
    return copy != null && copy.log().status().leading();
  }
}
