package org.lattice.node;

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
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.lattice.trust.folder.KeysFolder;

/** How an operator's tools, which have a node's configuration, recognise that domain's nodes. */
public final class ClientTls {
  private ClientTls() {}

  public static SslContext forNetty(NodeConfig config) throws IOException {
    return SslContextBuilder.forClient().trustManager(authorities(config)).build();
  }

  public static SSLContext forJdk(NodeConfig config) throws IOException {
    var builder = SslContextBuilder.forClient().sslProvider(SslProvider.JDK);
    return ((JdkSslContext) builder.trustManager(authorities(config)).build()).context();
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
