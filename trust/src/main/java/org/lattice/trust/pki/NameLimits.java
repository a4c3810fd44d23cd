package org.lattice.trust.pki;

import com.google.common.net.InetAddresses;
import java.security.GeneralSecurityException;
import java.security.cert.CertPathValidator;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.bouncycastle.asn1.DEROctetString;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralSubtree;
import org.bouncycastle.asn1.x509.NameConstraints;

/**
 * A root's X.509 name constraints. They protect a browser or program that trusts the root for TLS.
 * Nodes and relays do not rely on them, since a root's owner chooses them: see {@link Roots}.
 */
public final class NameLimits {
  private NameLimits() {}

  /** Permits these DNS names with all below them, and these IP addresses. */
  static NameConstraints of(List<String> hosts) {
    GeneralSubtree[] permitted =
        hosts.stream().distinct().map(NameLimits::subtree).toArray(GeneralSubtree[]::new);
    // A kind of name that is not mentioned at all would be unlimited.
    GeneralSubtree[] excluded =
        hosts.stream().anyMatch(InetAddresses::isInetAddress)
            ? null
            : new GeneralSubtree[] {range("0.0.0.0", (byte) 0), range("::", (byte) 0)};
    return new NameConstraints(permitted, excluded);
  }

  /** Whether a client that enforces the root's limits accepts a certificate that it issued. */
  public static boolean permit(X509Certificate root, X509Certificate issued) {
    try {
      var parameters = new PKIXParameters(Set.of(new TrustAnchor(root, null)));
      parameters.setDate(issued.getNotAfter());
      parameters.setRevocationEnabled(false);
      // The JDK ignores an anchor's constraints, so the root is also a link of the path.
      var path = CertificateFactory.getInstance("X.509").generateCertPath(List.of(issued, root));
      CertPathValidator.getInstance("PKIX").validate(path, parameters);
      return true;
    } catch (GeneralSecurityException e) {
      return false;
    }
  }

  private static GeneralSubtree subtree(String host) {
    return InetAddresses.isInetAddress(host)
        ? range(host, (byte) 0xff)
        : new GeneralSubtree(new GeneralName(GeneralName.dNSName, host));
  }

  /** An address, then a mask of the same length. */
  private static GeneralSubtree range(String address, byte maskByte) {
    byte[] start = InetAddresses.forString(address).getAddress();
    byte[] range = Arrays.copyOf(start, 2 * start.length);
    Arrays.fill(range, start.length, range.length, maskByte);
    return new GeneralSubtree(new GeneralName(GeneralName.iPAddress, new DEROctetString(range)));
  }
}
