package org.lattice.platform;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

final class AgendaTest {
  private static final Duration STEP = ofNanos(200_000);

  private final CostlyLoop loop = new CostlyLoop();

  @Test
  void workIsDoneByRankWhateverTheOrderOfItsArrival() {
    List<Rank> done = new ArrayList<>();
    List.of(Rank.values()).reversed().forEach(rank -> loop.work(rank, () -> !done.add(rank)));

    loop.runFor(ofNanos(1));

    assertThat(done).containsExactly(Rank.values());
  }

  @ParameterizedTest
  @CsvSource({"0, 0.75", "4, 0.35", "7, 0.1", "8, 0.1"})
  void allBackgroundWorkTogetherTakesWhatLiveWorkLeaves(int liveTenths, double expected) {
    loop.every(ofMillis(2), () -> loop.spend(STEP.multipliedBy(liveTenths)));
    AtomicLong steps = new AtomicLong();
    for (int owner = 0; owner < 11; owner++) {
      keepWorking(Rank.BACKGROUND, steps);
    }

    assertThat(shareOf(steps)).isCloseTo(expected, within(0.04));
    assertThat(loop.liveShare()).isCloseTo(liveTenths / 10.0, within(0.03));
  }

  @Test
  void backgroundWorkGivesWayWhileLiveWorkWaitsForACore() {
    loop.every(ofMillis(2), () -> loop.spend(STEP.multipliedBy(2)));
    loop.every(ofMillis(2), () -> loop.waitForACore(STEP.multipliedBy(5)));
    AtomicLong steps = new AtomicLong();
    keepWorking(Rank.BACKGROUND, steps);

    assertThat(shareOf(steps)).isCloseTo(0.1, within(0.04));
  }

  @Test
  void backgroundWorkLeavesIdleTimeToWorkThatIsAwaited() {
    keepWorking(Rank.AWAITED, new AtomicLong());
    AtomicLong steps = new AtomicLong();
    keepWorking(Rank.BACKGROUND, steps);

    assertThat(shareOf(steps)).isBetween(0.05, 0.11);
  }

  @ParameterizedTest
  @CsvSource({"0, 0.65", "4, 0.25", "6, 0.2"})
  void owedWorkKeepsItsShareHoweverManyChoresThereAre(int liveTenths, double expected) {
    loop.every(ofMillis(2), () -> loop.spend(STEP.multipliedBy(liveTenths)));
    for (int owner = 0; owner < 11; owner++) {
      keepWorking(Rank.BACKGROUND, new AtomicLong());
    }
    AtomicLong steps = new AtomicLong();
    keepWorking(Rank.OWED, steps);

    assertThat(shareOf(steps)).isCloseTo(expected, within(0.04));
    assertThat(loop.agenda().occupancy()).isCloseTo(liveTenths / 10.0 + 0.2, within(0.04));
  }

  @ParameterizedTest
  @EnumSource
  void aLoopWithFewAndLongTurnsStarvesNoRank(Rank rank) {
    loop.every(ofMillis(1), () -> loop.spend(ofMillis(20)));
    AtomicLong steps = new AtomicLong();
    keepWorking(rank, steps);

    assertThat(shareOf(steps)).isBetween(rank.leastShare * 0.45, rank.leastShare * 1.1);
  }

  @Test
  void aKeystrokeWaitsForOneSliceHoweverManyOwnersHaveWork() {
    for (int owner = 0; owner < 50; owner++) {
      keepWorking(Rank.BACKGROUND, new AtomicLong());
    }
    AtomicLong longest = new AtomicLong();
    AtomicLong arrivedNanos = new AtomicLong();
    Duration gap = ofNanos(3_100_000);
    loop.every(
        gap,
        () -> {
          long since = arrivedNanos.addAndGet(gap.toNanos());
          loop.work(
              Rank.URGENT, () -> longest.accumulateAndGet(loop.nanos() - since, Math::max) < 0);
        });

    loop.runFor(ofSeconds(1));

    assertThat(longest.get()).isBetween(1L, ofMillis(1).toNanos());
  }

  @Test
  void ownersOfOneRankGetEqualTimeWhateverTheirSteps() {
    AtomicLong steps = new AtomicLong();
    keepWorking(Rank.BACKGROUND, steps);
    loop.work(Rank.BACKGROUND, () -> loop.spend(STEP.multipliedBy(4)));

    assertThat(shareOf(steps)).isCloseTo(0.375, within(0.02));
  }

  @Test
  void aStoreThatFailsEndsOnlyItsOwnWork() {
    loop.work(
        Rank.BACKGROUND,
        () -> {
          throw StorageException.damaged("a table", null);
        });
    AtomicLong steps = new AtomicLong();
    keepWorking(Rank.BACKGROUND, steps);

    assertThat(shareOf(steps)).isCloseTo(0.75, within(0.02));
  }

  private void keepWorking(Rank rank, AtomicLong steps) {
    loop.work(rank, () -> steps.incrementAndGet() > 0 && loop.spend(STEP));
  }

  private double shareOf(AtomicLong steps) {
    loop.runFor(ofSeconds(3));
    steps.set(0);
    loop.runFor(ofSeconds(2));
    return steps.get() * STEP.toNanos() / 2e9;
  }
}
