package org.lattice.domain.rewind;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/** Runs work that would hold up the loop somewhere else. Its result completes on the loop. */
public interface Aside {
  <T> CompletableFuture<T> run(Callable<T> work);
}
