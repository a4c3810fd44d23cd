package org.lattice.node;

import static java.util.stream.Collectors.toSet;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.lattice.trust.folder.KeysFolder;
import org.lattice.trust.folder.RevocationCheck;

/** How an operator's tools, which have a node's configuration, recognise that domain's nodes. */
public final class ClientTls {
  private ClientTls() {}

  public static SslContext forNetty(NodeConfig config) throws IOException {
    return SslContextBuilder.forClient().trustManager(trust(config)).build();
  }

  public static SSLContext forJdk(NodeConfig config) throws IOException {
    var builder = SslContextBuilder.forClient().sslProvider(SslProvider.JDK);
    return ((JdkSslContext) builder.trustManager(trust(config)).build()).context();
  }

  /** A stolen node's certificate must not get the admin secret from these tools. */
  private static TrustManagerFactory trust(NodeConfig config) throws IOException {
    try {
      var anchors = authorities(config).stream().map(root -> new TrustAnchor(root, null));
      var parameters = new PKIXBuilderParameters(anchors.collect(toSet()), null);
      parameters.setRevocationEnabled(false); // That would demand a list from every authority.
      if (config.listening().certificate() == null) {
        parameters.addCertPathChecker(new RevocationCheck(new KeysFolder(config.paths().keys())));
      }
      var factory = TrustManagerFactory.getInstance("PKIX");
      factory.init(new CertPathTrustManagerParameters(parameters));
      return factory;
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot set up TLS: " + e.getMessage(), e);
    }
  }

  private static List<X509Certificate> authorities(NodeConfig config) throws IOException {
    NodeConfig.Certificate certificate = config.listening().certificate();
    if (certificate == null) {
      return List.of(new KeysFolder(config.paths().keys()).root());
    }
    // The chain is included for an organisation's own authority, which Java may not know.
    List<X509Certificate> all = new ArrayList<>(read(certificate.chain()));
    try {
      var system = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      system.init((KeyStore) null);
      all.addAll(List.of(((X509TrustManager) system.getTrustManagers()[0]).getAcceptedIssuers()));
      return all;
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot read Java's trusted certificates", e);
    }
  }

  static List<X509Certificate> read(Path chain) throws IOException {
    try (InputStream in = Files.newInputStream(chain)) {
      return CertificateFactory.getInstance("X.509").generateCertificates(in).stream()
          .map(X509Certificate.class::cast)
          .toList();
    } catch (GeneralSecurityException e) {
      throw new IOException(chain + ": " + e.getMessage(), e);
    }
  }
}
