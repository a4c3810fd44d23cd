package org.lattice.load.support;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.util.Collection;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** Runs a blocking task for many items at once. */
public final class Parallel {
  /** What to do for one item. */
  public interface Task<T> {
    void run(T item) throws IOException, InterruptedException;
  }

  private Parallel() {}

  /** Returns when all are done. The first failure interrupts the rest, and is thrown. */
  public static <T> void forEach(Collection<T> items, Task<T> task)
      throws IOException, InterruptedException {
    ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    try {
      var done = new ExecutorCompletionService<@Nullable Void>(threads);
      for (T item : items) {
        var _ =
            done.submit(
                () -> {
                  task.run(item);
                  return null;
                });
      }
      for (int left = items.size(); left > 0; left--) {
        done.take().get();
      }
    } catch (ExecutionException e) {
      Throwable cause = e.getCause() == null ? e : e.getCause();
      Throwables.throwIfInstanceOf(cause, IOException.class);
      Throwables.throwIfUnchecked(cause);
      throw new IllegalStateException(cause);
    } finally {
      threads.shutdownNow();
    }
  }
}
