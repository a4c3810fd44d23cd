package org.lattice.node.api;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.lattice.platform.simulated.Scheduler;

class WavesTest {
  private static final int ALONE = Waves.LEAST_CROWD - 1;

  private final Scheduler scheduler = new Scheduler(1);
  private final Waves waves = new Waves(scheduler.newProcess("node"));
  private final List<OptionalInt> begun = new ArrayList<>();
  private final CompletableFuture<Void> answered = new CompletableFuture<>();

  @Test
  void aFewCallsBeginAtOnce() {
    call(ALONE);
    assertThat(begun).hasSize(ALONE).containsOnly(OptionalInt.empty());
  }

  @Test
  void aCrowdBeginsTogetherAndSoon() {
    call(ALONE);
    begun.clear();
    call(1000);
    assertThat(begun).isEmpty();
    scheduler.runFor(ofMillis(Waves.LONGEST_GAP_MILLIS + 1));
    call(5);
    scheduler.runFor(ofMillis(Waves.LONGEST_GAP_MILLIS + 1));

    assertThat(begun.subList(0, 1000)).containsOnly(OptionalInt.of(0));
    assertThat(begun.subList(1000, 1005)).containsOnly(OptionalInt.of(1));
  }

  @Test
  void callsThatFailLeaveNoCrowdBehind() {
    call(100);
    var thrown =
        waves.join(
            _ -> {
              throw new IllegalArgumentException();
            });
    scheduler.runFor(ofMillis(Waves.LONGEST_GAP_MILLIS + 1));
    answered.completeExceptionally(new IllegalStateException());
    begun.clear();

    call(1);

    assertThat(thrown).isCompletedExceptionally();
    assertThat(begun).containsExactly(OptionalInt.empty());
  }

  private void call(int count) {
    for (int i = 0; i < count; i++) {
      var _ =
          waves.join(
              wave -> {
                begun.add(wave);
                return answered;
              });
    }
  }
}
