package org.lattice.load;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;

/** While open, Ctrl-C and SIGTERM interrupt the opening thread and wait for it to clean up. */
final class StopOnSignal implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final CountDownLatch closed = new CountDownLatch(1);

  StopOnSignal() {
    Thread owner = Thread.currentThread();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(owner)));
  }

  private void stop(Thread owner) {
    if (closed.getCount() > 0) {
      owner.interrupt();
      var _ = Uninterruptibles.awaitUninterruptibly(closed, PATIENCE);
    }
  }

  @Override
  public void close() {
    closed.countDown();
  }
}
