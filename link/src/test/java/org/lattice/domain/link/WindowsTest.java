package org.lattice.domain.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.domain.schedule.Nanos.MILLI;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.lattice.domain.budget.Commons;
import org.lattice.domain.schedule.ScopedLoop;
import org.lattice.platform.Loop;
import org.lattice.platform.simulated.Scheduler;

class WindowsTest {
  private static final int PEERS = 200;
  private static final int EQUAL_SHARE = (16 << 20) / PEERS;

  private final Windows windows = new Windows(() -> PEERS, Commons.whole(Windows.LENT_BYTES));

  @Test
  void aBusyPeerAmongManyGetsMoreThanAnEqualShare() {
    assertThat(windowAfterUse(new Credit(windows, 0))).isGreaterThan(10L * EQUAL_SHARE);
  }

  @Test
  void allGrantsFitTheMemoryAndEachPeerKeepsItsShare() {
    List<Long> granted = everyCredit().stream().map(WindowsTest::windowAfterUse).toList();

    assertThat(granted).allMatch(bytes -> bytes >= EQUAL_SHARE);
    assertThat(granted.stream().mapToLong(bytes -> bytes).sum())
        .isLessThanOrEqualTo(Windows.ALL_BYTES);
  }

  @Test
  void aConnectionThatEndsGivesBackWhatItBorrowed() {
    List<Credit> credits = everyCredit();
    long first = credits.stream().map(WindowsTest::windowAfterUse).toList().getFirst();
    credits.forEach(Credit::close);

    assertThat(windowAfterUse(new Credit(windows, 0))).isEqualTo(first);
  }

  @Test
  void theHomesThatANodeLeadsGrantNoMoreThanOneWould() {
    Commons commons = new Commons();
    Loop loop = new ScopedLoop(new Scheduler(1).newProcess("node"));
    List<Windows> homes =
        Stream.generate(
                () -> new Windows(() -> 10, commons.join("credit", Windows.LENT_BYTES, loop)))
            .limit(8)
            .toList();

    long granted =
        homes.stream()
            .flatMap(home -> Stream.generate(() -> new Credit(home, 0)).limit(10 * Credit.KINDS))
            .mapToLong(WindowsTest::windowAfterUse)
            .sum();

    assertThat(granted).isBetween(Windows.ALL_BYTES / 2, Windows.ALL_BYTES);
  }

  private List<Credit> everyCredit() {
    return Stream.generate(() -> new Credit(windows, 0)).limit(PEERS * Credit.KINDS).toList();
  }

  /** The peer sends 10 MB in a second. */
  private static long windowAfterUse(Credit credit) {
    for (int i = 1; i <= 100; i++) {
      var _ = credit.handled(100_000, i * 10L * MILLI);
    }
    return credit.grant(100 * MILLI, false, 1000 * MILLI) - 10_000_000;
  }
}
