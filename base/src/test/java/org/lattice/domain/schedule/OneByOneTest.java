package org.lattice.domain.schedule;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.lattice.platform.simulated.Scheduler;

final class OneByOneTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final OneByOne work = new OneByOne(BackgroundWork.awaited(scheduler.newProcess("node")));

  /** By job, how many steps all had taken when it ended. */
  private final Map<String, Integer> ended = new HashMap<>();

  private int steps;

  @Test
  void equalJobsEndOneAfterAnother() {
    for (int job = 0; job < 50; job++) {
      add("job " + job, 1000);
    }
    scheduler.runFor(ofSeconds(10));

    for (int job = 0; job < 50; job++) {
      assertThat(ended).containsEntry("job " + job, 1000 * (job + 1));
    }
  }

  @Test
  void aHugeJobDoesNotHoldUpASmallOne() {
    add("huge", 50_000);
    add("large", 5000);
    add("small", 100);
    scheduler.runFor(ofSeconds(10));

    assertThat(ended.get("small")).isLessThan(300);
    assertThat(ended.get("large")).isLessThan(11_000);
    assertThat(ended).containsEntry("huge", 55_100);
  }

  @Test
  void smallJobsDoNotStarveTheOldest() {
    add("oldest", 1000);
    for (int job = 0; job < 1000; job++) {
      add("job " + job, 10);
    }
    scheduler.runFor(ofSeconds(10));

    assertThat(ended.get("oldest")).isLessThan(2100);
    assertThat(ended).hasSize(1001);
  }

  @Test
  void itStartsAgainAfterALull() {
    add("first", 1);
    scheduler.runFor(ofSeconds(1));
    add("second", 1);
    scheduler.runFor(ofSeconds(1));

    assertThat(ended).isEqualTo(Map.of("first", 1, "second", 2));
  }

  private void add(String name, int length) {
    var left = new AtomicInteger(length);
    work.add(
        () -> {
          steps++;
          if (left.decrementAndGet() == 0) {
            ended.put(name, steps);
          }
          return left.get() > 0;
        },
        left::get);
  }
}
