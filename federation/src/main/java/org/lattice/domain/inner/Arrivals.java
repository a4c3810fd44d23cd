package org.lattice.domain.inner;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.ObjIntConsumer;
import org.lattice.domain.proto.InnerProto.Inner;
import org.lattice.domain.schedule.LiveWork;
import org.lattice.platform.Loop;
import org.lattice.platform.Siblings;

/**
 * Passes inner links' messages to a leader, in order, until its term ends. A full loop runs only a
 * few tasks in each turn, so with a task for each message, all others would wait behind them.
 */
public final class Arrivals implements Siblings.Receiver {
  private final Queue<Waiting> waiting = new ArrayDeque<>();
  private final Loop loop;
  private final LiveWork work;
  private boolean ended;

  /** Each takes a message and its sender's address. One of several homes has both ends. */
  ObjIntConsumer<Inner> forHome = (_, _) -> {};

  ObjIntConsumer<Inner> fromHome = (_, _) -> {};

  private record Waiting(Runnable pass, long sinceNanos) {}

  public Arrivals(Loop term) {
    this.loop = term;
    this.work = new LiveWork(term, this::passOne);
    term.whenClosed(
        () -> {
          ended = true;
          waiting.clear();
        });
  }

  @Override
  public void receive(int address, byte[] message) {
    if (!ended) {
      waiting.add(new Waiting(() -> pass(InnerSession.parse(message), address), loop.nanos()));
      work.request();
    }
  }

  /** How long the oldest has waited. */
  public long waitNanos() {
    return waiting.isEmpty() ? 0 : loop.nanos() - waiting.element().sinceNanos();
  }

  private boolean passOne() {
    Waiting next = waiting.poll();
    if (next != null) {
      next.pass().run();
    }
    return next != null;
  }

  private void pass(Inner message, int address) {
    (message.getCall() || message.getBatch().hasHolding() ? fromHome : forHome)
        .accept(message, address);
  }
}
