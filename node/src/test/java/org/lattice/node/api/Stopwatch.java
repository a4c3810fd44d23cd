package org.lattice.node.api;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.util.Arrays;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;

/**
 * Times calls to a node, and how long they keep its loop from everyone else: the longest wait for
 * {@code /health}, which another connection asks for again and again meanwhile.
 */
final class Stopwatch {
  static final int REPEATS = 9;

  private static final byte[] PROBE = "GET /health HTTP/1.1\r\nHost: x\r\n\r\n".getBytes(US_ASCII);
  private static final long PROBE_GAP_NANOS = MICROSECONDS.toNanos(500);

  private final URI node;
  private final String data;
  private volatile boolean probing;

  interface Work {
    /** The first round is 0. */
    void run(int round) throws Exception;
  }

  Stopwatch(URI node, String data) {
    this.node = node;
    this.data = data;
    System.out.printf(
        "%n%-34s %9s %9s %9s %9s%n", data, "first ms", "its hold", "median ms", "its hold");
  }

  void time(String name, Work work) throws Exception {
    time(name, REPEATS, work);
  }

  void time(String name, int repeats, Work work) throws Exception {
    double[] took = new double[1 + repeats];
    double[] held = new double[1 + repeats];
    for (int round = 0; round <= repeats; round++) {
      try (Socket socket = new Socket(node.getHost(), node.getPort())) {
        InputStream in = new BufferedInputStream(socket.getInputStream());
        ask(socket, in);
        probing = true;
        FutureTask<Double> probe = new FutureTask<>(() -> longestWaitMillis(socket, in));
        Thread.ofPlatform().name("probe of " + data).daemon().start(probe);
        long start = System.nanoTime();
        work.run(round);
        took[round] = (System.nanoTime() - start) / 1e6;
        probing = false;
        held[round] = probe.get();
      }
    }
    System.out.printf(
        "%-34s %9.1f %9.1f %9.1f %9.1f%n", name, took[0], held[0], median(took), median(held));
  }

  private double longestWaitMillis(Socket socket, InputStream in) throws IOException {
    long longest = 0;
    do {
      long start = System.nanoTime();
      ask(socket, in);
      longest = Math.max(longest, System.nanoTime() - start);
      LockSupport.parkNanos(PROBE_GAP_NANOS);
    } while (probing);
    return longest / 1e6;
  }

  /** The answer is one flat JSON object. */
  private static void ask(Socket socket, InputStream in) throws IOException {
    socket.getOutputStream().write(PROBE);
    for (int next = in.read(); next != '}'; next = in.read()) {
      if (next < 0) {
        throw new EOFException("the node closed the connection");
      }
    }
  }

  /** Of the rounds after the first, if there are any. */
  private static double median(double[] rounds) {
    double[] later = Arrays.stream(rounds).skip(rounds.length > 1 ? 1 : 0).sorted().toArray();
    return later[later.length / 2];
  }
}
