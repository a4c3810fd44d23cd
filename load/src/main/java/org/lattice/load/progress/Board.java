package org.lattice.load.progress;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Where a run's parts post their progress. It tells them all when the last has reached a milestone
 * or when one has failed, and its clock is the run's. It knows nothing of the scenario.
 */
public final class Board implements Closeable {
  private final ServerSocket listener = new ServerSocket();
  private final String run;
  private final Set<String> parts;
  private final long originNanos = System.nanoTime();
  private final Map<String, NoteConnection> lines = new HashMap<>();
  private final Set<String> awaited;
  private Map<String, Long> counts = new HashMap<>();
  private Note.@Nullable Failed failure;

  public Board(InetSocketAddress address, String run, Set<String> parts) throws IOException {
    this.run = run;
    this.parts = parts;
    this.awaited = new TreeSet<>(parts);
    listener.bind(address, parts.size());
    Thread.startVirtualThread(this::accept);
  }

  public int port() {
    return listener.getLocalPort();
  }

  private void accept() {
    try {
      while (true) {
        Socket socket = listener.accept();
        Thread.startVirtualThread(() -> serve(socket));
      }
    } catch (IOException e) {
      fail("the board stopped listening: " + e.getMessage());
    }
  }

  private void serve(Socket socket) {
    String part = null;
    try (var line = new NoteConnection(socket)) {
      if (!(line.receive() instanceof Note.Hello hello) || !join(hello, line)) {
        line.send(new Note.Failed("the board belongs to another run, or has this part already"));
        line.awaitHangUp();
        return;
      }
      part = hello.part();
      while (true) {
        switch (line.receive()) {
          case Note.Time time ->
              line.send(new Note.Time(time.partMicros(), micros(), System.currentTimeMillis()));
          case Note.Reached reached -> post(part, reached);
          case Note.Failed(String reason) -> fail(part + ": " + reason);
          case Note.Hello _ -> fail(part + " greeted twice");
        }
      }
    } catch (IOException e) {
      if (part != null) {
        fail(part + " is gone: " + e.getMessage());
      }
    }
  }

  private synchronized boolean join(Note.Hello hello, NoteConnection line) throws IOException {
    if (failure != null) {
      line.send(failure);
    }
    return run.equals(hello.run())
        && parts.contains(hello.part())
        && lines.putIfAbsent(hello.part(), line) == null;
  }

  private synchronized void post(String part, Note.Reached reached) {
    awaited.remove(part);
    reached.counts().forEach((name, count) -> counts.merge(name, count, Long::sum));
    if (awaited.isEmpty()) {
      tellAll(new Note.Reached(reached.milestone(), micros(), counts));
      counts = new HashMap<>();
      awaited.addAll(parts);
    }
  }

  private synchronized void fail(String reason) {
    if (failure == null) {
      failure = new Note.Failed(reason);
      tellAll(failure);
    }
  }

  private void tellAll(Note note) {
    for (NoteConnection line : lines.values()) {
      try {
        line.send(note);
      } catch (IOException _) {
        // The thread that reads this line reports its loss.
      }
    }
  }

  private long micros() {
    return (System.nanoTime() - originNanos) / 1000;
  }

  @Override
  public synchronized void close() throws IOException {
    listener.close();
    for (NoteConnection line : lines.values()) {
      line.close();
    }
  }
}
