package org.lattice.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.lattice.platform.simulated.SimulatedStorage;
import org.lattice.replication.log.NodeState;

/** Faults that the log does not yet outlast. Set-up that goes wrong fails its test. */
class OpenFaultsTest {
  private static final List<Integer> ALL = List.of(0, 1, 2);

  private final SimulatedDomain domain = new SimulatedDomain(1, 3);

  @BeforeEach
  void begin() {
    commit(20);
  }

  private void commit(int entries) {
    domain.commit(entries, 100);
    domain.converge();
    domain.runFor(500);
  }

  private void proceedWithout(int lost, int commanded) {
    domain.runFor(3000);
    domain.node(commanded).log().proceedWithout(lost);
  }

  @Test
  @ExpectedToFail(
      value = "the last holder of saved entries gives up its log for a stale sibling's store",
      withExceptions = AssertionError.class)
  void anUnreadableLogBesideAStaleNodeAndAnOldDiskLosesNothing() {
    SimulatedStorage old = domain.disks.get(1).copy();
    domain.network.isolate(2);
    domain.runFor(20_000);
    domain.commit(300, 1000);
    domain.runFor(1000);

    domain.network.heal();
    domain.disks.get(0).disk().setReadsFail(true);
    domain.taps.get(0).loseTerm();
    ALL.forEach(domain::kill);
    // Each has its own copy of the history, so that a term used twice is not what is reported.
    long saved = domain.history.lastIndex();
    domain.taps.set(1, new Tap());
    domain.startStranger(0, domain.disks.get(0), domain.history.copyUpTo(saved));
    domain.startStranger(1, old, domain.history.copyUpTo(saved));
    domain.startStranger(2, domain.disks.get(2), domain.history.copyUpTo(saved));

    assertThatCode(
            () -> {
              domain.runFor(30_000);
              domain.disks.get(0).disk().setReadsFail(false);
              domain.converge();
            })
        .as("every node serves with all that was saved")
        .doesNotThrowAnyException();
  }

  @Test
  @ExpectedToFail(
      value = "a sibling that has restarted takes the replaced machine for a new life",
      withExceptions = AssertionError.class)
  void aReplacedMachineThatWakesAfterASiblingsRestartElectsNobody() {
    int leader = domain.awaitLeader();
    int replaced = (leader + 1) % 3;
    int other = (leader + 2) % 3;
    SimulatedDomain.Node old = domain.node(replaced);
    old.process().pause();
    Runnable reconnect = domain.network.unplug(replaced, 0);
    domain.bootBeside(replaced, domain.emptyDisk());
    commit(1);
    domain.restart(other);
    commit(1);
    domain.network.isolate(other);
    domain.commit(5, 100);

    domain.losePower(replaced);
    domain.node(leader).process().pause();
    domain.network.heal();
    domain.network.isolate(leader);
    reconnect.run();
    domain.nodes.set(replaced, old);
    old.process().resume();
    domain.runFor(10_000);

    assertThat(domain.leader()).as("a leader that lacks five saved entries").isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "two histories of one backup have the same origin and era, and pass for one",
      withExceptions = AssertionError.class)
  void aNodeLeftOutOfASecondRestoreIsToldApartAfterOverridesOnBothSides() {
    long backedUp = domain.history.lastIndex();
    byte[] backup = domain.backUp(0);
    ALL.forEach(domain::kill);
    ALL.forEach(node -> domain.restart(node, domain.restoredDisk(backup)));
    commit(5);
    domain.kill(0);
    domain.restart(1);
    proceedWithout(0, 1);
    commit(30);

    ALL.forEach(domain::kill);
    History abandoned = domain.history.copyUpTo(Long.MAX_VALUE);
    History wanted = domain.history.copyUpTo(backedUp);
    for (int node = 0; node < 2; node++) {
      domain.taps.set(node, new Tap());
      domain.startStranger(node, domain.restoredDisk(backup), wanted);
    }
    proceedWithout(2, 0);
    domain.await("the restored nodes serve", () -> domain.node(0).machine().isServing());
    domain.startStranger(2, domain.disks.get(2), abandoned);

    expectSetApart(2);
  }

  @Test
  @ExpectedToFail(
      value = "a folder of 0.1.0 or 0.2.0 has no origin, and passes for any setup's",
      withExceptions = AssertionError.class)
  void anEarlierReleasesFolderFromAnEarlierSetupIsToldApart() {
    SimulatedDomain trial = new SimulatedDomain(2, 3);
    trial.commit(100, 100);
    trial.converge();
    trial.runFor(500);
    SimulatedStorage folder = trial.disks.getFirst().copy(domain.scheduler);
    try (NodeState state = new NodeState(folder.disk())) {
      state.setEra(0, 0);
      state.save();
    }
    domain.kill(0);
    domain.taps.set(0, new Tap());
    domain.startStranger(0, folder, trial.history);

    expectSetApart(0);
  }

  /** The node must rebuild or name a conflict, before it serves a mixture of two histories. */
  private void expectSetApart(int node) {
    assertThatCode(() -> domain.await("it is set apart", () -> isApart(node)))
        .doesNotThrowAnyException();
  }

  private boolean isApart(int node) {
    String state = domain.state(node);
    return state.startsWith("waiting: ")
        || state.startsWith("waiting for a sibling's store")
        || state.startsWith("rebuilding from");
  }
}
