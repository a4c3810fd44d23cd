package org.lattice.node.http;

import java.util.concurrent.atomic.LongAdder;
import org.lattice.domain.budget.Budget;
import org.lattice.domain.budget.Pool;
import org.lattice.platform.Loop;

/** What all of a server's connections together hold now, and have done so far. Thread safe. */
public final class Traffic {
  /** Its lock guards it, its claims and {@link #queuedOutputBytes}. */
  final Pool memory;

  final Places places;

  /** How long a connection may wait for its next request to begin. */
  final long idleNanos;

  final LongAdder requests = new LongAdder();
  final LongAdder framesReceived = new LongAdder();
  final LongAdder framesSent = new LongAdder();
  final LongAdder connectionsShed = new LongAdder();
  long queuedOutputBytes;

  /** The loop decides whom to shed. It is one of the sockets', so a busy node delays nothing. */
  Traffic(Loop loop, Budget budget, AcceptLimits limits, long idleNanos) {
    this.idleNanos = idleNanos;
    places = new Places(limits, connectionsShed);
    memory =
        new Pool(task -> loop.execute(() -> locked(task)), budget.connections(), "connections");
  }

  public int connections() {
    return places.open();
  }

  public long queuedOutputBytes() {
    synchronized (memory) {
      return queuedOutputBytes;
    }
  }

  public long requests() {
    return requests.sum();
  }

  public long framesReceived() {
    return framesReceived.sum();
  }

  public long framesSent() {
    return framesSent.sum();
  }

  /** Connections closed to stay within a limit on connections, memory or waiting. */
  public long connectionsShed() {
    return connectionsShed.sum();
  }

  private void locked(Runnable task) {
    synchronized (memory) {
      task.run();
    }
  }
}
