package org.lattice.protocol;

/** History that no correct host sends. The message names the fault and holds no user's text. */
public final class BadHistoryException extends Exception {
  public BadHistoryException(String message) {
    super(message, null, false, false);
  }

  @Override
  public String getMessage() {
    return String.valueOf(super.getMessage());
  }
}
