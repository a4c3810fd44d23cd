package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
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
    SimulatedNode stuck =
        sharded.nodes().stream().filter(node -> leads(node, LEFT)).findFirst().orElseThrow();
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
    var added = sharded.member(sharded.startAnother().number());
    sharded.call(root -> root.operator().addNode(added));
    federation.runFor(ofMinutes(1));
    SimulatedNode leader = sharded.leader();
    SimulatedNode failed = follower();
    failed.storage().setFull(true);

    sharded.call(root -> root.operator().setDraining(failed.number(), true));

    federation.await(
        "it is removed", ofMinutes(2), () -> leader.shards().map().member(failed.number()) == null);
    failed.storage().setFull(false);
  }

  private SimulatedNode follower() {
    return sharded.nodes().get((sharded.leader().number() + 1) % ShardMap.SEATS);
  }

  private static boolean leads(SimulatedNode node, int shard) {
    return requireNonNull(node.shards().copy(shard)).log().status().leading();
  }
}
