package org.lattice.platform;

import org.jspecify.annotations.Nullable;

/**
 * The disk or the store failed. The replicated log hears of every such failure and repairs it, so
 * other code only has to abandon its task.
 */
public final class StorageException extends RuntimeException {
  /** What the failure says of the stored data. */
  public enum Kind {
    DAMAGED,
    UNREADABLE,
    UNAVAILABLE
  }

  private final Kind kind;

  private StorageException(String message, @Nullable Throwable cause, Kind kind) {
    super(message, cause);
    this.kind = kind;
  }

  /** What is stored is not what was written. */
  public static StorageException damaged(String what, @Nullable Throwable cause) {
    return new StorageException(what, cause, Kind.DAMAGED);
  }

  /** A read failed. A bad sector does so for good, and a loose cable only for a while. */
  public static StorageException unreadable(String what, @Nullable Throwable cause) {
    return new StorageException(what, cause, Kind.UNREADABLE);
  }

  /** A failure that may pass, such as a full disk. */
  public static StorageException unavailable(String why, @Nullable Throwable cause) {
    return new StorageException(why, cause, Kind.UNAVAILABLE);
  }

  public Kind kind() {
    return kind;
  }
}
