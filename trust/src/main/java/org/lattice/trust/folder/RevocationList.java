package org.lattice.trust.folder;

import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.cert.X509CRL;
import java.security.cert.X509CRLEntry;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** An X.509 revocation list, and the root whose signature on it has been checked. */
public record RevocationList(X509Certificate root, X509CRL list) {

  /** Empty if the list names none of the roots as its issuer. */
  static Optional<RevocationList> check(Pem.Block block, Collection<X509Certificate> roots)
      throws KeysException {
    X509CRL list = block.revocationList();
    GeneralSecurityException failure = null;
    for (X509Certificate root : roots) {
      if (root.getSubjectX500Principal().equals(list.getIssuerX500Principal())) {
        try {
          list.verify(root.getPublicKey());
          return Optional.of(new RevocationList(root, list));
        } catch (GeneralSecurityException e) {
          failure = e;
        }
      }
    }
    if (failure != null) {
      throw new KeysException(block.place() + ": the list was not signed by its root", failure);
    }
    return Optional.empty();
  }

  /** From when each serial number is revoked. */
  public Map<BigInteger, Instant> entries() {
    Map<BigInteger, Instant> entries = new TreeMap<>();
    Set<? extends X509CRLEntry> revoked = list.getRevokedCertificates();
    if (revoked != null) {
      revoked.forEach(e -> entries.put(e.getSerialNumber(), e.getRevocationDate().toInstant()));
    }
    return entries;
  }

  /** Whether this revokes all that the other does, and no later. */
  boolean includes(RevocationList other) {
    Map<BigInteger, Instant> own = entries();
    return other.entries().entrySet().stream()
        .allMatch(e -> !own.getOrDefault(e.getKey(), Instant.MAX).isAfter(e.getValue()));
  }
}
