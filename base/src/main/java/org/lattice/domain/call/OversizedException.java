package org.lattice.domain.call;

/** A call's change is too large for one log entry. Nothing has changed. */
public final class OversizedException extends IllegalArgumentException {
  public OversizedException() {
    super("That is too much to change at once. Send fewer items in each call.");
  }
}
