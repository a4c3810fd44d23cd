package org.lattice.trust.folder;

import java.math.BigInteger;
import java.security.cert.CertPathValidatorException;
import java.security.cert.Certificate;
import java.security.cert.PKIXCertPathChecker;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.Set;

/** For an ordinary TLS client that trusts a folder's root: refuses what that root has revoked. */
public final class RevocationCheck extends PKIXCertPathChecker {
  private final Set<BigInteger> revoked;

  public RevocationCheck(KeysFolder folder) throws KeysException {
    revoked = Inventory.revoked(folder).keySet();
  }

  @Override
  public void check(Certificate certificate, Collection<String> unresolved)
      throws CertPathValidatorException {
    if (revoked.contains(((X509Certificate) certificate).getSerialNumber())) {
      throw new CertPathValidatorException("its certificate has been revoked");
    }
  }

  @Override
  public void init(boolean forward) {}

  @Override
  public boolean isForwardCheckingSupported() {
    return true;
  }

  @Override
  public Set<String> getSupportedExtensions() {
    return Set.of();
  }
}
