package org.lattice.node.api;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.platform.simulated.SimulatedProcess;

class ReadTurnsTest {
  private static final int MOST = ReadTurns.MOST_AT_ONCE;

  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedProcess process = scheduler.newProcess("node");
  private final ReadTurns turns = new ReadTurns(process);
  private final List<String> begun = new ArrayList<>();

  @Test
  void aCrowdBeginsInOrderAsReadsEnd() {
    List<ReadTurns.Turn> crowd = crowd(1000);
    assertThat(begun).hasSize(MOST);

    crowd.get(3).leave();
    crowd.get(MOST).leave();
    read("late");
    scheduler.runFor(ofMillis(1));

    assertThat(begun).hasSize(MOST + 1).endsWith("user" + (MOST + 1));
  }

  @Test
  void readsThatWaitForSomethingElseGiveUpTheirTurns() {
    crowd(3 * MOST);
    scheduler.runFor(ofMillis(300));
    assertThat(begun).hasSize(2 * MOST);
    scheduler.runFor(ofMillis(300));
    assertThat(begun).hasSize(3 * MOST);
  }

  @Test
  void oneAccountsFloodTakesOneTurn() {
    IntStream.range(0, 1000).forEach(_ -> read("flood"));
    begun.clear();
    crowd(MOST);
    assertThat(begun).hasSize(MOST - 1);
  }

  @Test
  void aLoopThatTypingFillsBeginsFewer() {
    var _ = process.liveShare();
    process.saturate();
    for (int i = 0; i < 50; i++) {
      scheduler.runFor(ofSeconds(1).dividedBy(10));
      var _ = process.liveShare();
    }
    crowd(1000);
    assertThat(begun).hasSize(ReadTurns.MOST_WHEN_BUSY);
  }

  private List<ReadTurns.Turn> crowd(int size) {
    return IntStream.range(0, size).mapToObj(i -> read("user" + i)).toList();
  }

  private ReadTurns.Turn read(String account) {
    return turns.take(account, () -> begun.add(account));
  }
}
