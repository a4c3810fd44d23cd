package org.lattice.trust.pki;

import java.security.cert.X509Certificate;

/** The root that a chain leads to, and how long it vouches: until a link expires or is revoked. */
public record Validity(X509Certificate root, long notAfterMillis, long revokedMillis) {
  public static final long NEVER = Long.MAX_VALUE;

  public boolean lastsUntil(long atMillis) {
    return atMillis <= notAfterMillis && atMillis < revokedMillis;
  }
}
