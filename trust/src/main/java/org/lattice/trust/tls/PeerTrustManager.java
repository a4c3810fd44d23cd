package org.lattice.trust.tls;

import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;

/** Applies one rule to clients and servers alike. It judges who the peer is, not its address. */
public final class PeerTrustManager extends X509ExtendedTrustManager {
  /** Throws, with a reason for the operator, unless the peer is welcome. */
  public interface Rule {
    void check(List<X509Certificate> chain) throws CertificateException;
  }

  private static final int MOST_CERTIFICATES = 4;
  private static final int MOST_CERTIFICATE_BYTES = 8 << 10;

  private final Rule rule;

  public PeerTrustManager(Rule rule) {
    this.rule = rule;
  }

  private void check(X509Certificate[] chain) throws CertificateException {
    if (chain.length == 0) {
      throw new CertificateException("the peer sent no certificate");
    }
    // Before anything looks at names: the JDK compares them in time that is quadratic in their
    // length.
    if (chain.length > MOST_CERTIFICATES) {
      throw new CertificateException("the peer's chain is too long");
    }
    for (X509Certificate certificate : chain) {
      if (certificate.getEncoded().length > MOST_CERTIFICATE_BYTES) {
        throw new CertificateException("the peer's certificate is too large");
      }
    }
    rule.check(List.of(chain));
  }

  /** None: a peer has one certificate to offer, and need not learn whom else we trust. */
  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return new X509Certificate[0];
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
    check(chain);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket)
      throws CertificateException {
    check(chain);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine)
      throws CertificateException {
    check(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
    check(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket)
      throws CertificateException {
    check(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine)
      throws CertificateException {
    check(chain);
  }
}
