package org.lattice.domain.program;

import java.util.concurrent.CompletableFuture;

/** The memory for a page of held or refused text. It is not asked for if there is none. */
public interface TextRoom {
  TextRoom UNCOUNTED = _ -> CompletableFuture.allOf();

  /** Listing a {@code little} takes each shard one step, and hardly any memory. */
  CompletableFuture<Void> take(boolean little);
}
