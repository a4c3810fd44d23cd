package org.lattice.network;

import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;
import org.lattice.trust.pki.Subject;

/** How servers' connections are protected: by mutual TLS, or by never leaving the machine. */
public final class Security {

  private record Contexts(SslContext dialing, SslContext listening, X509TrustManager trust) {}

  private final @Nullable Contexts tls;

  private Security(@Nullable Contexts tls) {
    this.tls = tls;
  }

  /** Plain text, in which a peer is taken at its word. Both ends must be on loopback. */
  public static Security loopbackOnly() {
    return new Security(null);
  }

  /** Mutual TLS 1.3. A peer is known by the {@link Subject} of its certificate. */
  public static Security tls(KeyManager keys, X509TrustManager trust) throws SSLException {
    // Peers are checked by their domain, which need not be the name of their machine.
    SslContextBuilder dialing =
        SslContextBuilder.forClient().keyManager(keys).endpointIdentificationAlgorithm(null);
    SslContextBuilder listening = SslContextBuilder.forServer(keys).clientAuth(ClientAuth.REQUIRE);
    return new Security(new Contexts(build(dialing, trust), build(listening, trust), trust));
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

  /** Whom the peer's certificate names, or null in plain text. Throws unless it is trusted now. */
  @Nullable Subject identify(Channel channel) throws IOException {
    if (tls == null) {
      return null;
    }
    SSLEngine engine = channel.pipeline().get(SslHandler.class).engine();
    Certificate[] presented = engine.getSession().getPeerCertificates();
    X509Certificate[] chain = Arrays.copyOf(presented, presented.length, X509Certificate[].class);
    try {
      // The handshake is not enough: a resumed session skips this check, and trust can end.
      if (engine.getUseClientMode()) {
        tls.trust().checkServerTrusted(chain, "UNKNOWN");
      } else {
        tls.trust().checkClientTrusted(chain, "UNKNOWN");
      }
      return Subject.of(chain[0]);
    } catch (CertificateException e) {
      throw new IOException("its certificate is not trusted: " + e.getMessage(), e);
    }
  }
}
