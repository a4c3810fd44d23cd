package org.lattice.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.lattice.platform.Disk;
import org.lattice.platform.simulated.MemoryDisk;
import org.lattice.platform.simulated.SimulatedStorage;
import org.lattice.replication.log.CommitMark;

/** A node cannot read its log, or part of it. It is node 0 unless a test says otherwise. */
class UnreadableLogTest {
  private static final List<Integer> ALL = List.of(0, 1, 2);

  /** All three are stopped. Node 2 is behind and node 1's disk is old, so node 0 alone is whole. */
  private static SimulatedDomain withOneHolder() {
    SimulatedDomain domain = new SimulatedDomain(1, 3);
    domain.commitEverywhere(20);
    SimulatedStorage old = domain.disks.get(1).copy();
    domain.network.isolate(2);
    domain.runFor(20_000);
    domain.commit(300, 1000);
    domain.runFor(1000);
    domain.network.heal();
    domain.restart(1, old);
    ALL.forEach(domain::kill);
    domain.taps.get(0).loseTerm();
    return domain;
  }

  private static void expectItToKeepItsLog(SimulatedDomain domain, Runnable errorPasses) {
    ALL.forEach(domain::reboot);
    domain.runFor(30_000);
    assertThat(domain.leader()).isEmpty();

    errorPasses.run();
    domain.commitEverywhere(1);
    assertThat(domain.history.size()).isEqualTo(321);
  }

  @Test
  void theLastHolderWaitsWhileAllItsReadsFail() {
    SimulatedDomain domain = withOneHolder();
    MemoryDisk disk = domain.disks.getFirst().disk();
    disk.setReadsFail(true);
    expectItToKeepItsLog(domain, () -> disk.setReadsFail(false));
  }

  @Test
  void theLastHolderWaitsWhileAnySectorOfAnyFileFails() {
    for (String name : withOneHolder().disks.getFirst().disk().list()) {
      for (int position : name.equals("state") ? List.of(0) : List.of(0, 4000)) {
        SimulatedDomain domain = withOneHolder();
        SimulatedStorage intact = domain.disks.getFirst().copy();
        domain.disks.getFirst().disk().loseSector(name, position);
        expectItToKeepItsLog(domain, () -> domain.restart(0, intact));
      }
    }
  }

  @Test
  void theLastHolderWaitsWhileAllButTheHeadersFail() {
    SimulatedDomain domain = withOneHolder();
    SimulatedStorage intact = domain.disks.getFirst().copy();
    MemoryDisk disk = domain.disks.getFirst().disk();
    for (String name : disk.list()) {
      for (int at = Disk.SECTOR_BYTES; at < disk.open(name).size(); at += Disk.SECTOR_BYTES) {
        disk.loseSector(name, at);
      }
    }
    expectItToKeepItsLog(domain, () -> domain.restart(0, intact));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDeposedLeadersUnsavedEntriesDoNotPassForTheSavedOnes(boolean logFails) {
    SimulatedDomain domain = new SimulatedDomain(1, 3);
    domain.commitEverywhere(20);
    int deposed = domain.awaitLeader();
    int holder = (deposed + 1) % 3;
    int rolledBack = (deposed + 2) % 3;
    SimulatedStorage old = domain.disks.get(rolledBack).copy();
    domain.network.isolate(deposed);
    for (int i = 0; i < 400; i++) {
      domain.node(deposed).machine().propose(10);
    }
    domain.runFor(20_000);
    domain.commit(300, 1000);
    domain.runFor(1000);
    ALL.forEach(domain::kill);
    domain.network.heal();
    domain.restart(rolledBack, old);
    SimulatedStorage intact = domain.disks.get(holder).copy();
    if (logFails) {
      domain.disks.get(holder).disk().loseSector("state", 0);
      domain.taps.get(holder).loseTerm();
    } else {
      domain.disks.get(holder).store().setReadsFail(true);
    }

    expectItToKeepItsLog(
        domain,
        () -> {
          assertThat(domain.state(holder)).startsWith("waiting for a sibling's store");
          domain.restart(holder, intact);
        });
  }

  @Test
  void aLostTermIsRepairedWhileOneSiblingRebuildsAndTheOtherReboots() {
    SimulatedDomain domain = whole();
    domain.kill(2);
    domain.runFor(20_000);
    domain.commitEverywhere(3000);
    domain.disks.get(2).setLatency(Duration.ofMillis(400));
    domain.reboot(2);
    domain.await("a rebuild", () -> domain.state(2).startsWith("rebuilding from"));
    domain.runFor(6000);
    assertThat(domain.state(2)).startsWith("rebuilding from");
    int entries = domain.history.size();

    domain.disks.getFirst().disk().loseSector("state", 0);
    domain.taps.getFirst().loseTerm();
    domain.reboot(0);
    domain.reboot(1);
    domain.disks.get(2).setLatency(Duration.ofMillis(1));

    domain.commitEverywhere(1);
    assertThat(domain.history.size()).isEqualTo(entries + 1);
  }

  @Test
  void aLostPageIsRepairedEvenAfterAllThreeHaveRestarted() {
    for (String name : whole().disks.getFirst().disk().list()) {
      for (int page : List.of(0, 4096)) {
        SimulatedDomain domain = whole();
        lose(domain, name, page, page + 4096);
        ALL.forEach(domain::reboot);
        domain.commitEverywhere(1);
      }
    }
  }

  @Test
  void aLogThatIsLostAltogetherIsRepairedWhileBothSiblingsAreProven() {
    SimulatedDomain domain = whole();
    domain.disks.getFirst().disk().list().forEach(name -> lose(domain, name, 0, 1 << 20));
    domain.reboot(0);
    domain.commitEverywhere(1);
  }

  @Test
  void aLogThatIsLostAltogetherIsRepairedAfterAllThreeHaveRestarted() {
    SimulatedDomain domain = whole();
    domain.disks.getFirst().disk().list().forEach(name -> lose(domain, name, 0, 1 << 20));
    ALL.forEach(domain::reboot);
    domain.runFor(120_000);
    assertThat(domain.leader()).isPresent();
    domain.commitEverywhere(1);
    assertThat(domain.history.size()).isEqualTo(201);
  }

  @Test
  void soItIsAfterAPowerCutUnderLoad() {
    for (int seed = 1; seed <= 20; seed++) {
      SimulatedDomain domain = new SimulatedDomain(seed, 3);
      domain.commitEverywhere(20);
      domain.commit(10 * seed, 1000);
      domain.node(domain.awaitLeader()).machine().propose(10);
      ALL.forEach(domain::kill);
      domain.disks.forEach(SimulatedStorage::losePower);
      domain.taps.get(0).loseTerm();
      domain.disks.getFirst().disk().list().forEach(name -> lose(domain, name, 0, 1 << 20));
      ALL.forEach(domain::reboot);
      domain.commitEverywhere(1);
    }
  }

  @Test
  void theLastHolderWaitsWhileItsMarkCannotBeReadEither() {
    SimulatedDomain domain = withOneHolder();
    SimulatedStorage storage = domain.disks.getFirst();
    List<MemoryDisk> folders = List.of(storage.disk(), storage.beside());
    folders.forEach(folder -> folder.setReadsFail(true));
    expectItToKeepItsLog(domain, () -> folders.forEach(folder -> folder.setReadsFail(false)));
  }

  @Test
  void aMarkOnABadSectorIsWrittenElsewhereWhileItsNodeServesOn() {
    SimulatedDomain domain = new SimulatedDomain(1, 3);
    domain.commitEverywhere(20);
    MemoryDisk beside = domain.disks.getFirst().beside();
    beside.loseSector("committed", 0);
    domain.runFor(2000);
    domain.commitEverywhere(20);
    domain.runFor(10_000);
    domain.commitEverywhere(1);
    assertThat(domain.node(0).machine().openings).isEqualTo(1);
    assertThat(beside.hasLostSector()).isFalse();
    assertThat(CommitMark.read(beside).orElseThrow().index()).isGreaterThan(40);
  }

  @Test
  @ExpectedToFail(
      value = "1.2: no file that can be read shows the last entry, so this looks like one bad disk",
      withExceptions = AssertionError.class)
  void theLastHolderWaitsForAnEntryThatItCommittedAsThePowerWent() {
    SimulatedDomain domain = new SimulatedDomain(1, 3);
    domain.commitEverywhere(20);
    int holder = domain.awaitLeader();
    int rolledBack = (holder + 1) % 3;
    domain.runFor(2000);
    SimulatedStorage old = domain.disks.get(rolledBack).copy();
    domain.network.isolate((holder + 2) % 3);
    domain.commit(1, 100);
    ALL.forEach(domain::kill);
    domain.network.heal();
    domain.restart(rolledBack, old);
    domain.taps.get(holder).loseTerm();
    domain.disks.get(holder).disk().setReadsFail(true);

    ALL.forEach(domain::reboot);
    domain.scheduler.runUntil(
        () -> domain.disks.get(holder).disk().list().contains("lacking"), Duration.ofSeconds(30));
    assertThat(domain.disks.get(holder).disk().list()).doesNotContain("lacking");
  }

  private static SimulatedDomain whole() {
    SimulatedDomain domain = new SimulatedDomain(1, 3);
    domain.commitEverywhere(200);
    domain.taps.get(0).loseTerm();
    return domain;
  }

  private static void lose(SimulatedDomain domain, String name, int from, int to) {
    MemoryDisk disk = domain.disks.getFirst().disk();
    for (int at = from; at < Math.min(to, disk.open(name).size()); at += Disk.SECTOR_BYTES) {
      disk.loseSector(name, at);
    }
  }
}
