package org.lattice.platform;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ThriftTest {
  @ParameterizedTest
  @CsvSource({"5, 0", "35, 0.5", "70, 1", "100, 1"})
  void aLoopSpendsItsSlackAsFarAsItIsBusy(int percent, double spent) {
    assertThat((double) busyFor(percent).slackNanos(Slack.ROUND))
        .isCloseTo(spent * Slack.ROUND.mostNanos(), withinPercentage(5));
  }

  @Test
  void waitingForACoreIsNotWork() {
    CostlyLoop loop = new CostlyLoop();
    loop.every(ofMillis(100), () -> loop.waitForACore(ofMillis(90)));

    loop.runFor(ofSeconds(20));

    assertThat(loop.slackNanos(Slack.ROUND)).isZero();
  }

  @Test
  void lightLoopsThatTogetherFillTheirCoresSpendItAll() {
    Thrift.Cores cores = new Thrift.Cores(3);
    for (int i = 0; i < 7; i++) {
      cores.add(busyFor(20));
    }
    CostlyLoop idle = busyFor(0);
    cores.add(idle);

    assertThat(idle.slackNanos(Slack.ROUND)).isEqualTo(Slack.ROUND.mostNanos());
  }

  private static CostlyLoop busyFor(int percent) {
    CostlyLoop loop = new CostlyLoop();
    loop.every(ofMillis(100), () -> loop.spend(ofMillis(percent)));
    loop.runFor(ofSeconds(60));
    var _ = loop.liveShare();
    return loop;
  }
}
