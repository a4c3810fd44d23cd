package org.lattice.trust.pki;

import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import org.bouncycastle.asn1.x509.GeneralName;
import org.lattice.document.Names;

/**
 * Whom a certificate names and what for, from its alternative names: the first DNS name is the
 * domain, and a URI of the form {@code urn:lattice:ROLE} gives the role.
 */
public record Subject(Role role, String domain) {
  /** What a certificate is for. One role never passes for another. */
  public enum Role {
    ROOT,
    SIGNER,
    NODE,
    RELAY;

    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }

    String uri() {
      return "urn:lattice:" + label();
    }
  }

  public static Subject of(X509Certificate certificate) throws CertificateException {
    List<String> uris = names(certificate, GeneralName.uniformResourceIdentifier);
    List<Role> roles =
        Arrays.stream(Role.values()).filter(role -> uris.contains(role.uri())).toList();
    List<String> domains = names(certificate, GeneralName.dNSName);
    if (roles.size() != 1 || domains.isEmpty() || !Names.isDomain(domains.getFirst())) {
      throw new CertificateException("the certificate does not name a Lattice role and domain");
    }
    return new Subject(roles.getFirst(), domains.getFirst());
  }

  private static List<String> names(X509Certificate certificate, Integer kind)
      throws CertificateException {
    Collection<List<?>> names = certificate.getSubjectAlternativeNames();
    return names == null
        ? List.of()
        : names.stream()
            .filter(name -> kind.equals(name.get(0)))
            .map(name -> String.valueOf(name.get(1)))
            .toList();
  }
}
