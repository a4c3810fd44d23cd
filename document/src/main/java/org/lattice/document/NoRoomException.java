package org.lattice.document;

/** A conversation is within the {@link Limits}, but too large for this server's memory. */
public final class NoRoomException extends RuntimeException {
  public NoRoomException(String conversation) {
    super(
        conversation + " is too large for a node's memory, which its operator can raise",
        null,
        false,
        false);
  }
}
