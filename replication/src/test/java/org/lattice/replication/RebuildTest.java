package org.lattice.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a rebuild costs, counted in bytes and round trips, and how much log spares a node one. */
class RebuildTest {
  private static final int ROWS = 20_000;
  private static final long STORE_BYTES = ROWS * 21L;

  private final SimulatedDomain domain = new SimulatedDomain(1, 3);
  private final int leader;
  private final int taker;
  private final int donor;

  RebuildTest() {
    leader = domain.awaitLeader();
    taker = (leader + 1) % 3;
    donor = (leader + 2) % 3;
    fill(ROWS);
  }

  private void fill(int rows) {
    for (int i = 0; i < rows / 100; i++) {
      propose(100, 0);
      domain.runFor(20);
    }
    domain.commitEverywhere(1);
  }

  private void propose(int count, int paddingBytes) {
    for (int i = 0; i < count; i++) {
      domain.node(leader).machine().propose(paddingBytes);
    }
  }

  private void copyHalf() {
    domain.restart(taker, domain.emptyDisk());
    domain.await("half", () -> domain.routes.copiedBytes > STORE_BYTES / 2);
  }

  private long logBytes(int node) {
    return domain.node(node).log().figures().logBytes();
  }

  @Test
  void aHundredSlicesTakeFewRoundTrips() {
    domain.network.setDelay(Duration.ofMillis(50), Duration.ofMillis(50));
    domain.restart(taker, domain.emptyDisk());
    domain.await("a slice", () -> domain.routes.copiedBytes > 0);
    domain.runFor(1000);
    assertThat(domain.routes.copiedBytes).isGreaterThan(STORE_BYTES * 99 / 100);
  }

  @ParameterizedTest
  @ValueSource(strings = {"taker", "donor", "rebooted donor", "leader"})
  void aRebuildGoesOnWhereItWas(String who) {
    domain.network.setBytesPerSecond(100_000);
    copyHalf();
    switch (who) {
      case "taker" -> domain.reboot(taker);
      case "donor" -> domain.restart(donor);
      case "leader" -> assertThat(domain.node(leader).log().handOver(donor)).isTrue();
      default -> {
        domain.losePower(donor);
        domain.runFor(12_000);
        domain.restart(donor);
      }
    }
    domain.commitEverywhere(1);
    assertThat(domain.routes.copiedBytes).isLessThan(STORE_BYTES * 11 / 10);
  }

  /** Real stores share no files, though simulated ones do. */
  @Test
  void aTakerThatRestartsGoesBackToItsDonorThoughThatNowLeads() {
    domain.network.setBytesPerSecond(100_000);
    copyHalf();
    domain.kill(taker);
    assertThat(domain.node(leader).log().handOver(donor)).isTrue();
    domain.runFor(1000);
    domain.restart(taker);
    domain.await("a donor", () -> domain.state(taker).startsWith("rebuilding from"));
    assertThat(domain.state(taker)).startsWith("rebuilding from node " + donor);
  }

  @Test
  void aRebuildEndsThoughTheLogMovesOnManyTimesMeanwhile() {
    domain.disks.forEach(disk -> disk.store().setSpareBytes(-1L << 30));
    domain.restart(taker, domain.emptyDisk());
    domain.disks.get(taker).setLatency(Duration.ofMillis(10));
    long before = domain.history.lastIndex();
    for (int i = 0; i < 3000 && !domain.node(taker).machine().isServing(); i++) {
      propose(1, 200);
      domain.runFor(20);
    }
    assertThat(domain.node(taker).machine().isServing()).isTrue();
    assertThat((domain.history.lastIndex() - before) * 200).isGreaterThan(logBytes(leader));
    assertThat(domain.routes.copiedBytes).isLessThan(STORE_BYTES * 12 / 10);
  }

  @Test
  void aDonorWithASlowDiskDoesNotReadAWholeWindowBeforeItStops() {
    domain.network.setDelay(Duration.ofMillis(50), Duration.ofMillis(50));
    domain.restart(taker, domain.emptyDisk());
    domain.await("a wide window", () -> domain.routes.copiedBytes > STORE_BYTES / 5);
    domain.disks.get(donor).setLatency(Duration.ofMillis(100));
    domain.runFor(200);
    AtomicBoolean closed = new AtomicBoolean();
    domain.node(donor).log().stop(() -> closed.set(true));
    domain.runFor(11_000);
    assertThat(closed).isTrue();
  }

  @Test
  void aDonorsDamageIsRepairedAndDoesNotSpread() {
    domain.disks.get(donor).store().damage(domain.scheduler.random());
    domain.restart(taker, domain.emptyDisk());
    domain.await("the donor's repair", () -> !domain.disks.get(donor).store().isDamaged());
    domain.commitEverywhere(1);
    assertThat(domain.node(taker).machine().openings).isEqualTo(2);
    assertThat(domain.disks).noneMatch(disk -> disk.store().isDamaged());
  }

  @Test
  void aLargeStoreKeepsMoreLogForANodeThatIsAway() {
    fill(ROWS);
    domain.kill(taker);
    domain.runFor(20_000);
    domain.commit(140, 1000);
    assertThat(logBytes(donor)).isGreaterThan(ReplicaSettings.small(0, 3).absenceBytes());
    domain.restart(taker);
    domain.converge();
    assertThat(domain.routes.copiedBytes).isZero();
  }

  @Test
  void logThatNoLongerReachesTheNodeIsNotKept() {
    domain.kill(taker);
    domain.runFor(20_000);
    domain.commit(300, 1000);
    assertThat(logBytes(leader)).isLessThan(40_000);
  }

  @Test
  void anIdleLogYieldsWhenOthersTakeTheDisksReserve() {
    domain.kill(taker);
    domain.commit(80, 1000);
    domain.runFor(20_000);
    assertThat(logBytes(donor)).isGreaterThan(80_000);

    domain.disks.get(donor).store().setSpareBytes(-30_000);
    domain.await("less log", () -> logBytes(donor) < 80_000);
    assertThat(logBytes(donor)).isBetween(40_000L, logBytes(leader) - 20_000);
  }
}
