package org.lattice.relay;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.lattice.network.NettyLoop;

/** Passes tasks from one loop to another, in order. A turn's tasks cost the other one wake-up. */
final class Handover {
  static final long MOST_BYTES = 16 << 20;

  private static final int FRAME_OVERHEAD_BYTES = 100;

  private final NettyLoop from;
  private final NettyLoop to;
  private final AtomicLong waitingBytes = new AtomicLong();
  private List<Runnable> batch = new ArrayList<>();
  private long batchBytes;

  Handover(NettyLoop from, NettyLoop to) {
    this.from = from;
    this.to = to;
  }

  void pass(Runnable task) {
    if (batch.isEmpty()) {
      from.atEndOfTurn(this::flush);
    }
    batch.add(task);
  }

  /** While the other loop is far behind the frame is dropped, as a full socket would drop it. */
  void passFrame(byte[] frame, Runnable task) {
    if (waitingBytes.get() + batchBytes < MOST_BYTES) {
      batchBytes += FRAME_OVERHEAD_BYTES + frame.length;
      pass(task);
    }
  }

  private void flush() {
    List<Runnable> tasks = batch;
    long bytes = batchBytes;
    batch = new ArrayList<>();
    batchBytes = 0;
    waitingBytes.addAndGet(bytes);
    to.execute(
        () -> {
          waitingBytes.addAndGet(-bytes);
          tasks.forEach(to::guard);
        });
  }
}
