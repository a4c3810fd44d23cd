package org.lattice.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HandshakesTest {
  private final EmbeddedChannel listener = new EmbeddedChannel();
  private final Queue<Runnable> worker = new ArrayDeque<>();
  private final Handshakes handshakes = new Handshakes(listener, worker::add);
  private final List<Integer> done = new ArrayList<>();

  @Test
  void acceptsNobodyWhileManyWaitAndAgainOnceHalfAreDone() {
    int half = Handshakes.MOST_WAITING / 2;
    arrive(Handshakes.MOST_WAITING - 1);
    assertThat(listener.config().isAutoRead()).isTrue();
    arrive(11);
    assertThat(listener.config().isAutoRead()).isFalse();

    finish(half + 9);
    assertThat(listener.config().isAutoRead()).isFalse();
    finish(1);
    assertThat(listener.config().isAutoRead()).isTrue();
  }

  @Test
  void worksOnlyOnItsWorkerAndInOrder() {
    arrive(3);
    listener.runPendingTasks();
    assertThat(done).isEmpty();
    finish(3);
    assertThat(done).containsExactly(0, 1, 2);
  }

  @Test
  void itsThreadAsksAfterEachHandshakeWhetherToSlowDown() throws InterruptedException {
    BlockingQueue<String> events = new LinkedBlockingQueue<>();
    Executor thread = Handshakes.newWorker(1, () -> events.add("asked"));
    thread.execute(() -> events.add("first"));
    thread.execute(() -> events.add("second"));
    assertThat(List.of(events.take(), events.take(), events.take(), events.take()))
        .containsExactly("first", "asked", "second", "asked");
  }

  private void arrive(int clients) {
    IntStream.range(0, clients).forEach(client -> handshakes.execute(() -> done.add(client)));
  }

  private void finish(int clients) {
    IntStream.range(0, clients).forEach(_ -> worker.remove().run());
    listener.runPendingTasks();
  }
}
