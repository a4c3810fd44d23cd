package org.lattice.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.VerifyException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.lattice.platform.simulated.SimulatedStorage;

/** A process restarts on a machine that stays up. */
class ResumeTest {
  private static final List<Integer> ALL = List.of(0, 1, 2);

  private final SimulatedDomain domain = new SimulatedDomain(1, 3);
  private final int leader;
  private final int follower;
  private final int other;

  ResumeTest() {
    domain.commitEverywhere(25);
    leader = domain.awaitLeader();
    follower = (leader + 1) % 3;
    other = (leader + 2) % 3;
  }

  private boolean servesWithin(int node, int seconds) {
    return domain.scheduler.runUntil(
        () -> domain.node(node).machine().isServing(), Duration.ofSeconds(seconds));
  }

  private void expectItToWaitFor(int node, int sibling) {
    assertThat(servesWithin(node, 10)).isFalse();
    assertThat(domain.state(node)).isEqualTo("waiting to hear from node " + sibling);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 500, 10_000})
  void eitherSurvivorServesAgainBesideADeadNode(int downMillis) {
    domain.losePower(other);
    for (int node : List.of(follower, leader, leader, follower)) {
      domain.commit(5, 100);
      domain.kill(node);
      domain.runFor(downMillis);
      domain.restart(node);
      assertThat(servesWithin(node, 2)).isTrue();
    }
    domain.commitEverywhere(1);
    assertThat(domain.history.size()).isEqualTo(46);
  }

  @Test
  void bothSurvivorsMayRestartAtOnce() {
    ALL.forEach(domain::kill);
    domain.restart(follower);
    domain.restart(other);
    assertThat(servesWithin(follower, 2)).isTrue();
    domain.commitEverywhere(1);
  }

  private void beginALongRebuild() {
    domain.commitEverywhere(3000);
    SimulatedStorage slow = domain.emptyDisk();
    slow.setLatency(Duration.ofMillis(400));
    domain.restart(other, slow);
    domain.await("a rebuild", () -> domain.state(other).startsWith("rebuilding from"));
  }

  private void expectTwoToServeBeforeTheRebuildEnds() {
    assertThat(servesWithin(follower, 2)).isTrue();
    domain.commit(1, 100);
    assertThat(domain.state(other)).startsWith("rebuilding from");
    domain.disks.get(other).setLatency(Duration.ofMillis(1));
    domain.commitEverywhere(1);
    assertThat(domain.history.size()).isEqualTo(3027);
  }

  @Test
  void itServesAgainBesideANodeThatRebuilds() {
    beginALongRebuild();
    domain.kill(follower);
    domain.runFor(3000);
    domain.restart(follower);
    expectTwoToServeBeforeTheRebuildEnds();
  }

  @Test
  void afterARebootAnOperatorMayExcuseANodeThatRebuilds() {
    beginALongRebuild();
    domain.losePower(follower);
    domain.runFor(3000);
    domain.restart(follower);
    assertThat(servesWithin(follower, 3)).isFalse();
    domain.node(follower).log().proceedWithout(other);
    expectTwoToServeBeforeTheRebuildEnds();
  }

  @Test
  void aRebootedNodeWaits() {
    domain.kill(other);
    domain.reboot(follower);
    expectItToWaitFor(follower, other);
  }

  @Test
  void aDiskThatLacksOneEntryWaits() {
    domain.kill(other);
    SimulatedStorage old = domain.disks.get(follower).copy();
    domain.commit(1, 100);
    domain.swapDisk(follower, old);
    expectItToWaitFor(follower, other);
  }

  private void expectItToBeSilentAfter(int node, Runnable restart) {
    domain.network.isolate(node);
    restart.run();
    domain.runFor(1000);
    assertThat(domain.state(node)).startsWith("waiting to hear from node");
  }

  private void awaitALaterTermAt(int node) {
    long term = domain.node(node).log().status().term();
    domain.await("a later term", () -> domain.node(node).log().status().term() > term);
  }

  @Test
  void aDiskThatLacksOnlyAVoteWaits() {
    domain.kill(other);
    SimulatedStorage old = domain.disks.get(follower).copy();
    domain.node(leader).log().stepDown();
    awaitALaterTermAt(follower);
    expectItToBeSilentAfter(follower, () -> domain.swapDisk(follower, old));
  }

  @Test
  void aDiskThatHoldsAReplacedEntryWaits() {
    domain.network.isolate(leader);
    assertThat(domain.node(leader).machine().propose(100)).isTrue();
    domain.runFor(5000);
    domain.network.heal();
    awaitALaterTermAt(leader);
    SimulatedStorage old = domain.disks.get(leader).copy();
    domain.runFor(1000);
    expectItToBeSilentAfter(leader, () -> domain.swapDisk(leader, old));
  }

  @Test
  void aNodeWhoseStorageFailedWaits() {
    domain.disks.get(follower).setFull(true);
    domain.commit(20, 2000);
    domain.await("the failure", () -> domain.state(follower).startsWith("storage failed"));
    domain.disks.get(follower).setFull(false);
    expectItToBeSilentAfter(follower, () -> domain.restart(follower));
  }

  @Test
  void aNodeThatStoppedInAnOverrideWaits() {
    domain.kill(other);
    domain.reboot(follower);
    domain.runFor(3000);
    domain.node(leader).log().proceedWithout(other);
    awaitALaterTermAt(leader);
    expectItToBeSilentAfter(leader, () -> domain.restart(leader));
  }

  @Test
  void anEmptiedDiskWaits() {
    domain.kill(other);
    domain.swapDisk(follower, domain.emptyDisk());
    expectItToWaitFor(follower, other);
  }

  @Test
  void aVoucherThatFailedOnceIsGone() {
    SimulatedStorage intact = domain.disks.get(follower);
    domain.network.isolate(follower);
    domain.swapDisk(follower, domain.emptyDisk());
    domain.runFor(1000);
    domain.swapDisk(follower, intact);
    domain.kill(other);
    domain.network.heal();
    expectItToWaitFor(follower, other);
  }

  @Test
  void anotherNodesVoucherDoesNotCount() {
    domain.kill(other);
    domain.kill(follower);
    SimulatedStorage others = domain.snapshot(other);
    expectItToBeSilentAfter(follower, () -> domain.restart(follower, others));
  }

  /** As an earlier release does, or one that could not reach the memory. */
  @Test
  void aVoucherFromBeforeAnotherProcessRanDisturbsNoSibling() {
    domain.kill(follower);
    SimulatedStorage stale = domain.snapshot(follower);
    for (int node : List.of(follower, other, leader)) {
      domain.reboot(node);
      domain.commitEverywhere(1);
    }
    domain.kill(follower);
    domain.disks.get(follower).withMemoryOf(stale);
    domain.restart(follower);

    assertThat(servesWithin(follower, 2)).isTrue();
    domain.commitEverywhere(1);
    assertThat(domain.node(leader).machine().openings).isOne();
    assertThat(domain.node(other).machine().openings).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMachineThatIsPutBackWithItsMemoryDoesNotVote(boolean siblingHasRestarted) {
    domain.kill(follower);
    SimulatedStorage snapshot = domain.snapshot(follower);
    domain.restart(follower);
    domain.commitEverywhere(1);
    domain.network.isolate(other);
    domain.commit(5, 100);
    domain.losePower(follower);
    if (siblingHasRestarted) {
      domain.restart(other);
    }

    domain.kill(leader);
    domain.network.heal();
    domain.restart(follower, snapshot);
    expectItToWaitFor(follower, leader);

    domain.restart(leader);
    domain.commitEverywhere(1);
    assertThat(domain.history.size()).isEqualTo(32);
  }

  @Test
  @ExpectedToFail(
      value = "both nodes are exactly as if the later process had never run",
      withExceptions = VerifyException.class)
  void norDoesItBesideASiblingThatNeverHeardItsLaterProcess() {
    domain.kill(follower);
    SimulatedStorage snapshot = domain.snapshot(follower);
    domain.network.isolate(other);
    domain.restart(follower);
    domain.commit(5, 100);
    domain.losePower(follower);

    domain.kill(leader);
    domain.network.heal();
    domain.restart(follower, snapshot);

    assertThat(domain.scheduler.runUntil(() -> domain.leader().isPresent(), Duration.ofSeconds(20)))
        .isFalse();
  }

  @Test
  void twoIntactNodesGoOnBesideALoneRestore() {
    History backedUp = domain.history.copyUpTo(domain.history.lastIndex());
    SimulatedStorage restored = domain.restoredDisk(domain.backUp(leader));
    domain.commitEverywhere(5);
    ALL.forEach(domain::kill);
    domain.taps.set(leader, new Tap());
    domain.startStranger(leader, restored.withMemoryOf(domain.disks.get(leader)), backedUp);
    domain.restart(follower);
    domain.restart(other);

    domain.commit(1, 100);
    domain.runFor(5000);
    assertThat(domain.history.size()).isEqualTo(31);
    assertThat(domain.state(leader)).contains("only node [" + leader + "] was restored");
  }

  @Test
  void aNodeThatARestoreLeftOutKeepsItsData() {
    byte[] backup = domain.backUp(0);
    long backedUp = domain.history.lastIndex();
    domain.commitEverywhere(5);
    ALL.forEach(domain::kill);
    for (int node = 0; node < 2; node++) {
      domain.taps.set(node, new Tap());
      domain.startStranger(node, domain.restoredDisk(backup), domain.history.copyUpTo(backedUp));
    }
    domain.restart(2);
    domain.runFor(10_000);

    assertThat(domain.leader()).isEmpty();
    assertThat(ALL).allMatch(node -> domain.state(node).contains("only nodes [0, 1] were"));
  }
}
