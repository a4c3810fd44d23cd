package org.lattice.trust.pki;

import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;

/** A private key and its certificates, the key's own first. */
public record Credential(PrivateKey key, List<X509Certificate> chain) {
  public Credential {
    chain = List.copyOf(chain);
  }

  public X509Certificate certificate() {
    return chain.getFirst();
  }

  /** Leaves the key out. */
  @Override
  public String toString() {
    return "credential " + Certificates.serial(certificate());
  }
}
