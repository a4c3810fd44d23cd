package org.lattice.load.support;

/** A run cannot start or go on. The message is for the person who started it. */
public final class BenchException extends RuntimeException {
  public BenchException(String message) {
    super(message);
  }

  public BenchException(String message, Throwable cause) {
    super(message, cause);
  }
}
