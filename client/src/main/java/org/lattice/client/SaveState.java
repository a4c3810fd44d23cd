package org.lattice.client;

/** How far a conversation's least advanced edit has come. */
public enum SaveState {
  /** Lost if this process ends without keeping {@link Client#unsaved}. */
  ON_DEVICE,
  /** In the replicated outbox of the writer's own server, waiting for the host. */
  HELD,
  /** In the host's history. */
  SAVED,
  /** Never to be saved. It lasts until the next edit; {@link WriterListener#refused} has them. */
  REFUSED
}
