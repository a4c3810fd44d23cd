package org.lattice.domain.budget;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.domain.budget.InvitationCounts.MOST_FOR_ONE;
import static org.lattice.domain.budget.InvitationCounts.MOST_IN_ALL;

import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class InvitationCountsTest {
  private static final long HOUR = TimeUnit.HOURS.toNanos(1);

  private final InvitationCounts counts = new InvitationCounts();

  @Test
  void eachInvitationCountsOnceAndForADay() {
    for (int i = 0; i < 2 * MOST_FOR_ONE; i++) {
      assertThat(counts.take("ann", "try " + i / 2, Set.of("bob"), i / 2 * HOUR)).isEmpty();
    }
    assertThat(counts.take("ann", "x", Set.of("bob", "cy"), 24 * HOUR)).containsExactly("bob");
    assertThat(counts.take("dee", "x", Set.of("bob"), 24 * HOUR)).isEmpty();

    assertThat(counts.take("ann", "x", Set.of("bob"), 24 * HOUR + 1)).isEmpty();
    assertThat(counts.take("ann", "y", Set.of("bob"), 24 * HOUR + 1)).containsExactly("bob");
  }

  @Test
  void anAcquaintanceGivesTheRoomBack() {
    Set<String> crowd = IntStream.range(0, MOST_IN_ALL).mapToObj(i -> "p" + i).collect(toSet());
    assertThat(counts.take("ann", "all", crowd, 0)).isEmpty();
    assertThat(counts.take("ann", "x", Set.of("bob"), 0)).containsExactly("bob");

    counts.acquaint("ann", Set.of("p1"));

    assertThat(counts.take("ann", "x", Set.of("bob", "cy"), 0)).containsOnly("bob", "cy");
    assertThat(counts.take("ann", "y", Set.of("bob", "p1"), 0)).isEmpty();
  }
}
