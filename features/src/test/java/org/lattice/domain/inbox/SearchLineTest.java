package org.lattice.domain.inbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.domain.inbox.SearchLine.AT_ONCE;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.lattice.platform.simulated.Scheduler;

class SearchLineTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final SearchLine line = new SearchLine(scheduler.newProcess("node"));
  private final List<CompletableFuture<Void>> begun = new ArrayList<>();
  private final List<CompletableFuture<Void>> searches =
      IntStream.range(0, 3 * AT_ONCE).mapToObj(_ -> add()).toList();

  @Test
  void eachThatEndsInAnyWayLetsTheNextBegin() {
    assertThat(begun).isEqualTo(searches.subList(0, AT_ONCE));

    searches.get(3).complete(null);
    searches.get(1).completeExceptionally(new IllegalStateException());

    assertThat(begun).isEqualTo(searches.subList(0, AT_ONCE + 2));
  }

  @Test
  void aLongOneGivesUpItsPlaceOnlyOnce() {
    scheduler.runFor(Duration.ofNanos(SearchLine.TURN_NANOS * 3 / 2));
    searches.getFirst().complete(null);

    assertThat(begun).isEqualTo(searches.subList(0, 2 * AT_ONCE));
  }

  @Test
  void oneThatFailsWhileItWaitsNeverBegins() {
    searches.get(AT_ONCE).completeExceptionally(new IllegalStateException());
    searches.getFirst().complete(null);

    assertThat(begun).hasSize(AT_ONCE + 1).last().isSameAs(searches.get(AT_ONCE + 1));
  }

  private CompletableFuture<Void> add() {
    CompletableFuture<Void> search = new CompletableFuture<>();
    line.add(() -> begun.add(search), search);
    return search;
  }
}
