package org.lattice.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.platform.Disk;
import org.lattice.platform.simulated.MemoryDisk;
import org.lattice.platform.simulated.SimulatedStorage;

class StorageFaultTest {
  @Test
  void nothingCommitsWhileTwoDisksAreFullAndTheyHealByThemselves() {
    SimulatedDomain domain = new SimulatedDomain(1, 3);
    domain.commit(10, 100);
    domain.converge();
    int leader = domain.awaitLeader();
    domain.disks.get((leader + 1) % 3).setFull(true);
    domain.disks.get((leader + 2) % 3).setFull(true);
    domain.node(leader).machine().propose(3000);
    domain.runFor(500);
    assertThat(domain.history.size()).isEqualTo(10);
    assertThat(domain.node((leader + 1) % 3).log().status().state()).contains("No space left");

    domain.runFor(5000);
    domain.disks.forEach(disk -> disk.setFull(false));
    domain.commit(10, 100);
    domain.converge();
  }

  @Test
  void aLoneNodeStartsAfterAHalfWrittenRecord() {
    SimulatedDomain domain = new SimulatedDomain(1, 1);
    domain.commit(10, 100);
    domain.disks.getFirst().setFull(true);
    domain.node(0).machine().propose(3000);
    domain.runFor(100);
    domain.kill(0);
    domain.disks.getFirst().setFull(false);
    domain.reboot(0);
    domain.converge();
    assertThat(domain.history.size()).isEqualTo(10);
  }

  @Test
  void anEntryWhoseSyncFailedIsWrittenAgainBeforeItCounts() {
    SimulatedDomain domain = new SimulatedDomain(1, 1);
    domain.commit(10, 100);
    domain.disks.getFirst().disk().failNextSync();
    domain.node(0).machine().propose(100);
    domain.await("it is applied after all", () -> domain.history.size() == 11);
    assertThat(domain.node(0).machine().openings).isEqualTo(2);

    domain.losePower(0);
    domain.reboot(0);

    domain.converge();
    assertThat(domain.node(0).machine().applied()).isEqualTo(domain.history.lastIndex());
  }

  @Test
  void aDamagedLengthIsRepairedByTheLeader() {
    SimulatedDomain domain = new SimulatedDomain(1, 3);
    domain.commit(10, 100);
    domain.converge();
    domain.kill(1);
    damageALength(domain.disks.get(1));
    domain.reboot(1);
    domain.converge();
    assertThat(domain.node(1).machine().applied()).isEqualTo(domain.history.lastIndex());
  }

  @Test
  void aLoneNodeNamesTheDamagedRecord() {
    SimulatedDomain domain = new SimulatedDomain(1, 1);
    domain.commit(10, 100);
    domain.kill(0);
    damageALength(domain.disks.getFirst());
    for (int attempt = 0; attempt < 2; attempt++) {
      domain.reboot(0);
      assertThatThrownBy(() -> domain.runFor(1000))
          .hasMessageContaining("log file segment-0 has a damaged record at byte 80");
    }
  }

  @Test
  void aLeaderThatMeetsDamageInItsLogStartsOver() {
    SimulatedDomain domain = new SimulatedDomain(1, 3);
    domain.commit(10, 100);
    domain.converge();
    int leader = domain.awaitLeader();
    int follower = (leader + 1) % 3;
    damageALength(domain.disks.get(leader));
    domain.restart(follower, domain.emptyDisk());
    domain.await("a new start", () -> domain.node(leader).machine().openings == 2);
    domain.commit(1, 100);
    domain.converge();
  }

  @Test
  void aNodeThatMeetsDamageInItsStoreRebuilds() {
    SimulatedDomain domain = new SimulatedDomain(1, 3);
    domain.commit(100, 100);
    domain.converge();
    int leader = domain.awaitLeader();
    var store = domain.disks.get(leader).store();
    store.damage(domain.scheduler.random());
    assertRebuildsOnReading(domain, leader);
  }

  @Test
  void aDamagedStoreIsKeptUntilASiblingOffersAnother() {
    SimulatedDomain domain = new SimulatedDomain(1, 3);
    domain.commit(2000, 10);
    domain.nodes.forEach(node -> domain.kill(node.number()));
    SimulatedStorage disk = domain.disks.getFirst().copy();
    disk.store().damage(domain.scheduler.random());
    domain.restart(0, disk);
    domain.runFor(20_000);
    assertThat(domain.node(0).log().status().state()).contains("checksum mismatch");
    assertThat(disk.store().isDamaged()).isTrue();
    domain.reboot(1);
    domain.reboot(2);
    domain.converge();
  }

  @Test
  void anUnreadableSectorInAnyLogFileIsRepairedFromTheSiblings() {
    for (String name : settledDomain().disks.get(1).disk().list()) {
      for (boolean atEnd : List.of(false, true)) {
        SimulatedDomain domain = settledDomain();
        MemoryDisk disk = domain.disks.get(1).disk();
        disk.loseSector(name, atEnd ? (int) disk.open(name).size() - 1 : 0);
        if (name.equals("state")) {
          domain.taps.get(1).loseTerm();
        }

        domain.reboot(1);
        domain.commit(100, 100);
        domain.converge();

        assertThat(disk.hasLostSector()).as(name).isFalse();
      }
    }
  }

  @Test
  void aLeaderThatCannotReadItsStoreRebuilds() {
    SimulatedDomain domain = settledDomain();
    int leader = domain.awaitLeader();
    var store = domain.disks.get(leader).store();

    store.loseSector(domain.scheduler.random());
    assertRebuildsOnReading(domain, leader);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void readsThatFailOnEveryNodeForAWhileLoseNothing(int nodeCount) {
    SimulatedDomain domain = new SimulatedDomain(1, nodeCount);
    domain.commit(100, 100);

    domain.disks.forEach(disk -> disk.disk().setReadsFail(true));
    IntStream.range(0, nodeCount).forEach(domain::reboot);
    domain.runFor(25_000);
    assertThat(domain.node(0).log().status().state()).contains("Input/output error");
    domain.disks.forEach(disk -> disk.disk().setReadsFail(false));
    domain.commit(1, 100);
    domain.converge();

    assertThat(domain.history.size()).isEqualTo(101);
  }

  private static SimulatedDomain settledDomain() {
    SimulatedDomain domain = new SimulatedDomain(1, 3);
    domain.commit(200, 100);
    domain.converge();
    return domain;
  }

  /** The first start wrote the log's base to one file. Later records follow a header in another. */
  private static void damageALength(SimulatedStorage storage) {
    Disk.File file = storage.disk().open("segment-0");
    int header = 44;
    int emptyRecord = 36;
    file.write(header + emptyRecord + 8, ByteBuffer.allocate(4).putInt(0x00ff_0000).flip());
    file.sync();
  }

  private static void assertRebuildsOnReading(SimulatedDomain domain, int leader) {
    var store = domain.disks.get(leader).store();
    domain
        .node(leader)
        .process()
        .execute(() -> store.scan(new byte[0], new byte[] {2}, (_, _) -> true));
    domain.await("a rebuild", () -> domain.node(leader).machine().openings == 2);
    domain.commit(1, 100);
    domain.converge();
    assertThat(store.isDamaged()).isFalse();
  }
}
