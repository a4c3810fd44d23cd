package org.lattice.domain.budget;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WorkplacesTest {
  private final Workplaces<Character> turns = new Workplaces<>(2);
  private final Map<String, CompletableFuture<Void>> started = new LinkedHashMap<>();

  @Test
  void anOwnerHasOnePlaceAndThenGoesToTheBack() {
    bring("a1", "a2", "a3", "b1", "b2", "c1");
    assertThat(started.keySet()).containsExactly("a1", "b1");

    end("a1", "b1", "c1", "a2");
    assertThat(started.keySet()).containsExactly("a1", "b1", "c1", "a2", "b2", "a3");
  }

  @Test
  void workThatFailsGivesUpItsPlace() {
    bring("a1");
    CompletableFuture<Void> failed =
        turns.run(
            'a',
            () -> {
              throw new IllegalStateException();
            });
    bring("a2");
    end("a1");

    assertThat(failed).isCompletedExceptionally();
    assertThat(started).containsKey("a2");
  }

  private void bring(String... jobs) {
    for (String job : jobs) {
      var _ =
          turns.run(
              job.charAt(0), () -> started.computeIfAbsent(job, _ -> new CompletableFuture<>()));
    }
  }

  private void end(String... jobs) {
    for (String job : jobs) {
      requireNonNull(started.get(job)).complete(null);
    }
  }
}
