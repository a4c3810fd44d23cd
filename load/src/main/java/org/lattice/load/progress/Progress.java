package org.lattice.load.progress;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.lattice.load.support.BenchException;

/** One part's connection to the board. */
public final class Progress implements Closeable {
  /** Machines start in any order, and the board's may be the last. */
  private static final Duration JOIN_PATIENCE = Duration.ofMinutes(5);

  private final NoteConnection line;
  private final RunClock clock = new RunClock(System::nanoTime);
  private final BlockingQueue<Note> news = new LinkedBlockingQueue<>();
  private final CompletableFuture<String> failure = new CompletableFuture<>();
  private volatile boolean finishing;

  private Progress(NoteConnection line) {
    this.line = line;
  }

  /** {@code clockEvery} is how often the part reads the board's clock. */
  public static Progress join(InetSocketAddress board, String run, String part, Duration clockEvery)
      throws IOException, InterruptedException {
    var progress = new Progress(new NoteConnection(connect(board)));
    progress.line.send(new Note.Hello(run, part));
    Thread.ofPlatform().daemon().name("board-news").start(progress::listen);
    Thread.ofPlatform().daemon().name("board-clock").start(() -> progress.askTime(clockEvery));
    return progress;
  }

  private static Socket connect(InetSocketAddress board) throws InterruptedException {
    long start = System.nanoTime();
    while (true) {
      try {
        return new Socket(board.getHostString(), board.getPort());
      } catch (IOException e) {
        if (System.nanoTime() - start > JOIN_PATIENCE.toNanos()) {
          throw new BenchException("cannot reach the board at " + board + ": " + e, e);
        }
        Thread.sleep(250);
      }
    }
  }

  public RunClock clock() {
    return clock;
  }

  /** Completes, with the reason, when any part has failed or the board is lost. */
  public CompletableFuture<String> failure() {
    return failure;
  }

  /** Waits until every part has reached the milestone. */
  Note.Reached reach(String milestone, Map<String, Long> counts)
      throws IOException, InterruptedException {
    line.send(new Note.Reached(milestone, clock.micros(), counts));
    return switch (news.take()) {
      case Note.Reached reached -> reached;
      case Note.Failed(String reason) -> throw new BenchException(reason);
      case Note other -> throw new IOException("the board said " + other);
    };
  }

  /** The next milestone is the last, after which other parts leave without having failed. */
  void finishing() {
    finishing = true;
  }

  /** Tells the other parts why this one gives up. */
  public void fail(String reason) {
    try {
      line.send(new Note.Failed(reason));
    } catch (IOException _) {
      // They learn of it from the lost connection.
    }
  }

  private void listen() {
    try {
      while (true) {
        switch (line.receive()) {
          case Note.Time time -> clock.adjust(time);
          case Note.Failed failed -> end(failed);
          case Note other -> news.add(other);
        }
      }
    } catch (IOException e) {
      end(new Note.Failed("lost the board: " + e.getMessage()));
    }
  }

  private void end(Note.Failed failed) {
    news.add(failed);
    if (!finishing) {
      failure.complete(failed.reason());
    }
  }

  private void askTime(Duration every) {
    try {
      while (true) {
        line.send(new Note.Time(clock.localMicros(), 0, 0));
        Thread.sleep(every);
      }
    } catch (IOException | InterruptedException _) {
      // The listening thread reports a lost board.
    }
  }

  @Override
  public void close() throws IOException {
    line.close();
  }
}
