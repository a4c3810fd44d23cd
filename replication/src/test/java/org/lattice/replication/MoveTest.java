package org.lattice.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.platform.simulated.SimulatedStorage;
import org.lattice.replication.log.Voucher;

/** A seat goes to another machine, or the leadership to another seat. */
class MoveTest {
  private final SimulatedDomain domain = new SimulatedDomain(1, 3);
  private final Mover mover = new Mover(domain);
  private final int leader;
  private final int follower;
  private final int other;

  MoveTest() {
    domain.commitEverywhere(1500);
    leader = domain.awaitLeader();
    follower = (leader + 1) % 3;
    other = (leader + 2) % 3;
  }

  private void readyGuest() {
    mover.start(domain.emptyDisk());
    mover.awaitReady();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aReadyGuestTakesAnySeatWithoutAnotherCopy(int seat) {
    readyGuest();
    domain.commit(1000, 200);
    mover.awaitReady();
    long copied = domain.routes.copiedBytes;
    AtomicBoolean closed = new AtomicBoolean();
    domain.node(seat).log().stop(() -> closed.set(true));
    mover.stop();
    domain.await("the holder's stop", closed::get);
    mover.seat(seat);
    assertThat(domain.node(seat).log().isProven()).isFalse();

    domain.commitEverywhere(1);
    assertThat(domain.node(seat).log().isProven()).isTrue();
    assertThat(domain.routes.copiedBytes).isEqualTo(copied).isLessThan(35_000);
  }

  @Test
  void aGuestReportsItsProgressAndReplacesADeadHolder() {
    domain.losePower(follower);
    mover.start(domain.emptyDisk());
    domain.await("a slice", () -> mover.progress().copiedBytes() > 0);
    assertThat(mover.progress().totalBytes()).isGreaterThan(mover.progress().copiedBytes());
    assertThat(mover.progress().state()).startsWith("rebuilding from node " + other);
    assertThat(mover.progress().ready()).isFalse();
    mover.awaitReady();

    mover.disk.setLatency(Duration.ofMinutes(10));
    domain.commit(20, 100);
    domain.runFor(1500);
    assertThat(mover.progress().entriesBehind()).isEqualTo(20);
    assertThat(mover.progress().ready()).isFalse();

    mover.disk.setLatency(Duration.ofMillis(1));
    mover.seat(follower);
    domain.commitEverywhere(1);
  }

  @Test
  void aGuestThatCannotWriteSaysSoAndStandsStillUntilItCan() {
    mover.start(domain.emptyDisk());
    domain.await("a slice", () -> mover.progress().copiedBytes() > 0);
    mover.disk.setFull(true);
    domain.runFor(3000);

    Guest.Progress stuck = mover.progress();
    assertThat(stuck.state()).startsWith("storage failed: ");
    assertThat(stuck.copiedBytes()).isPositive();
    for (int look = 0; look < 100; look++) {
      domain.runFor(37);
      assertThat(mover.progress().copiedBytes()).isEqualTo(stuck.copiedBytes());
      assertThat(mover.progress().state()).startsWith("storage failed: ");
    }

    mover.disk.setFull(false);
    mover.awaitReady();
    assertThat(mover.progress().state()).isEqualTo("following");
  }

  @Test
  void aGuestThatIsNotExpectedGetsNothing() {
    mover.start(domain.emptyDisk());
    domain.expectGuest(false);
    domain.runFor(10_000);
    assertThat(mover.progress().state()).startsWith("waiting to hear");
    assertThat(domain.routes.copiedBytes).isZero();
  }

  @Test
  void aGuestNeitherMakesAMajorityNorKeepsWhatWasNotCommitted() {
    readyGuest();
    for (int node : new int[] {follower, other}) {
      domain.network.cut(leader, node);
      domain.network.cut(node, leader);
      domain.network.cut(node, Guest.ADDRESS);
    }
    CheckedMachine deposed = domain.node(leader).machine();
    assertThat(deposed.propose(100)).isTrue();
    deposed.barrier();
    domain.runFor(5000);
    assertThat(domain.history.size()).isEqualTo(1500);
    assertThat(deposed.barriersRun).isZero();

    domain.commit(5, 100);
    mover.seat(leader);
    domain.network.heal();
    domain.commitEverywhere(1);
  }

  @Test
  void aGuestGivesUpWhatAnOverrideLost() {
    readyGuest();
    long kept = domain.history.lastIndex();
    SimulatedStorage old = domain.disks.get(follower).copy();
    domain.losePower(other);
    domain.commit(5, 100);
    mover.awaitReady();
    domain.losePower(leader);
    domain.history.rollBackTo(kept);
    domain.restart(follower, old);
    domain.restart(other);
    domain.runFor(3000);
    domain.node(other).log().proceedWithout(leader);
    domain.commit(10, 100);

    long copied = domain.routes.copiedBytes;
    mover.awaitReady();
    assertThat(domain.routes.copiedBytes).isGreaterThan(copied);
    mover.seat(leader);
    domain.commitEverywhere(1);
    assertThat(domain.node(leader).machine().openings).isEqualTo(1);
  }

  @Test
  void aGuestDoesNotCopyALoneRestore() {
    SimulatedStorage restored = domain.restoredDisk(domain.backUp(follower));
    History backedUp = domain.history.copyUpTo(domain.history.lastIndex());
    domain.commitEverywhere(5);
    domain.kill(follower);
    domain.taps.set(follower, new Tap());
    domain.startStranger(follower, restored, backedUp);
    readyGuest();

    mover.seat(follower);
    domain.commitEverywhere(1);
    assertThat(domain.history.size()).isEqualTo(1506);
  }

  /** A lacking newcomer would count as a second bad disk beside one that fails. */
  @Test
  void aFolderThatOnceHeldASeatIsOnlyAnOldDisk() {
    mover.start(domain.snapshot(follower));
    mover.awaitReady();
    assertThat(domain.routes.copiedBytes).isZero();
    assertThat(mover.disk.disk().list()).doesNotContain("lacking");
    mover.kill();
    assertThat(Voucher.isIn(mover.disk.mount(domain.scheduler.newProcess("")).memory())).isFalse();
  }

  @Test
  void afterAVacancyAnotherDiskMayFailBeforeTheNewcomerIsProven() {
    readyGuest();
    domain.kill(follower);
    domain.commitEverywhere(2);
    domain.losePower(leader);
    domain.losePower(other);
    domain.disks.get(other).disk().loseSector("state", 0);
    domain.taps.get(other).loseTerm();
    mover.seat(follower);
    domain.restart(leader);
    domain.restart(other);
    domain.commitEverywhere(1);
    assertThat(domain.history.size()).isEqualTo(1503);
  }

  @Test
  void aGuestGivesUpAFolderOfAnotherSetup() {
    SimulatedDomain earlier = new SimulatedDomain(2, 3);
    earlier.commitEverywhere(1495);
    mover.start(earlier.disks.getFirst().copy(domain.scheduler));
    mover.awaitReady();
    mover.seat(follower);
    domain.commitEverywhere(1);
    assertThat(domain.node(follower).machine().openings).isEqualTo(1);
  }

  @Test
  void aGuestThatWaitsLongRenewsOnlyWhatIsNewOfItsStore() {
    readyGuest();
    long whole = domain.routes.copiedBytes;
    domain.commit(300, 1000);
    domain.runFor(40_000);
    mover.awaitReady();
    assertThat(domain.routes.copiedBytes - whole).isBetween(1L, whole * 2 / 3);

    mover.seat(follower);
    CheckedMachine machine = domain.node(follower).machine();
    domain.await("its start", () -> machine.openings > 0);
    assertThat(machine.applied()).isGreaterThan(1780);
  }

  @Test
  void aReplicaThatIsStoppedWhileItsDiskIsFullStaysStopped() {
    domain.disks.get(follower).setFull(true);
    domain.commit(50, 100);
    domain.await("the failure", () -> domain.state(follower).startsWith("storage failed"));
    domain.node(follower).log().stop(() -> {});
    domain.disks.get(follower).setFull(false);
    domain.runFor(5000);
    assertThat(domain.state(follower)).isEqualTo("stopped");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aLeaderHandsOverToEitherSeatWithinThreeRoundTrips(int step) {
    domain.network.setDelay(Duration.ofMillis(15), Duration.ofMillis(15));
    int successor = (leader + step) % 3;
    long term = domain.node(leader).log().status().term();
    domain.node(leader).machine().propose(100);
    assertThat(domain.node(leader).log().handOver(successor)).isTrue();

    domain.runFor(90);
    assertThat(domain.node(successor).log().status().leading()).isTrue();
    assertThat(domain.node(successor).log().status().term()).isEqualTo(term + 1);
    assertThat(domain.history.size()).isEqualTo(1501);
  }

  @Test
  void aLeaderLeadsOnIfTheSeatIsAwayOrBehind() {
    domain.disks.get(other).store().setBackedUp(true);
    domain.losePower(follower);
    domain.commit(2, 1 << 20);
    domain.runFor(1000);
    Replica log = domain.node(leader).log();
    assertThat(log.handOver(follower) || log.handOver(other) || log.handOver(leader)).isFalse();
    assertThat(log.status().leading()).isTrue();
  }

  @Test
  void aSuccessorThatDiesAtOnceIsSoonReplaced() {
    assertThat(domain.node(leader).log().handOver(follower)).isTrue();
    domain.losePower(follower);
    domain.runFor(300);
    assertThat(domain.leader()).isPresent();
  }
}
