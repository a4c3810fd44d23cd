package org.lattice.node.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.Channel;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Does the key exchange and signature of each TLS handshake away from the loop, in order of
 * arrival, so that those who are typing never wait behind a crowd. While many handshakes wait, no
 * connection is accepted. Netty skips the work for a client that has given up.
 */
final class Handshakes implements Executor {
  static final int MOST_WAITING = 128;

  /** node.options gives it a third of a core on which the loop is never idle. */
  private static final int PRIORITY = 2;

  private static final long SLOW_GAP_NANOS = MILLISECONDS.toNanos(40);

  private final Channel listener;
  private final Executor worker;
  private int waiting;

  Handshakes(Channel listener, Executor worker) {
    this.listener = listener;
    this.worker = worker;
  }

  /** Threads that end when they are idle, and so need no closing. They pause while slow. */
  @SuppressWarnings("ThreadPriorityCheck") // It only divides a full core.
  static Executor newWorker(int count, BooleanSupplier slow) {
    var threads = Thread.ofPlatform().name("handshakes").daemon().priority(PRIORITY).factory();
    var pool =
        new ThreadPoolExecutor(count, count, 60, SECONDS, new LinkedBlockingQueue<>(), threads) {
          @Override
          protected void afterExecute(Runnable handshake, @Nullable Throwable failure) {
            if (slow.getAsBoolean()) {
              LockSupport.parkNanos(count * SLOW_GAP_NANOS);
            }
          }
        };
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  @Override
  public synchronized void execute(Runnable handshake) {
    if (++waiting == MOST_WAITING) {
      listener.config().setAutoRead(false);
    }
    worker.execute(
        () -> {
          try {
            handshake.run();
            listener.eventLoop().execute(this::done);
          } catch (RejectedExecutionException _) {
            // The loop has closed.
          }
        });
  }

  private synchronized void done() {
    if (--waiting == MOST_WAITING / 2) {
      listener.config().setAutoRead(true);
    }
  }
}
