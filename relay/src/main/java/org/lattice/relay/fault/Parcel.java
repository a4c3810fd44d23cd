package org.lattice.relay.fault;

/** A frame on its way from one domain to another. Its copies share one parcel. */
public final class Parcel {
  /** Roughly what the objects around a stored frame take. */
  private static final int OVERHEAD_BYTES = 256;

  private final String from;
  private final String to;
  private final byte[] frame;

  public Parcel(String from, String to, byte[] frame) {
    this.from = from;
    this.to = to;
    this.frame = frame;
  }

  public String from() {
    return from;
  }

  public String to() {
    return to;
  }

  public byte[] frame() {
    return frame;
  }

  /** What a stored copy counts against a memory limit. */
  public long weight() {
    return OVERHEAD_BYTES + (long) frame.length;
  }
}
