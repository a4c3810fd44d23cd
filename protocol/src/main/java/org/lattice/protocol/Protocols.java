package org.lattice.protocol;

/** The protocol numbers that this build speaks. */
public final class Protocols {
  /** In a client's {@code Hello}. */
  public static final int CLIENT = 1;

  /** In every {@code Envelope} between domains. */
  public static final int FEDERATION = 2;

  /** The longest that a client or a peer may be asked to gather changes for. */
  public static final int LONGEST_GATHER_MILLIS = 700;

  private Protocols() {}
}
