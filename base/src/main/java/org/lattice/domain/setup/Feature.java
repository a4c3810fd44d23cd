package org.lattice.domain.setup;

/**
 * A part of a replica that starts, stops, leads and serves with it. {@code Services} has one list
 * of them. At each change of the log's status, each is told both how it leads and how it serves,
 * whether or not that is news.
 */
public interface Feature {
  /** The ledger has been opened. */
  default void open() {}

  default void setLeading(boolean leading) {}

  default void setServing(boolean serving) {}

  /** The replica's own loop has been closed. */
  default void close() {}
}
