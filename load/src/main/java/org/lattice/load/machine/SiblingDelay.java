package org.lattice.load.machine;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;

/**
 * Stands at the address where a node's siblings reach it, and holds their traffic for a while each
 * way. Timers on the node's own loops would run late just when it is busy, and a wire does not.
 */
final class SiblingDelay implements Closeable {
  private static final int PIECE_BYTES = 64 << 10;

  /** Past this a sender waits, as it does for a node that reads nothing. */
  private static final int MOST_PIECES = 1024;

  private final ServerSocket listener = new ServerSocket();
  private final InetSocketAddress listen;
  private final InetSocketAddress node;
  private final Duration roundTrip;
  private final ExecutorService threads =
      Executors.newThreadPerTaskExecutor(Thread.ofPlatform().daemon().name("delay").factory());
  private volatile long oneWayNanos;

  /** Without bytes, the end of the stream. */
  private record Piece(long dueNanos, ByteBuffer bytes) {}

  SiblingDelay(InetSocketAddress listen, InetSocketAddress node, Duration roundTrip)
      throws IOException {
    this.listen = listen;
    this.node = node;
    this.roundTrip = roundTrip;
  }

  /** It passes traffic on at once until {@link #impair}. */
  void start() throws IOException {
    listener.bind(resolved(listen));
    threads.execute(this::accept);
  }

  void impair() {
    oneWayNanos = roundTrip.toNanos() / 2;
  }

  @Override
  public void close() throws IOException {
    listener.close();
    threads.shutdownNow();
  }

  private void accept() {
    try {
      while (true) {
        Socket caller = listener.accept();
        threads.execute(() -> join(caller));
      }
    } catch (IOException | RejectedExecutionException _) {
      // The run is over.
    }
  }

  private void join(Socket caller) {
    try (caller;
        var callee = new Socket()) {
      callee.connect(resolved(node));
      var ended = new CountDownLatch(2);
      carry(caller, callee, ended);
      carry(callee, caller, ended);
      ended.await();
    } catch (IOException | InterruptedException | RejectedExecutionException _) {
      // The node is down, or the run is over. Either way the caller is hung up on.
    }
  }

  private static InetSocketAddress resolved(InetSocketAddress address) {
    return new InetSocketAddress(address.getHostString(), address.getPort());
  }

  private void carry(Socket from, Socket to, CountDownLatch ended) throws IOException {
    to.setTcpNoDelay(true);
    var wire = new LinkedBlockingQueue<Piece>(MOST_PIECES);
    Future<?> reading = threads.submit(() -> read(from, wire));
    threads.execute(
        () -> {
          write(wire, to);
          reading.cancel(true);
          ended.countDown();
        });
  }

  private void read(Socket from, BlockingQueue<Piece> wire) {
    byte[] buffer = new byte[PIECE_BYTES];
    try {
      int count;
      do {
        count = readSome(from, buffer);
        wire.put(
            new Piece(
                System.nanoTime() + oneWayNanos, ByteBuffer.wrap(Arrays.copyOf(buffer, count))));
      } while (count > 0);
    } catch (InterruptedException _) {
      // Nobody takes it any more.
    }
  }

  /** 0 at the end, however that came. */
  private static int readSome(Socket from, byte[] buffer) {
    try {
      return Math.max(0, from.getInputStream().read(buffer));
    } catch (IOException _) {
      return 0;
    }
  }

  private static void write(BlockingQueue<Piece> wire, Socket to) {
    try {
      while (true) {
        Piece piece = wire.take();
        Thread.sleep(Duration.ofNanos(piece.dueNanos() - System.nanoTime()));
        if (!piece.bytes().hasRemaining()) {
          to.shutdownOutput();
          return;
        }
        to.getOutputStream().write(piece.bytes().array());
      }
    } catch (IOException | InterruptedException _) {
      // The other direction ends too.
    }
  }
}
