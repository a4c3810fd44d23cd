package org.lattice.document;

/**
 * A conversation is within the {@link Limits}, but this server cannot load it: mostly for lack of
 * memory.
 */
public final class NoRoomException extends RuntimeException {
  public NoRoomException(String conversation) {
    this(conversation, "is too large for a node's memory, which its operator can raise");
  }

  public NoRoomException(String conversation, String why) {
    super(conversation + " " + why, null, false, false);
  }
}
