package org.lattice.domain.rewind;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/**
 * Runs one account's work that would hold up the loop somewhere else. Its result completes on the
 * loop. Those of the same account are equal.
 */
public interface Aside {
  <T> CompletableFuture<T> run(Callable<T> work);
}
