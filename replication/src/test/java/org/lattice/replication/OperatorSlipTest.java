package org.lattice.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.lattice.platform.simulated.SimulatedStorage;
import org.lattice.replication.log.EraNames;
import org.lattice.replication.log.LogFiles;
import org.lattice.replication.log.NodeState;

/** Restores and overrides, in orders that the guide does not intend. */
class OperatorSlipTest {
  private static final List<Integer> ALL = List.of(0, 1, 2);

  private final SimulatedDomain domain = new SimulatedDomain(1, 3);
  private byte[] backup = new byte[0];
  private long backedUp;

  @BeforeEach
  void backUpAndCarryOn() {
    domain.commitEverywhere(20);
    backedUp = domain.history.lastIndex();
    backup = domain.backUp(0);
    domain.commitEverywhere(5);
  }

  /** Leaves the domain's history as it is. */
  private void restore(int node) {
    domain.kill(node);
    domain.taps.set(node, new Tap());
    domain.startStranger(node, domain.restoredDisk(backup), domain.history.copyUpTo(backedUp));
  }

  private void restoreAll() {
    ALL.forEach(domain::kill);
    domain.history.rollBackTo(backedUp);
    ALL.forEach(node -> domain.restart(node, domain.restoredDisk(backup)));
    domain.commitEverywhere(5);
  }

  private void proceedWithout(int lost, int commanded) {
    domain.runFor(3000);
    domain.node(commanded).log().proceedWithout(lost);
  }

  private void expectAllOf(int entries) {
    domain.commitEverywhere(1);
    assertThat(domain.history.size()).isEqualTo(entries + 1);
  }

  @Test
  void aLoneRestoredNodeRefusesTheOverride() {
    domain.kill(2);
    restore(0);
    assertThatThrownBy(() -> proceedWithout(2, 0)).hasMessageContaining("only node [0] was");
    assertThat(domain.state(0))
        .contains("hear from node 2", "only node [0] was restored; put the set-aside data back");
  }

  @Test
  void theIntactNodesOverrideWaitsUntilTheRestoredOneIsEmptied() {
    domain.kill(2);
    restore(0);
    proceedWithout(2, 1);
    domain.runFor(10_000);
    assertThat(domain.leader()).isEmpty();
    assertThat(domain.state(1)).contains("only node [0] was restored");

    domain.restart(0, domain.emptyDisk());
    expectAllOf(25);
  }

  @Test
  void anOverrideGivenBeforeTheIntactNodeStartsDoesNotEraseIt() {
    ALL.forEach(domain::kill);
    restore(0);
    proceedWithout(2, 0);
    domain.reboot(1);
    domain.runFor(10_000);
    assertThat(domain.leader()).isEmpty();
    assertThat(domain.state(0)).contains("only node [0] was restored");
  }

  @Test
  void aNodeWhoseReadFailsDoesNotTakeALoneRestore() {
    ALL.forEach(domain::kill);
    restore(0);
    domain.reboot(2);
    domain.disks.get(1).store().setReadsFail(true);
    domain.reboot(1);
    domain.runFor(5000);
    domain.disks.get(1).store().setReadsFail(false);
    domain.runFor(20_000);
    assertThat(domain.state(1)).contains("only node [0] was restored");
  }

  @Test
  void aRestoredStoreWithoutItsLogDoesNotOverruleTheOthers() {
    ALL.forEach(domain::kill);
    SimulatedStorage disk = domain.restoredDisk(backup);
    disk.disk().list().forEach(disk.disk()::delete);
    domain.taps.set(0, new Tap());
    domain.startStranger(0, disk, domain.history.copyUpTo(backedUp));
    domain.reboot(1);
    domain.reboot(2);
    domain.runFor(10_000);
    assertThat(ALL).allMatch(node -> domain.state(node).contains("only node [0] was restored"));

    domain.restart(0, domain.emptyDisk());
    expectAllOf(25);
    assertThat(domain.node(1).log().status().era()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFolderFromAnEarlierSetupTakesNoPartAndIsKept(boolean hasOrigin) {
    SimulatedDomain trial = new SimulatedDomain(2, 3);
    trial.commitEverywhere(100);
    SimulatedStorage folder = trial.disks.getFirst().copy(domain.scheduler);
    if (!hasOrigin) {
      forgetOrigin(folder);
    }
    domain.kill(0);
    domain.taps.set(0, new Tap());
    domain.startStranger(0, folder, trial.history);

    awaitSetAside(0, trial.history);
    domain.taps.get(0).loseTerm();
    domain.restart(0);
    expectAllOf(25);
  }

  private void awaitSetAside(int node, History itsOwn) {
    domain.await("it is set aside", () -> !domain.disks.get(node).leftBehind().isEmpty());
    assertThat(domain.node(node).machine().isServing()).isFalse();
    try (LogFiles kept = new LogFiles(domain.disks.get(node).leftBehind().getFirst().disk())) {
      kept.scan();
      assertThat(kept.newest().last()).isGreaterThanOrEqualTo(itsOwn.lastIndex());
    }
  }

  @Test
  void anUpgradeBesideAFolderFromAnEarlierSetupWaits() {
    SimulatedDomain trial = new SimulatedDomain(2, 3);
    trial.commitEverywhere(30);
    ALL.forEach(domain::kill);
    domain.disks.set(0, trial.disks.getFirst().copy(domain.scheduler));
    domain.disks.forEach(OperatorSlipTest::forgetOrigin);
    domain.taps.set(0, new Tap());
    domain.startStranger(0, domain.disks.get(0), trial.history);
    domain.reboot(1);
    domain.reboot(2);
    domain.runFor(10_000);
    assertThat(ALL).allMatch(n -> domain.state(n).contains("nodes [0] and [1, 2] hold different"));

    domain.restart(0, domain.emptyDisk());
    expectAllOf(25);
  }

  /** Makes it as 0.1.0 and 0.2.0 leave it. */
  private static void forgetOrigin(SimulatedStorage folder) {
    try (NodeState state = new NodeState(folder.disk())) {
      state.setEra(0, 0);
      state.save();
    }
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "false, 1", "true, 0", "true, 1"})
  void aNodeLeftOutOfASecondRestoreIsToldApartAfterOverridesOnBothSides(
      boolean keepsRunning, int edits) {
    restoreAll();
    domain.kill(0);
    domain.reboot(1);
    proceedWithout(0, 1);
    domain.commitEverywhere(30);

    domain.kill(1);
    domain.network.isolate(2);
    History wanted = domain.history.copyUpTo(backedUp);
    for (int node = 0; node < 2; node++) {
      domain.taps.set(node, new Tap());
      domain.startStranger(node, domain.restoredDisk(backup), wanted);
    }
    proceedWithout(2, 0);
    int leader = domain.awaitLeader();
    if (edits > 0) {
      domain.node(leader).machine().propose(7);
    }
    domain.runFor(1000);
    domain.network.heal();
    if (!keepsRunning) {
      domain.reboot(2);
    }
    if (edits > 0) {
      awaitSetAside(2, domain.history);
    } else {
      domain.runFor(10_000);
      assertThat(domain.state(2)).contains("only nodes [0, 1] were");
    }
    assertThat(domain.node(0).machine().isServing()).isTrue();

    domain.kill(2);
    domain.taps.set(2, new Tap());
    domain.startStranger(2, domain.emptyDisk(), wanted);
    domain.await("it serves", () -> domain.node(2).machine().isServing());
    assertThat(wanted.size()).isEqualTo(20 + edits);
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "false, 2", "true, 1", "true, 2"})
  void aNodeWhoseOverridesTheOthersForgotGivesWayToTheirs(boolean keepsRunning, int forgotten) {
    History wanted = overrideOnDisksFromBefore(forgotten);

    domain.taps.get(2).loseTerm();
    domain.network.heal();
    if (!keepsRunning) {
      domain.reboot(2);
    }
    domain.await("a rebuild", () -> domain.state(2).startsWith("rebuilding from"));

    domain.kill(2);
    domain.startStranger(2, domain.disks.get(2), wanted);
    domain.await("it serves", () -> domain.node(2).machine().isServing());
    assertThat(wanted.size()).isEqualTo(26);
    assertThat(ALL).allMatch(node -> domain.node(node).log().status().era() == 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void twoOverridesOfOneEraWaitIfNeitherHasALeader(int forgotten) {
    History wanted = overrideOnDisksFromBefore(forgotten);

    ALL.forEach(domain::kill);
    domain.network.heal();
    domain.reboot(2);
    List.of(0, 1)
        .forEach(node -> domain.startStranger(node, domain.disks.get(node).copy(), wanted));
    domain.runFor(10_000);

    assertThat(ALL).allMatch(n -> domain.state(n).contains("nodes [0, 1] and [2] hold different"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aNodeOfAForgottenOverrideStaysOutWhileTheNextIsUnderWay(int forgotten) {
    forgetOverridesOnAllButNode2(forgotten);

    assertItStaysOutOfTheNextOverride();
  }

  private void assertItStaysOutOfTheNextOverride() {
    proceedWithout(2, 0);
    domain.await("it is taken", () -> domain.node(0).log().status().era() == 1);
    domain.network.cut(0, 1);
    domain.network.cut(1, 0);

    domain.reboot(2);
    domain.runFor(5000);

    assertThat(domain.state(2)).contains("hold different");
  }

  @Test
  @ExpectedToFail(value = "0.3.0 gave an era no name", withExceptions = AssertionError.class)
  void soDoesOneWhoseOverrideAnEarlierReleaseBegan() {
    forgetOverridesOnAllButNode2(1);
    try (NodeState state = new NodeState(domain.disks.get(2).disk())) {
      state.setNames(EraNames.NONE);
      state.save();
    }

    assertItStaysOutOfTheNextOverride();
  }

  @Test
  void aNodeOfAForgottenOverrideThatReturnsJustBeforeTheNextIsRebuilt() {
    forgetOverridesOnAllButNode2(1);
    domain.runFor(3000);
    domain.reboot(2);
    domain.await("it has heard both", () -> domain.state(2).startsWith("no leader"));
    domain.network.isolate(2);

    domain.node(0).log().proceedWithout(2);
    var _ = domain.awaitLeader();
    domain.network.heal();

    domain.await("a rebuild", () -> domain.state(2).startsWith("rebuilding from"));
    assertThat(domain.node(0).log().status().era()).isEqualTo(2);
  }

  @Test
  void aForgottenHistoryThatSkippedTheNewOverridesEraDoesNotWin() {
    List<SimulatedStorage> old = domain.disks.stream().map(disk -> disk.copy()).toList();
    History wanted = domain.history.copyUpTo(Long.MAX_VALUE);
    skipEra1(old.get(1).copy());
    ALL.forEach(domain::kill);
    for (int node = 0; node < 2; node++) {
      domain.taps.set(node, new Tap());
      domain.startStranger(node, old.get(node), wanted);
    }
    proceedWithout(2, 0);
    domain.node(domain.awaitLeader()).machine().propose(7);
    domain.runFor(1000);

    domain.taps.get(2).loseTerm();
    domain.reboot(2);
    domain.await(
        "a rebuild",
        () -> ALL.stream().anyMatch(node -> domain.state(node).startsWith("rebuilding from")));
    assertThat(domain.state(2)).startsWith("rebuilding from");
    domain.kill(2);
    domain.startStranger(2, domain.disks.get(2), wanted);

    domain.await("it serves", () -> domain.node(2).machine().isServing());
    assertThat(wanted.size()).isEqualTo(26);
    assertThat(ALL).allMatch(node -> domain.node(node).machine().applied() >= wanted.lastIndex());
  }

  /** Node 2 hears only the term of an override that comes to nothing, and goes on with node 1. */
  private void skipEra1(SimulatedStorage oldDiskOfNode1) {
    domain.kill(2);
    domain.reboot(1);
    proceedWithout(2, 0);
    domain.await("it is taken", () -> domain.node(0).log().status().era() == 1);
    domain.kill(1);
    domain.reboot(2);
    domain.runFor(1000);
    domain.kill(0);
    domain.restart(1, oldDiskOfNode1);
    proceedWithout(0, 2);
    domain.commitEverywhere(30);
    assertThat(domain.node(2).log().status().era()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100})
  void aNodeStaysOutIfTwoOldDisksHaveGoneOnWithAnEmptyStandIn(int entriesSince) {
    List<SimulatedStorage> old = domain.disks.stream().map(disk -> disk.copy()).toList();
    History other = domain.history.copyUpTo(Long.MAX_VALUE);
    for (int term = 0; term < 3; term++) {
      domain.node(domain.awaitLeader()).log().stepDown();
      domain.commitEverywhere(20);
    }
    ALL.forEach(domain::kill);
    SimulatedStorage intact = domain.disks.get(2).copy();
    for (int node : ALL) {
      domain.taps.set(node, new Tap());
      domain.startStranger(node, node == 2 ? domain.emptyDisk() : old.get(node), other);
    }
    domain.runFor(3000);
    domain.kill(2);
    for (int n = 0; n < entriesSince; n++) {
      domain.node(domain.awaitLeader()).machine().propose(7);
      domain.runFor(10);
    }

    domain.restart(2, intact);
    domain.runFor(20_000);

    assertThat(ALL).anyMatch(node -> domain.state(node).contains("Keep every data folder"));
    assertThat(domain.node(2).machine().isServing()).isFalse();
    assertThat(domain.node(2).log().figures().lastIndex())
        .isGreaterThanOrEqualTo(domain.history.lastIndex());
    assertThat(domain.node(0).machine().applied()).isEqualTo(other.lastIndex());
  }

  @Test
  void theLostNodeRepairsAnOverrideWhoseOnlyStoreTurnsOutToBeDamaged() {
    domain.commit(200, 5000); // So that the log alone cannot fill an empty node.
    domain.commitEverywhere(5);
    ALL.forEach(domain::kill);
    domain.reboot(0);
    domain.restart(1, domain.emptyDisk());
    proceedWithout(2, 0);
    domain.disks.get(0).store().damage(new SplittableRandom(1));
    domain.runFor(30_000);
    assertThat(domain.state(0)).startsWith("waiting for a sibling's store");

    domain.reboot(2);

    expectAllOf(230);
  }

  private void overrideWithoutNode0(int times) {
    for (int n = 0; n < times; n++) {
      domain.kill(0);
      domain.reboot(1);
      proceedWithout(0, 1);
      domain.commitEverywhere(30);
    }
  }

  /** That one is left dead. */
  private void forgetOverridesOnAllButNode2(int overrides) {
    List<SimulatedStorage> old = domain.disks.stream().map(disk -> disk.copy()).toList();
    History wanted = domain.history.copyUpTo(Long.MAX_VALUE);
    overrideWithoutNode0(overrides);
    ALL.forEach(domain::kill);
    for (int node = 0; node < 2; node++) {
      domain.taps.set(node, new Tap());
      domain.startStranger(node, old.get(node), wanted);
    }
  }

  /** Node 2 is left running, and cut off. */
  private History overrideOnDisksFromBefore(int overrides) {
    List<SimulatedStorage> old = domain.disks.stream().map(disk -> disk.copy()).toList();
    History wanted = domain.history.copyUpTo(Long.MAX_VALUE);
    overrideWithoutNode0(overrides);
    domain.kill(1);
    domain.network.isolate(2);
    for (int node = 0; node < 2; node++) {
      domain.taps.set(node, new Tap());
      domain.startStranger(node, old.get(node), wanted);
    }
    proceedWithout(2, 0);
    domain.node(domain.awaitLeader()).machine().propose(7);
    domain.runFor(1000);
    assertThat(domain.node(0).log().eraId())
        .isEqualTo(domain.node(1).log().eraId())
        .isNotEqualTo(domain.node(2).log().eraId());
    return wanted;
  }

  @Test
  void twoRestoredNodesGoOnWithoutTheThird() {
    ALL.forEach(domain::kill);
    History abandoned = domain.history.copyUpTo(Long.MAX_VALUE);
    domain.history.rollBackTo(backedUp);
    domain.restart(0, domain.restoredDisk(backup));
    domain.restart(1, domain.restoredDisk(backup));
    proceedWithout(2, 0);
    expectAllOf(20);

    domain.startStranger(2, domain.disks.get(2), abandoned);
    domain.await("a rebuild", () -> domain.state(2).startsWith("rebuilding from"));
  }

  @Test
  void aRestoreThatLeavesANodeOutDoesNotEraseIt() {
    ALL.forEach(domain::kill);
    restore(0);
    restore(1);
    domain.reboot(2);
    domain.runFor(10_000);

    assertThat(domain.leader()).isEmpty();
    assertThat(ALL)
        .allMatch(node -> domain.state(node).contains("restored; put the set-aside data back"));
  }

  @Test
  void aSecondRestoreThatLeavesANodeOutIsNotUndone() {
    restoreAll();
    ALL.forEach(domain::kill);
    restore(0);
    restore(1);
    domain.reboot(2);
    domain.runFor(10_000);
    assertThat(domain.leader()).isEmpty();
    assertThat(ALL).allMatch(node -> domain.state(node).contains("only nodes [0, 1] were"));

    restore(2);
    domain.await(
        "all serve", () -> ALL.stream().allMatch(n -> domain.node(n).machine().isServing()));
  }

  @Test
  void aNodeLeftOutOfARestoreIsNotNamedAsTheRestoredOne() {
    for (int overrides = 0; overrides < 2; overrides++) {
      domain.kill(0);
      domain.reboot(1);
      proceedWithout(0, 1);
      domain.commitEverywhere(1);
    }
    ALL.forEach(domain::kill);
    restore(0);
    restore(1);
    domain.reboot(2);
    domain.runFor(10_000);
    assertThat(ALL).allMatch(node -> domain.state(node).contains("only nodes [0, 1] were"));
  }

  @Test
  void anOverrideThatNeverTookEffectIsForgotten() {
    ALL.forEach(domain::kill);
    domain.reboot(0);
    proceedWithout(2, 0);
    domain.runFor(1000);
    ALL.forEach(domain::reboot);
    expectAllOf(25);
    assertThat(domain.node(0).log().status().era()).isZero();
  }

  @Test
  void anOverrideThatIsInterruptedAtAnyStepLosesNothing() {
    for (int steps = 0; steps < 150; steps += 3) {
      int entries = domain.history.size();
      ALL.forEach(domain::kill);
      domain.reboot(0);
      domain.reboot(1);
      proceedWithout(2, steps % 2);
      long end = domain.scheduler.eventsRun() + steps;
      domain.await("the interruption", () -> domain.scheduler.eventsRun() >= end);
      ALL.forEach(domain::reboot);
      expectAllOf(entries);
    }
  }

  @Test
  void anEmptyNodesOverrideBeginsAnEraAboveItsSiblings() {
    restoreAll();
    long common = domain.history.lastIndex();
    domain.kill(1);
    domain.commitEverywhere(30);
    ALL.forEach(domain::kill);
    History abandoned = domain.history.copyUpTo(Long.MAX_VALUE);
    domain.history.rollBackTo(common);
    domain.restart(0, domain.emptyDisk());
    proceedWithout(2, 0);
    domain.reboot(1);
    domain.commitEverywhere(40);
    assertThat(domain.node(1).log().status().era()).isEqualTo(2);

    domain.startStranger(2, domain.disks.get(2), abandoned);
    domain.await("a rebuild", () -> domain.state(2).startsWith("rebuilding from"));
  }
}
