package org.lattice.node;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Lists;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.lattice.trust.folder.CertificateFiles;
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

  /** A proxy may show users a certificate of which the node's configuration knows nothing. */
  private static List<X509Certificate> authorities(NodeConfig config)
      throws IOException, GeneralSecurityException {
    var system = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    system.init((KeyStore) null);
    List<X509Certificate> all =
        Lists.newArrayList(((X509TrustManager) system.getTrustManagers()[0]).getAcceptedIssuers());
    NodeConfig.Listening own = config.listening();
    if (own.certificate() == null) {
      all.add(new KeysFolder(config.paths().keys()).root());
    } else {
      // For an organisation's own authority, which Java may not know.
      all.addAll(CertificateFiles.certificates(own.certificate().chain()));
    }
    if (own.authority() != null) {
      all.addAll(CertificateFiles.certificates(own.authority()));
    }
    return all;
  }
}
