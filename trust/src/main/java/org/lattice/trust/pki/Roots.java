package org.lattice.trust.pki;

import com.google.common.collect.ImmutableSetMultimap;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.cert.CertPathValidator;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXCertPathValidatorResult;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Trusted roots, each under the domains that it may name, and what they have revoked.
 *
 * @param revokedMillis from when each revoked certificate vouches for nothing
 */
public record Roots(
    ImmutableSetMultimap<String, X509Certificate> byDomain, Map<Issued, Long> revokedMillis) {

  /** A certificate that a root issued. */
  public record Issued(X509Certificate root, BigInteger serial) {}

  /** Checks that the chain leads to a root trusted for the domain, and says when it vouches. */
  public Validity check(String domain, List<X509Certificate> chain) throws CertificateException {
    X509Certificate root = rootOf(domain, chain);
    long notAfter = Long.MAX_VALUE;
    long revoked = Validity.NEVER;
    // Every link is looked up: a sender may pad its chain with the root itself.
    for (X509Certificate certificate : chain) {
      notAfter = Math.min(notAfter, certificate.getNotAfter().toInstant().toEpochMilli());
      if (certificate.getIssuerX500Principal().equals(root.getSubjectX500Principal())) {
        var issued = new Issued(root, certificate.getSerialNumber());
        revoked = Math.min(revoked, revokedMillis.getOrDefault(issued, Validity.NEVER));
      }
    }
    return new Validity(notAfter, revoked);
  }

  private X509Certificate rootOf(String domain, List<X509Certificate> chain)
      throws CertificateException {
    Set<TrustAnchor> anchors = new HashSet<>();
    byDomain.get(domain).forEach(root -> anchors.add(new TrustAnchor(root, null)));
    if (anchors.isEmpty()) {
      throw new CertificateException("no root is trusted for " + domain);
    }
    try {
      var parameters = new PKIXParameters(anchors);
      // History outlives its keys, so dates and revocation are judged later, for a given time.
      parameters.setDate(chain.getFirst().getNotBefore());
      parameters.setRevocationEnabled(false);
      var path = CertificateFactory.getInstance("X.509").generateCertPath(chain);
      var result =
          (PKIXCertPathValidatorResult)
              CertPathValidator.getInstance("PKIX").validate(path, parameters);
      return result.getTrustAnchor().getTrustedCert();
    } catch (GeneralSecurityException e) {
      throw new CertificateException(
          "the certificate does not lead to a root trusted for " + domain, e);
    }
  }
}
