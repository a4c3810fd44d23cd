package org.lattice.domain.budget;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A few places for work, shared among owners. An owner has one at a time, and then goes to the back
 * of the line, so however much one brings it holds up only itself. The work that waits is bounded
 * by its callers' shares of memory.
 *
 * @param <O> what tells owners apart
 */
public final class Workplaces<O> {
  private record Turn<O>(O owner, CompletableFuture<Void> start) {}

  /** The first turn of each owner that has no place. */
  private final ArrayDeque<Turn<O>> line = new ArrayDeque<>();

  /** The later turns of each owner that has a place or is in the line. */
  private final Map<O, ArrayDeque<Turn<O>>> later = new HashMap<>();

  private int free;
  private boolean starting;

  public Workplaces(int places) {
    free = places;
  }

  /** The work has its place until its result completes, which must be on the same thread. */
  public <T> CompletableFuture<T> run(O owner, Supplier<CompletableFuture<T>> work) {
    Turn<O> turn = new Turn<>(owner, new CompletableFuture<>());
    CompletableFuture<T> result =
        turn.start().thenCompose(_ -> work.get()).whenComplete((_, _) -> finished(owner));
    ArrayDeque<Turn<O>> own = later.putIfAbsent(owner, new ArrayDeque<>(2));
    (own == null ? line : own).add(turn);
    startSome();
    return result;
  }

  private void finished(O owner) {
    free++;
    later.computeIfPresent(owner, (_, own) -> own.isEmpty() ? null : advance(own));
    startSome();
  }

  private ArrayDeque<Turn<O>> advance(ArrayDeque<Turn<O>> own) {
    line.add(own.remove());
    return own;
  }

  /** Work that ends at once comes back here, and must not deepen the stack. */
  private void startSome() {
    if (!starting) {
      starting = true;
      while (free > 0 && !line.isEmpty()) {
        free--;
        line.remove().start().complete(null);
      }
      starting = false;
    }
  }
}
