package org.lattice.network;

import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;

/** How servers' connections are protected: by mutual TLS, or by never leaving the machine. */
public final class Security {
  private static final Integer DNS_NAME = 2;

  private record Contexts(SslContext dialing, SslContext listening) {}

  private final @Nullable Contexts tls;

  private Security(@Nullable Contexts tls) {
    this.tls = tls;
  }

  /** Plain text, in which a peer is taken at its word. Both ends must be on loopback. */
  public static Security loopbackOnly() {
    return new Security(null);
  }

  /** Mutual TLS 1.3. A peer is known by the first DNS name of its certificate. */
  public static Security tls(KeyManager keys, TrustManager trust) throws SSLException {
    // Peers are checked by that name, which need not be the name of their machine.
    SslContextBuilder dialing =
        SslContextBuilder.forClient().keyManager(keys).endpointIdentificationAlgorithm(null);
    SslContextBuilder listening = SslContextBuilder.forServer(keys).clientAuth(ClientAuth.REQUIRE);
    return new Security(new Contexts(build(dialing, trust), build(listening, trust)));
  }

  private static SslContext build(SslContextBuilder builder, TrustManager trust)
      throws SSLException {
    return builder
        .trustManager(trust)
        .sslProvider(SslProvider.OPENSSL)
        .protocols("TLSv1.3")
        .build();
  }

  /** Refuses to listen on, or dial, an address that would expose plain text. */
  void check(InetSocketAddress address) throws IOException {
    if (tls == null && !address.getAddress().isLoopbackAddress()) {
      throw new IOException(address.getHostString() + " is not on loopback, so it needs TLS");
    }
  }

  void protect(Channel channel, boolean dialing) {
    if (tls != null) {
      SslContext context = dialing ? tls.dialing() : tls.listening();
      channel.pipeline().addLast(context.newHandler(channel.alloc()));
    }
  }

  /** The name that the peer has proved, or null in plain text. */
  static @Nullable String peerName(Channel channel) throws IOException {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    if (tls == null) {
      return null;
    }
    var leaf = (X509Certificate) tls.engine().getSession().getPeerCertificates()[0];
    try {
      Collection<List<?>> names = leaf.getSubjectAlternativeNames();
      for (List<?> name : names == null ? List.<List<?>>of() : names) {
        if (DNS_NAME.equals(name.get(0))) {
          return (String) name.get(1);
        }
      }
    } catch (CertificateParsingException e) {
      throw new IOException("the peer's certificate is malformed", e);
    }
    throw new SSLPeerUnverifiedException("the peer's certificate has no DNS name");
  }
}
