package org.lattice.trust.pki;

/** When a chain vouches: inside all its certificates' dates, and before its revocation. */
public record Validity(long notBeforeMillis, long notAfterMillis, long revokedMillis) {
  public static final long NEVER = Long.MAX_VALUE;

  public boolean covers(long atMillis) {
    return atMillis >= notBeforeMillis && atMillis <= notAfterMillis && atMillis < revokedMillis;
  }
}
