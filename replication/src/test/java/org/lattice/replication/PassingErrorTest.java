package org.lattice.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.platform.simulated.SimulatedStorage;

/** Nodes 0 and 1 hold entries that node 2 lacks, and their logs no longer reach its store. */
class PassingErrorTest {
  private final SimulatedDomain domain = new SimulatedDomain(1, 3);
  private SimulatedStorage old = domain.emptyDisk();
  private int committed;

  @BeforeEach
  void leaveOneNodeBehind() {
    domain.commit(20, 100);
    domain.converge();
    old = domain.disks.get(1).copy();
    domain.network.isolate(2);
    domain.runFor(20_000);
    domain.commit(300, 1000);
    domain.runFor(1000);
    committed = domain.history.size();
  }

  private void failStores(boolean fail, Integer... nodes) {
    List.of(nodes).forEach(node -> domain.disks.get(node).store().setReadsFail(fail));
  }

  private void restartAll() {
    domain.network.heal();
    List.of(0, 1, 2).forEach(domain::reboot);
  }

  private void expectNothingLost() {
    domain.commit(1, 100);
    domain.converge();
    assertThat(domain.history.size()).isEqualTo(committed + 1);
  }

  private void readStore(int node) {
    var store = domain.disks.get(node).store();
    domain.node(node).process().execute(() -> store.get(new byte[] {0, 's'}));
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 30_000})
  void bothStoresFailAtAStart(int millis) {
    failStores(true, 0, 1);
    restartAll();
    domain.runFor(millis);
    failStores(false, 0, 1);
    expectNothingLost();
  }

  @Test
  void bothStoresFailWhileTheNodesRun() {
    failStores(true, 0, 1);
    readStore(0);
    readStore(1);
    domain.runFor(10);
    failStores(false, 0, 1);
    domain.network.heal();
    expectNothingLost();
  }

  @Test
  void oneStoreIsDamagedAndTheOtherFailsOnce() {
    domain.kill(0);
    domain.disks.get(0).store().flush();
    domain.disks.get(0).store().damage(domain.scheduler.random());
    failStores(true, 1);
    restartAll();
    domain.runFor(50);
    failStores(false, 1);
    expectNothingLost();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void oneStoreFailsWhileTheOtherDiskIsEmptyOrOld(boolean empty) {
    failStores(true, 0);
    restartAll();
    domain.restart(1, empty ? domain.emptyDisk() : old);
    domain.runFor(5000);
    failStores(false, 0);
    expectNothingLost();
  }

  @Test
  void aNodeThatIsBehindDoesNotWaitForTheStoreOfALeaderThatNeedsItself() {
    int leader = domain.awaitLeader();
    int other = 1 - leader;
    domain.node(other).machine().settles = false;
    domain.commit(300, 1000);
    committed = domain.history.size();
    domain.network.heal();
    domain.await("it falls out", () -> domain.state(2).startsWith("waiting for a sibling's"));
    domain.disks.get(leader).store().damage(domain.scheduler.random());
    var store = domain.disks.get(leader).store();
    domain
        .node(leader)
        .process()
        .execute(() -> store.scan(new byte[0], new byte[] {2}, (_, _) -> true));
    domain.await("the leader fails", () -> domain.state(leader).contains("checksum mismatch"));

    domain.awaitLeader();
    domain.node(other).machine().settles = true;
    expectNothingLost();
  }

  @Test
  void aLogThatWasGivenUpIsNotFollowedByTheLastOne() {
    domain.disks.get(0).disk().loseSector("state", 0);
    domain.taps.get(0).loseTerm();
    restartAll();
    domain.await("a rebuild", () -> domain.state(0).startsWith("rebuilding from"));
    domain.await("its end", () -> !domain.state(0).startsWith("rebuilding from"));
    domain.disks.get(1).disk().setReadsFail(true);
    restartAll();
    domain.runFor(30_000);
    assertThat(domain.state(1)).doesNotStartWith("rebuilding from");
    domain.disks.get(1).disk().setReadsFail(false);
    expectNothingLost();
  }
}
