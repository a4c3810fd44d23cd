package org.lattice.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.platform.simulated.SimulatedStorage;

/** Links and disks that work, but slowly. */
class SlowNodeTest {
  private final SimulatedDomain domain = new SimulatedDomain(1, 3);
  private int leader;
  private int follower;

  @BeforeEach
  void startDomain() {
    domain.commit(1500, 100);
    domain.converge();
    leader = domain.awaitLeader();
    follower = (leader + 1) % 3;
  }

  private boolean isServing(int node) {
    return domain.node(node).log().status().serving();
  }

  private void expectRebuiltWithin(Duration limit) {
    CheckedMachine machine = domain.node(follower).machine();
    domain.scheduler.runUntil(() -> machine.applied() > 1000, limit);
    assertThat(machine.applied()).isGreaterThan(1000);
  }

  /** The store has 26 kB, in slices of 4 kB, and a slice takes from 2 s to 16 s. */
  @ParameterizedTest
  @ValueSource(ints = {2000, 250})
  void aRebuildEndsOnASlowLink(int bytesPerSecond) {
    domain.restart(follower, domain.emptyDisk());
    domain.await("a rebuild", () -> domain.state(follower).startsWith("waiting for a sibling"));
    domain.network.setBytesPerSecond(bytesPerSecond);
    expectRebuiltWithin(Duration.ofSeconds(4 * 26_000 / bytesPerSecond));
  }

  @Test
  void aRebuildEndsThoughBothDonorsReadSlowly() {
    domain.restart(follower, domain.emptyDisk());
    domain.disks.get(leader).setLatency(Duration.ofSeconds(30));
    domain.disks.get(3 - leader - follower).setLatency(Duration.ofSeconds(30));
    expectRebuiltWithin(Duration.ofHours(1));
  }

  @Test
  void aRebuildEndsThoughItsOwnDiskWritesSlowly() {
    SimulatedStorage disk = domain.emptyDisk();
    domain.restart(follower, disk);
    disk.setLatency(Duration.ofMinutes(1));
    expectRebuiltWithin(Duration.ofHours(2));
  }

  @Test
  void aFollowerWhoseDiskHangsStopsServingUntilItHasCaughtUp() {
    domain.disks.get(follower).setLatency(Duration.ofSeconds(40));
    domain.commit(10, 1 << 20);
    domain.runFor(3000);
    assertThat(isServing(follower)).isTrue();

    domain.runFor(3000);
    assertThat(isServing(follower)).isFalse();
    assertThat(domain.state(follower)).startsWith("behind");
    assertThat(isServing(leader) && isServing(3 - leader - follower)).isTrue();

    domain.disks.get(follower).setLatency(Duration.ofMillis(1));
    domain.scheduler.runUntil(() -> isServing(follower), Duration.ofMinutes(30));
    assertThat(domain.node(follower).machine().applied()).isEqualTo(domain.history.lastIndex());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesAnyNodeWhoseDiskHangsOnOneSmallEntry(boolean leads) {
    int stuck = leads ? leader : follower;
    domain.disks.get(stuck).setSyncTime(Duration.ofSeconds(40));
    domain.node(leader).machine().propose(100);
    domain.runFor(3000);
    assertThat(isServing(stuck)).isTrue();

    domain.runFor(5000);
    assertThat(isServing(stuck)).isFalse();
    assertThat(domain.state(stuck)).startsWith("behind");
    assertThat(domain.awaitLeader()).isNotEqualTo(stuck);

    domain.disks.get(stuck).setSyncTime(Duration.ZERO);
    domain.runFor(40_000);
    assertThat(isServing(stuck)).isTrue();
  }

  @Test
  void storesThatAreBrieflyBackedUpDelayEntriesAndDeposeNobody() {
    long term = domain.node(leader).log().status().term();
    int applied = domain.history.size();
    domain.disks.forEach(disk -> disk.store().setBackedUp(true));
    domain.node(leader).machine().propose(100);
    domain.runFor(4000);
    assertThat(domain.history.size()).isEqualTo(applied);
    assertThat(isServing(0) && isServing(1) && isServing(2)).isTrue();

    domain.disks.forEach(disk -> disk.store().setBackedUp(false));
    domain.runFor(20);
    assertThat(domain.history.size()).isEqualTo(applied + 1);
    assertThat(domain.node(leader).log().status().term()).isEqualTo(term);
  }

  @Test
  void aLeaderWhoseStoreStaysBackedUpHandsOver() {
    domain.disks.get(leader).store().setBackedUp(true);
    domain.node(leader).machine().propose(100);
    domain.runFor(6000);
    assertThat(isServing(leader)).isFalse();
    assertThat(domain.awaitLeader()).isNotEqualTo(leader);

    domain.disks.get(leader).store().setBackedUp(false);
    domain.converge();
  }

  @Test
  void threeSlowDisksAllServeOn() {
    domain.disks.forEach(disk -> disk.setLatency(Duration.ofMillis(700)));
    for (int i = 0; i < 300; i++) {
      domain.node(leader).machine().propose(256 << 10);
      domain.runFor(100);
      assertThat(isServing(0) && isServing(1) && isServing(2)).isTrue();
    }
  }
}
