package org.lattice.domain.program;

/** A call named a version after the newest. */
final class NoSuchVersionException extends IllegalArgumentException {
  private final long version;

  NoSuchVersionException(long version, String message) {
    super(message);
    this.version = version;
  }

  long version() {
    return version;
  }
}
