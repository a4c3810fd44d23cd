package org.lattice.platform.meter;

/**
 * Which deltas are traced, and to which of their viewers. Every process works this out for itself,
 * so nothing is added to any message.
 *
 * @param oneIn 0 for none
 */
public record Sampling(int oneIn) {
  public static final Sampling NONE = new Sampling(0);

  /** About so many of a conversation's viewers are followed, however many it has. */
  private static final double VIEWERS = 6;

  /** Stands for a delta. */
  public static long id(long writer, long number) {
    return mix(mix(writer) + number);
  }

  /** What a mark keeps of an id. */
  public static int key(long id) {
    return (int) id;
  }

  /** What a mark keeps of a domain or an address. */
  public static int subject(String name) {
    return name.hashCode();
  }

  public boolean follows(long id) {
    return oneIn > 0 && (id >>> Integer.SIZE) % oneIn == 0;
  }

  /** Whoever is followed as one of many is also followed as one of fewer, as a gateway counts. */
  public static boolean followsViewer(long id, String address, int viewers) {
    return (mix(id + subject(address)) >>> 11) * 0x1p-53 < viewerShare(viewers);
  }

  public static double viewerShare(int viewers) {
    return Math.min(1, VIEWERS / viewers);
  }

  private static long mix(long value) {
    long bits = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return bits ^ (bits >>> 31);
  }
}
