package org.lattice.platform;

import org.jspecify.annotations.Nullable;

/**
 * The disk or the store failed. The replicated log hears of every such failure and repairs it, so
 * other code only has to abandon its task.
 */
public final class StorageException extends RuntimeException {
  private final boolean damaged;

  private StorageException(String message, @Nullable Throwable cause, boolean damaged) {
    super(message, cause);
    this.damaged = damaged;
  }

  /** What is stored is not what was written. */
  public static StorageException damaged(String what, @Nullable Throwable cause) {
    return new StorageException(what, cause, true);
  }

  /** A failure that may pass, such as a full disk. */
  public static StorageException unavailable(String why, @Nullable Throwable cause) {
    return new StorageException(why, cause, false);
  }

  public boolean isDamage() {
    return damaged;
  }
}
