package org.lattice.network;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lattice.network.Waiting.next;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.platform.Loop;
import org.lattice.platform.StorageException;

class NettyLoopTest {
  private final BlockingQueue<Object> events = new LinkedBlockingQueue<>();
  @AutoClose private final NettyLoop loop = new NettyLoop("test", events::add);

  @Test
  void runsEveryTaskFromAnotherThreadInOrder() throws Exception {
    IntStream.range(0, 100_000).forEach(i -> loop.execute(() -> events.add(i)));
    for (int i = 0; i < 100_000; i++) {
      assertThat(next(events)).isEqualTo(i);
    }
  }

  @Test
  void aCancelledTimerNeverFires() throws Exception {
    loop.execute(
        () -> {
          loop.schedule(0, () -> events.add("cancelled")).cancel();
          loop.schedule(1_000_000, () -> events.add("kept"));
        });
    assertThat(next(events)).isEqualTo("kept");
  }

  @Test
  void tasksThatShareATimeRunInOrderUnlessCancelled() throws Exception {
    loop.execute(
        () -> {
          long due = loop.nanos() + 20_000_000;
          var cancelledLate = new ArrayList<Loop.Timer>();
          loop.scheduleShared(due, () -> events.add("cancelled")).cancel();
          loop.scheduleShared(due, () -> events.add(loop.nanos() - due >= 0 ? "first" : "early"));
          loop.scheduleShared(due, () -> cancelledLate.getFirst().cancel());
          cancelledLate.add(loop.scheduleShared(due, () -> events.add("cancelled late")));
          loop.scheduleShared(due, () -> loop.scheduleShared(due, () -> events.add("added late")));
          loop.scheduleShared(due, () -> events.add("last"));
        });
    assertThat(List.of(next(events), next(events), next(events)))
        .containsExactly("first", "last", "added late");
  }

  /** Otherwise a full loop would take a whole turn for each step of a commit. */
  @Test
  void tasksGetAsLongAsTheRestOfTheTurnTook() throws Exception {
    List<Object> order;
    int tries = 0;
    do {
      loop.execute(() -> loop.schedule(0, this::workAndQueueTwoTasks));
      order = List.of(next(events), next(events));
    } while (order.getFirst().equals("turn ended") && ++tries < 20); // The machine may stall.
    assertThat(order).containsExactly("second task", "turn ended");
  }

  private void workAndQueueTwoTasks() {
    sleepUninterruptibly(Duration.ofMillis(40));
    loop.execute(() -> sleepUninterruptibly(Duration.ofMillis(2)));
    loop.execute(() -> events.add("second task"));
    loop.atEndOfTurn(() -> events.add("turn ended"));
  }

  @Test
  void aTaskThatKeepsQueuingItselfLetsTheTurnEnd() throws Exception {
    loop.execute(
        new Runnable() {
          @Override
          public void run() {
            loop.execute(this);
          }
        });
    loop.execute(() -> loop.atEndOfTurn(() -> events.add("flushed")));
    assertThat(next(events)).isEqualTo("flushed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"task", "timer", "flush"})
  void anExceptionIsFatalAndNoLogicRunsAfterIt(String where) throws Exception {
    var bug = new IllegalStateException();
    Runnable buggy =
        () -> {
          loop.execute(() -> events.add("ran afterwards"));
          throw bug;
        };
    switch (where) {
      case "task" -> loop.execute(buggy);
      case "timer" -> loop.execute(() -> loop.schedule(1, buggy));
      default -> loop.execute(() -> loop.atEndOfTurn(buggy));
    }
    assertThat(next(events)).isSameAs(bug);
    loop.close();
    assertThat(events).isEmpty();
  }

  @Test
  void aStorageFailureEndsOnlyItsOwnTask() throws Exception {
    loop.execute(
        () -> {
          throw StorageException.unavailable("full", null);
        });
    loop.execute(() -> events.add("carried on"));
    assertThat(next(events)).isEqualTo("carried on");
  }

  @Test
  void aCallThrowsToItsCallerOnly() {
    assertThatThrownBy(() -> loop.call(() -> List.of().getFirst()))
        .isInstanceOf(RuntimeException.class);
    assertThat(loop.call(() -> 7)).isEqualTo(7);
    assertThat(events).isEmpty();
  }
}
