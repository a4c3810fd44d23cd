package org.lattice.trust.pki;

/** How long a chain vouches: until one of its certificates expires, or it is revoked. */
public record Validity(long notAfterMillis, long revokedMillis) {
  public static final long NEVER = Long.MAX_VALUE;

  public boolean lastsUntil(long atMillis) {
    return atMillis <= notAfterMillis && atMillis < revokedMillis;
  }
}
