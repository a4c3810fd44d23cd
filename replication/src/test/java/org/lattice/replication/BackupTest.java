package org.lattice.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.lattice.platform.Disk;
import org.lattice.platform.Store;
import org.lattice.platform.simulated.SimulatedStorage;
import org.lattice.replication.log.StoreFormat;

class BackupTest {
  private static final byte[] EPOCH = {9};

  private final SimulatedDomain domain = new SimulatedDomain(1, 3);
  private byte[] file = new byte[0];
  private long backedUpIndex;

  @BeforeEach
  void backUpAndCarryOn() throws IOException {
    domain.commit(50, 100);
    domain.converge();
    backedUpIndex = domain.history.lastIndex();
    domain.node(0).machine().writeAll();
    try (Backup backup = domain.node(0).log().backup()) {
      domain.commit(50, 100);
      ByteArrayOutputStream out = new ByteArrayOutputStream();
      assertThat(backup.writeTo(out))
          .isEqualTo(new Backup.Summary(0, backedUpIndex, 50, out.size(), StoreFormat.NEWEST));
      file = out.toByteArray();
    }
    domain.nodes.forEach(node -> domain.kill(node.number()));
  }

  private void restore(byte[] bytes, SimulatedStorage disk, int epoch) throws IOException {
    Backup.restore(
        new ByteArrayInputStream(bytes),
        disk.mount(domain.scheduler.newProcess("restore")),
        store -> store.write(new Store.Batch().put(EPOCH, new byte[] {(byte) epoch})));
  }

  private void startRestored(int node, int epoch) throws IOException {
    SimulatedStorage disk = domain.emptyDisk();
    restore(file, disk, epoch);
    disk.losePower();
    domain.restart(node, disk);
  }

  private void expectRestoredDomain() {
    domain.commit(5, 100);
    domain.converge();
    assertThat(domain.history.size()).isEqualTo(55);
    assertThat(domain.history.lastIndex()).isGreaterThan(1L << 40);
    assertThat(domain.disks)
        .allSatisfy(disk -> assertThat(disk.store().get(EPOCH)).containsExactly(7));
  }

  @Test
  void allThreeNodesRestoreAlike() throws IOException {
    restoreAll();
  }

  private void restoreAll() throws IOException {
    domain.history.rollBackTo(backedUpIndex);
    for (int node = 0; node < 3; node++) {
      startRestored(node, 7);
    }
    expectRestoredDomain();
  }

  @Test
  void oneRestoredNodeFillsTwoEmptyOnes() throws IOException {
    domain.history.rollBackTo(backedUpIndex);
    startRestored(1, 7);
    domain.restart(0, domain.emptyDisk());
    domain.restart(2, domain.emptyDisk());
    expectRestoredDomain();
  }

  @Test
  void oneRestoredNodeDoesNotOverruleTwoThatHoldData() throws IOException {
    domain.reboot(0);
    domain.reboot(2);
    SimulatedStorage disk = domain.emptyDisk();
    restore(file, disk, 7);
    domain.startStranger(1, disk, domain.history.copyUpTo(backedUpIndex));
    domain.runFor(10_000);
    assertThat(domain.leader()).isEmpty();
    assertThat(domain.node(0).log().status().state()).contains("only node [1] was restored");

    domain.restart(1, domain.emptyDisk());
    domain.converge();
    assertThat(domain.history.size()).isEqualTo(100);
  }

  @Test
  void differentRestoresAreNotMixed() throws IOException {
    domain.history.rollBackTo(backedUpIndex);
    for (int node = 0; node < 3; node++) {
      startRestored(node, node == 2 ? 8 : 7);
    }
    domain.runFor(10_000);
    assertThat(domain.node(0).log().status().state()).contains("hold different restores");
    domain.restart(2, domain.emptyDisk());
    expectRestoredDomain();
  }

  @Test
  void aNodeThatForgotItsEraAndThenLeadsIsNotTakenForAnotherRestore() throws IOException {
    restoreAll();
    // With an entry that the others lack, only this node can win a unanimous election.
    int leader = domain.awaitLeader();
    domain.network.isolate(leader);
    domain.node(leader).machine().propose(100);
    domain.runFor(50);
    domain.nodes.forEach(node -> domain.kill(node.number()));
    domain.network.heal();
    Disk.File state = domain.disks.get(leader).disk().open("state");
    state.truncate(0);
    state.sync();

    restartAll();
    assertThat(domain.awaitLeader()).isEqualTo(leader);
    domain.converge();
    restartAll();

    domain.commit(1, 100);
    domain.converge();
  }

  private void restartAll() {
    for (int node = 0; node < 3; node++) {
      domain.reboot(node);
    }
  }

  @Test
  void everyDamagedOrShortenedFileIsRefusedAndLeavesNothing() {
    SimulatedStorage disk = domain.emptyDisk();
    for (int position = 0; position < file.length; position++) {
      byte[] damaged = file.clone();
      damaged[position] = (byte) (damaged[position] ^ 16);
      byte[] shortened = Arrays.copyOf(file, position);
      assertThatThrownBy(() -> restore(damaged, disk, 7)).isInstanceOf(IOException.class);
      assertThatThrownBy(() -> restore(shortened, disk, 7)).hasMessageContaining("cut short");
    }
    assertThat(disk.disk().list()).isEmpty();
  }

  @Test
  void aFolderInUseIsNotOverwritten() {
    assertThatThrownBy(() -> restore(file, domain.disks.getFirst(), 7))
        .hasMessage("the data folder is not empty");
    restartAll();
    domain.converge();
    assertThat(domain.node(0).machine().openings).isEqualTo(1);
  }
}
