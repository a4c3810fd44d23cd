package org.lattice.domain.inbox;

import static org.lattice.domain.schedule.Nanos.MILLI;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.lattice.platform.Loop;

/**
 * Begins a crowd's searches a few at a time, in the order in which they came. A search waits for a
 * thread or the loop at each of its steps, and would otherwise wait behind the whole crowd each
 * time. See journal/a-searchs-floor.md.
 */
final class SearchLine {
  /** Enough to keep the search threads and the loop at work. */
  static final int AT_ONCE = 10;

  /** A search that takes longer goes on, but keeps no other from beginning. */
  static final long TURN_NANOS = 100 * MILLI;

  private final Loop loop;
  private final Queue<Turn> waiting = new ArrayDeque<>();
  private final Set<Turn> begun = new HashSet<>();

  private record Turn(Runnable begin, CompletableFuture<?> result) {}

  SearchLine(Loop loop) {
    this.loop = loop;
  }

  void add(Runnable begin, CompletableFuture<?> result) {
    waiting.add(new Turn(begin, result));
    advance();
  }

  private void advance() {
    while (begun.size() < AT_ONCE && !waiting.isEmpty()) {
      Turn turn = waiting.remove();
      if (!turn.result.isDone()) {
        begin(turn);
      }
    }
  }

  private void begin(Turn turn) {
    begun.add(turn);
    Loop.Timer timeout = loop.schedule(TURN_NANOS, () -> end(turn));
    var _ =
        turn.result.whenComplete(
            (_, _) -> {
              timeout.cancel();
              end(turn);
            });
    turn.begin.run();
  }

  private void end(Turn turn) {
    if (begun.remove(turn)) {
      advance();
    }
  }
}
