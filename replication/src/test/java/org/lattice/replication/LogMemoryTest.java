package org.lattice.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.replication.scope.LogMemory;
import org.lattice.replication.scope.LogMemory.Use;

/** Each domain stands for a shard, and all their logs share one memory. */
final class LogMemoryTest {
  private static final int MOST_BYTES = 1 << 20;
  private static final int ENTRY_BYTES = 20 << 10;
  private static final int SHARDS = 6;

  private final LogMemory memory = new LogMemory(MOST_BYTES);

  @Test
  void followersOnAStalledDiskTakeLittleTogetherAndCatchUp() {
    List<SimulatedDomain> shards = new ArrayList<>();
    long taken = 0;
    for (int i = 0; i < SHARDS; i++) {
      SimulatedDomain shard = shard(i);
      shards.add(shard);
      int follower = (shard.awaitLeader() + 1) % 3;
      long before = shard.node(follower).log().figures().lastIndex();
      shard.disks.get(follower).setSyncTime(Duration.ofSeconds(20));
      shard.commit(100, ENTRY_BYTES);
      taken += shard.node(follower).log().figures().lastIndex() - before;
    }
    assertThat(taken).isLessThan(MOST_BYTES / ENTRY_BYTES + 2 * SHARDS);

    shards.forEach(LogMemoryTest::heal);
    assertThat(List.of(Use.values())).map(memory::heldBytes).containsOnly(0L);
  }

  @Test
  void aFollowerTakesLessThanALargerLeaderSends() {
    SimulatedDomain shard =
        new SimulatedDomain(
            1,
            3,
            own ->
                own.node() == 2
                    ? ReplicaSettings.of(2, 3).sharing(memory)
                    : ReplicaSettings.of(own.node(), 3));
    while (shard.awaitLeader() == 2) {
      shard.restart(2);
    }
    shard.commitEverywhere(1);
    long before = shard.node(2).log().figures().lastIndex();
    shard.disks.get(2).setSyncTime(Duration.ofSeconds(20));

    shard.commit(100, ENTRY_BYTES);

    assertThat(shard.node(2).log().figures().lastIndex() - before)
        .isLessThan(MOST_BYTES / ENTRY_BYTES);
    heal(shard);
    assertThat(shard.node(2).machine().openings).isEqualTo(1);
  }

  @Test
  void aLeaderWhoseDiskStallsStillGivesWay() {
    SimulatedDomain shard = shard(1);
    int leader = shard.awaitLeader();
    shard.disks.get(leader).setSyncTime(Duration.ofSeconds(20));

    for (int i = 0; i < 100; i++) {
      var _ = shard.node(leader).machine().propose(ENTRY_BYTES);
      shard.runFor(30);
    }

    assertThat(shard.awaitLeader()).isNotEqualTo(leader);
    assertThat(memory.heldBytes(Use.UNWRITTEN)).isLessThan(MOST_BYTES);
    heal(shard);
  }

  @Test
  void aGuestKeepsFewOfTheEntriesThatItNeverAppliesAndNoneOnceStopped() {
    SimulatedDomain shard = shard(1);
    Mover mover = new Mover(shard);
    mover.start(shard.emptyDisk());
    mover.awaitReady();

    shard.commit(100, ENTRY_BYTES);
    mover.awaitReady();

    assertThat(memory.heldBytes(Use.UNAPPLIED)).isBetween(1L, MOST_BYTES / 2L);
    mover.stop();
    assertThat(memory.heldBytes(Use.UNAPPLIED)).isZero();
  }

  private SimulatedDomain shard(int seed) {
    SimulatedDomain shard = new SimulatedDomain(seed, 3, own -> own.sharing(memory));
    shard.commitEverywhere(1);
    return shard;
  }

  private static void heal(SimulatedDomain shard) {
    shard.disks.forEach(disk -> disk.setSyncTime(Duration.ZERO));
    shard.runFor(20_000);
    shard.commitEverywhere(1);
  }
}
