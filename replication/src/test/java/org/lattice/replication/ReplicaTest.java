package org.lattice.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.entry;

import com.google.common.base.VerifyException;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.platform.Disk;
import org.lattice.platform.simulated.SimulatedStorage;

/** Stories of three nodes. Every time here is simulated, and so exact. */
class ReplicaTest {
  private final SimulatedDomain domain = new SimulatedDomain(1, 3);
  private int leader;
  private int follower;
  private int other;

  @BeforeEach
  void startDomain() {
    domain.commit(10, 100);
    domain.converge();
    leader = domain.awaitLeader();
    follower = (leader + 1) % 3;
    other = (leader + 2) % 3;
  }

  private long applied(int node) {
    return domain.node(node).machine().applied();
  }

  private ReplicatedLog.Status status(int node) {
    return domain.node(node).log().status();
  }

  private void expectNewLeaderWithin(long millis) {
    domain.scheduler.runUntil(
        () -> {
          assertThat(status(follower).serving() && status(other).serving()).isTrue();
          return status(follower).leading() || status(other).leading();
        },
        Duration.ofMillis(millis));
    assertThat(status(follower).leading() || status(other).leading()).isTrue();
  }

  @Test
  void aKilledLeaderIsReplacedAtOnce() {
    domain.kill(leader);
    expectNewLeaderWithin(50);
  }

  @Test
  void aPausedLeaderIsReplacedWithinASecond() {
    domain.node(leader).process().pause();
    expectNewLeaderWithin(1000);
    domain.commit(3, 100);
    domain.node(leader).process().resume();
    domain.converge();
    assertThat(status(leader).leading()).isFalse();
  }

  @Test
  void aCutLeaderIsReplacedAndStopsServing() {
    domain.network.isolate(leader);
    expectNewLeaderWithin(1000);
    domain.runFor(1000);
    assertThat(status(leader).serving()).isFalse();
    assertThat(status(leader).leading()).isFalse();
  }

  @Test
  void aLeaderThatCannotHearResigns() {
    domain.network.cut(follower, leader);
    domain.network.cut(other, leader);
    expectNewLeaderWithin(1900);
  }

  @Test
  void steppingDownHandsOver() {
    domain.node(leader).log().stepDown();
    assertThat(domain.node(leader).machine().propose(10)).isFalse();
    expectNewLeaderWithin(50);
  }

  @Test
  void theBetterLogWinsThoughItsTermIsFarBehind() {
    domain.network.isolate(leader);
    domain.node(leader).machine().propose(100);
    for (int election = 0; election < 2; election++) {
      long term = status(other).term();
      domain.await("a vote", () -> status(other).term() > term);
      domain.network.cut(follower, other);
      domain.await("a victory", () -> status(follower).leader() == follower);
      domain.await("a resignation", () -> status(follower).leader() != follower);
      domain.network.heal();
      domain.network.isolate(leader);
    }
    domain.losePower(follower);
    domain.network.heal();
    assertThat(domain.awaitLeader()).isEqualTo(leader);
  }

  @Test
  void aRepeatedPreVoteIsNotAVote() {
    long term = status(follower).term();
    domain.kill(leader);
    domain.await("a candidate", () -> status(follower).term() > term);
    domain.network.isolate(follower);
    domain.taps.get(follower).repeatLastMessage();
    domain.runFor(50);
    assertThat(status(follower).leader()).isEqualTo(ReplicatedLog.NO_LEADER);
  }

  @Test
  void aDeposedLeaderPassesNoBarrier() {
    domain.network.isolate(leader);
    domain.fakeDeath(leader);
    domain.await("a successor", () -> status(follower).leading());
    domain.commit(1, 100);
    domain.network.heal();
    domain.network.cut(follower, leader);
    CheckedMachine deposed = domain.node(leader).machine();
    deposed.barrier();
    domain.runFor(3000);
    assertThat(deposed.barriersRun).isZero();
    domain.network.heal();
    domain.await("the barrier", () -> deposed.barriersRun == 1);
  }

  @Test
  void aFollowersTroublesDeposeNobody() {
    long term = status(leader).term();
    domain.node(follower).process().pause();
    domain.runFor(5000);
    domain.node(follower).process().resume();
    domain.runFor(1000);
    domain.network.cut(leader, follower);
    domain.runFor(5000);
    assertThat(status(follower).serving()).isFalse();
    domain.network.heal();
    domain.reboot(follower);
    domain.converge();
    assertThat(status(leader).term()).isEqualTo(term);
  }

  @Test
  void aStallOfTheWholeMachineKeepsTheLeader() {
    long term = status(leader).term();
    domain.nodes.forEach(node -> node.process().pause());
    domain.runFor(1100);
    domain.nodes.forEach(node -> node.process().resume());
    domain.runFor(3000);
    assertThat(status(leader).term()).isEqualTo(term);
  }

  @Test
  void anEntryCostsFourMessages() {
    domain.disks.forEach(disk -> disk.setLatency(Duration.ofMillis(1)));
    long before = domain.network.messagesSent();
    for (int i = 0; i < 1000; i++) {
      domain.node(leader).machine().propose(100);
      domain.runFor(3);
    }
    // Each of some 60 heartbeats is answered at once, and again after the third disk's sync.
    assertThat(domain.network.messagesSent() - before).isLessThan(4 * 1000 + 200);
    assertThat(domain.node(other).machine().applied()).isEqualTo(domain.history.lastIndex());
  }

  @Test
  void theThirdDiskHasAnEntryWithinTwoHeartbeats() {
    domain.commit(1, 100);
    domain.runFor(110);
    assertThat(domain.node(leader).log().figures().siblingLagEntries())
        .containsOnly(entry(follower, 0L), entry(other, 0L));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aFollowersStalledDiskDelaysOnlyOneCommitAndOnlyBriefly(int offset) {
    domain.disks.forEach(disk -> disk.setLatency(Duration.ofMillis(1)));
    domain.disks.get((leader + offset) % 3).setLatency(Duration.ofSeconds(20));
    for (int millis : new int[] {6, 3, 3, 3}) {
      long before = applied(leader);
      domain.node(leader).machine().propose(100);
      domain.runFor(millis);
      assertThat(applied(leader)).isEqualTo(before + 1);
    }
  }

  @Test
  void whereEveryCommitIsLateBothFollowersNearlyAlwaysApplyAtOnce() {
    domain.disks.forEach(disk -> disk.setLatency(Duration.ofMillis(1)));
    domain.network.setDelay(Duration.ofMillis(3), Duration.ofMillis(3));
    int prompt = 0;
    for (int i = 0; i < 100; i++) {
      long before = applied(leader);
      domain.node(leader).machine().propose(100);
      domain.runFor(5);
      prompt += Math.min(applied(follower), applied(other)) > before ? 1 : 0;
      domain.runFor(15);
    }
    assertThat(prompt).isGreaterThan(90);
  }

  @Test
  void aFollowerCommitsWithoutItsAnswerReachingTheLeader() {
    long before = domain.history.lastIndex();
    proposeUnanswered();
    assertThat(applied(leader)).isEqualTo(before);
    assertThat(applied(follower)).isEqualTo(before + 1);
  }

  @Test
  void aBarrierWaitsForWhatOnlyAFollowerKnowsToBeCommitted() {
    domain.disks.get(other).setLatency(Duration.ofSeconds(20));
    domain.network.cut(follower, leader);
    domain.node(leader).machine().propose(100);
    domain.await("the follower's commit", () -> applied(follower) > applied(leader));

    CheckedMachine machine = domain.node(other).machine();
    machine.barrier();
    domain.await("the barrier", () -> machine.barriersRun == 1);

    assertThat(applied(other)).isEqualTo(applied(follower));
  }

  @Test
  void aFollowerCommitsNothingThatOnlyOneDiskHas() {
    long before = domain.history.lastIndex();
    domain.disks.get(leader).setLatency(Duration.ofSeconds(20));
    domain.disks.get(other).setLatency(Duration.ofSeconds(20));
    proposeUnanswered();
    assertThat(domain.history.lastIndex()).isEqualTo(before);
  }

  @Test
  void aLeadersSlowDiskHoldsUpNoFollower() {
    long before = domain.history.lastIndex();
    domain.disks.get(leader).setLatency(Duration.ofSeconds(20));
    domain.node(leader).machine().propose(100);
    domain.runFor(10);
    assertThat(applied(follower)).isEqualTo(before + 1);
  }

  private void proposeUnanswered() {
    domain.network.cut(follower, leader);
    domain.network.cut(other, leader);
    domain.node(leader).machine().propose(100);
    domain.runFor(10);
  }

  @Test
  void barriersMadeTogetherShareARoundTrip() {
    domain.runFor(10);
    long before = domain.network.messagesSent();
    CheckedMachine machine = domain.node(follower).machine();
    for (int i = 0; i < 100; i++) {
      machine.barrier();
    }
    domain.await("the barriers", () -> machine.barriersRun == 100);
    assertThat(domain.network.messagesSent() - before).isEqualTo(2);
  }

  @Test
  void aLeaderWithoutAMajorityTakesOnlySoMuch() {
    domain.network.isolate(leader);
    int accepted = 0;
    while (domain.node(leader).machine().propose(1 << 20)) {
      accepted++;
    }
    assertThat(accepted).isEqualTo(32);
    domain.network.heal();
    domain.await("the backlog", () -> domain.history.size() == 10 + 32);
  }

  @Test
  void theLargestEntryIsReplicated() {
    domain.commit(1, ReplicatedLog.MAX_ENTRY_BYTES - History.HEAD_BYTES);
    domain.converge();
    assertThatThrownBy(() -> domain.node(leader).machine().propose(ReplicatedLog.MAX_ENTRY_BYTES))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void theLogStaysShortWhileEveryNodeKeepsUp() {
    for (int round = 0; round < 4; round++) {
      domain.commit(5000, 10);
      domain.reboot(domain.awaitLeader());
      domain.converge();
    }
    assertThat(domain.nodes)
        .allSatisfy(node -> assertThat(node.log().figures().logBytes()).isLessThan(48 << 10));
  }

  @Test
  void frequentRestartsDoNotFillTheDisk() {
    for (int restart = 0; restart < 100; restart++) {
      domain.commit(10, 200);
      domain.disks.get(follower).store().flush();
      domain.reboot(follower);
      domain.converge();
    }
    Disk disk = domain.disks.get(follower).disk();
    assertThat(disk.list().stream().mapToLong(name -> disk.open(name).size()).sum())
        .isLessThan(64 << 10);
  }

  @Test
  void aNodeThatWasBrieflyAwayCatchesUpFromTheLog() {
    domain.kill(follower);
    domain.runFor(20_000);
    domain.commit(70, 1000);
    domain.reboot(follower);
    domain.converge();
    assertThat(domain.node(follower).machine().openings).isEqualTo(1);
  }

  @Test
  void aNodeThatWasLongAwayIsRebuiltByTheOtherFollower() {
    domain.kill(follower);
    domain.runFor(20_000);
    domain.commit(1000, 200);
    domain.reboot(follower);
    domain.await(
        "a rebuild", () -> status(follower).state().startsWith("rebuilding from node " + other));
    domain.converge();
    assertThat(domain.node(follower).machine().openings).isEqualTo(2);
  }

  @Test
  void aRebuildSurvivesACrashAtEveryStep() {
    domain.commit(1500, 100);
    for (int steps = 0; steps < 70; steps++) {
      domain.restart(follower, domain.emptyDisk());
      domain.await("a rebuild", () -> status(follower).state().startsWith("rebuilding from"));
      long crashAt = domain.scheduler.eventsRun() + steps;
      domain.await("the crash", () -> domain.scheduler.eventsRun() >= crashAt);
      domain.losePower(follower);
      domain.reboot(follower);
      domain.converge();
    }
    assertThat(domain.node(follower).machine().applied()).isEqualTo(domain.history.lastIndex());
  }

  @Test
  void anOldDiskCannotOutvoteTheOnlyOtherCopy() {
    SimulatedStorage old = domain.disks.get(follower).copy();
    domain.network.isolate(other);
    domain.commit(5, 100);
    domain.network.heal();
    // The leader is heard just long enough to report its term.
    domain.node(leader).process().pause();
    domain.restart(follower, old);
    domain.reboot(leader);
    domain.await("reports", () -> !status(follower).state().matches("opening|waiting.*"));
    domain.kill(leader);
    domain.runFor(10_000);
    assertThat(domain.leader()).isEmpty();
    assertThat(status(follower).state()).contains("needs all three");
    domain.reboot(leader);
    domain.converge();
    assertThat(domain.awaitLeader()).isEqualTo(leader);
  }

  @Test
  void anEmptyDiskCannotReviveADeposedLeader() {
    domain.node(leader).process().pause();
    domain.network.isolate(leader);
    domain.fakeDeath(leader);
    domain.commit(5, 100);
    int successor = domain.awaitLeader();
    int emptied = 3 - leader - successor;
    domain.node(leader).process().resume();
    domain.network.heal();
    domain.network.cut(leader, successor);
    domain.network.cut(successor, leader);
    domain.restart(emptied, domain.emptyDisk());
    domain.await("reports", () -> !status(emptied).state().matches("opening|waiting.*"));
    domain.network.isolate(successor);
    int committed = domain.history.size();
    assertThat(domain.node(leader).machine().propose(100)).isTrue();
    domain.runFor(5000);
    assertThat(domain.history.size()).isEqualTo(committed);
    domain.network.heal();
    domain.converge();
  }

  @Test
  void twoRestartedNodesWaitForTheThirdUntilAnOperatorExcusesIt() {
    domain.nodes.forEach(node -> domain.losePower(node.number()));
    domain.reboot(follower);
    domain.reboot(other);
    domain.runFor(10_000);
    assertThat(status(follower).state()).isEqualTo("waiting to hear from node " + leader);
    domain.node(follower).log().proceedWithout(leader);
    domain.commit(5, 100);
    domain.converge();

    domain.reboot(other);
    domain.runFor(10_000);
    assertThat(status(other).state()).isEqualTo("waiting to hear from node " + leader);
  }

  @Test
  void anExcusedNodeThatReturnsLosesWhatOnlyItHeld() {
    long common = domain.history.lastIndex();
    SimulatedStorage old = domain.disks.get(follower).copy();
    domain.network.isolate(other);
    domain.commit(5, 100);
    domain.await("the leader's commit", () -> applied(leader) == domain.history.lastIndex());
    domain.node(leader).process().pause();
    domain.network.heal();
    domain.network.isolate(leader);
    domain.history.rollBackTo(common);
    domain.restart(follower, old);
    domain.runFor(3000);
    domain.node(other).log().proceedWithout(leader);
    domain.commit(20, 100);

    domain.network.heal();
    domain.node(leader).process().resume();
    domain.await("a rebuild", () -> domain.node(leader).machine().openings == 2);
    domain.converge();
    assertThat(domain.node(leader).machine().applied()).isEqualTo(domain.history.lastIndex());
  }

  @Test
  void aWorkingDomainRefusesTheOverride() {
    assertThatThrownBy(() -> domain.node(leader).log().proceedWithout(other))
        .hasMessageContaining("nothing to override");
    assertThatThrownBy(() -> domain.node(leader).log().proceedWithout(leader))
        .hasMessageContaining("not a sibling");
  }

  @Test
  void anExceptionFromApplyStopsTheNode() {
    domain.node(leader).log().propose(new byte[History.HEAD_BYTES]);
    assertThatThrownBy(() -> domain.runFor(100)).isInstanceOf(VerifyException.class);
    assertThat(domain.nodes).filteredOn(node -> !node.log().status().serving()).hasSize(1);
  }
}
