package org.lattice.client;

import com.google.protobuf.ByteString;
import org.lattice.document.Delta;

/** Hears what becomes of deltas, on the client's loop, even after their conversation is closed. */
public interface WriterListener {
  /** The writer's deltas up to {@code number} no longer depend on this device. */
  default void held(long writer, long number) {}

  /** The delta is in the history for good. Called once for each delta. */
  default void saved(Delta delta, long version, ByteString hash) {}

  /**
   * These deltas will never be applied. {@link Unsaved#text} is all that was typed in them. An open
   * conversation's document still shows them, in place, until it is loaded again.
   */
  default void refused(Unsaved edits, String code, String reason) {}
}
