package org.lattice.simulation.check;

import com.google.errorprone.annotations.FormatMethod;

/** A server did something that the promises rule out. An error, so that no server catches it. */
public final class BrokenPromise extends AssertionError {
  public BrokenPromise(String message) {
    super(message);
  }

  @FormatMethod
  public static void require(boolean kept, String format, Object... arguments) {
    if (!kept) {
      throw new BrokenPromise(format.formatted(arguments));
    }
  }
}
