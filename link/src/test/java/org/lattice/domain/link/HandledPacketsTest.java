package org.lattice.domain.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class HandledPacketsTest {
  private final HandledPackets handled = new HandledPackets();
  private final List<Long> heard = new ArrayList<>();

  @Test
  void anyNumberOfPositionsWaitAsTheFirstAndTheLast() {
    for (long number = 2; number <= 100_000; number++) {
      position(number);
    }
    assertThat(handled.waitingTasks()).isEqualTo(1);
    assertThat(heard).isEmpty();

    handled.add(1);

    assertThat(heard).containsExactly(2L, 100_000L);
  }

  @Test
  void positionsAreHeardThoughSomeEarlierPacketAlwaysWaits() {
    position(2);
    position(4);
    handled.add(1);
    position(6);
    handled.add(3);

    assertThat(heard).containsExactly(2L, 4L);
  }

  @Test
  void tasksRunInTheOrderOfTheirPacketsHoweverThoseCame() {
    position(3);
    position(6);
    handled.whenThrough(7, () -> heard.add(7L));
    handled.add(7);
    position(5);
    handled.whenThrough(4, () -> heard.add(4L));
    handled.add(4);
    position(2);
    position(1);

    assertThat(heard).containsExactly(1L, 2L, 3L, 4L, 6L, 7L);
  }

  private void position(long number) {
    handled.whenThroughUnlessReplaced(number, () -> heard.add(number));
    handled.add(number);
  }
}
