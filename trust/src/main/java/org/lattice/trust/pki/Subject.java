package org.lattice.trust.pki;

import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import org.lattice.document.Names;

/**
 * Whom a certificate names and what for, from its one alternative name of the form {@code
 * urn:lattice:ROLE:DOMAIN}.
 */
public record Subject(Role role, String domain) {
  private static final String PREFIX = "urn:lattice:";
  private static final Integer URI_NAME = 6;

  /** What a certificate is for. One role never passes for another. */
  public enum Role {
    ROOT,
    SIGNER,
    NODE,
    RELAY;

    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public static Subject of(X509Certificate certificate) throws CertificateException {
    List<String> uris = new ArrayList<>();
    Collection<List<?>> names = certificate.getSubjectAlternativeNames();
    for (List<?> name : names == null ? List.<List<?>>of() : names) {
      if (URI_NAME.equals(name.get(0))
          && name.get(1) instanceof String uri
          && uri.startsWith(PREFIX)) {
        uris.add(uri);
      }
    }
    if (uris.size() == 1) {
      String uri = uris.getFirst();
      String domain = uri.substring(uri.lastIndexOf(':') + 1);
      for (Role role : Role.values()) {
        var subject = new Subject(role, domain);
        if (subject.uri().equals(uri) && Names.isDomain(domain)) {
          return subject;
        }
      }
    }
    throw new CertificateException("the certificate does not name one Lattice domain");
  }

  String uri() {
    return PREFIX + role.label() + ":" + domain;
  }
}
