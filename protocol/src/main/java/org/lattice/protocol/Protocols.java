package org.lattice.protocol;

/** The protocol numbers that this build speaks. */
public final class Protocols {
  /** In a client's {@code Hello}. */
  public static final int CLIENT = 1;

  /** In every {@code Packet} between domains. */
  public static final int FEDERATION = 1;

  private Protocols() {}
}
