package org.lattice.client.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.lattice.client.Client;
import org.lattice.client.ClientListener;
import org.lattice.client.ConversationListener;
import org.lattice.client.Credentials;
import org.lattice.client.FakeServer;
import org.lattice.client.OpenConversation;
import org.lattice.network.NettyLoop;
import org.lattice.network.Transport;

class SocketsTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final String PASTE = "x".repeat(1_000_000);

  private final CompletableFuture<String> outcome = new CompletableFuture<>();
  private final NettyLoop loop = new NettyLoop("test", outcome::completeExceptionally);
  private final FakeServer server = new FakeServer();

  @AfterEach
  void closeLoop() {
    loop.close();
  }

  @Test
  void savesAndReloadsALargePastePastADeadNodeAndAPausedOne() throws Exception {
    Channel dead = listen(null);
    try (ServerSocket paused = new ServerSocket(0, 1, LOOPBACK)) {
      List<URI> nodes =
          List.of(url("http", port(dead)), url("http", paused.getLocalPort()), serve(null));
      dead.close().sync();
      pasteAndReload(new WebSocketTransport(loop), nodes, ClientListener.NONE);
      assertThat(outcome.get(60, SECONDS)).isEqualTo(PASTE);
    }
  }

  /** The tests' hosts file gives the name 127.0.0.2 first, where nothing listens. */
  @Test
  void reachesANodeAtItsNamesSecondAddress() throws Exception {
    X509Bundle certificate = certificate().addSanDnsName("two-addresses.test").buildSelfSigned();
    URI node = URI.create("https://two-addresses.test:" + serve(certificate).getPort());
    pasteAndReload(trusting(certificate), List.of(node), ClientListener.NONE);
    assertThat(outcome.get(60, SECONDS)).isEqualTo(PASTE);
  }

  @Test
  void speaksTls() throws Exception {
    X509Bundle certificate = certificate().addSanIpAddress(LOOPBACK).buildSelfSigned();
    pasteAndReload(trusting(certificate), List.of(serve(certificate)), ClientListener.NONE);
    assertThat(outcome.get(60, SECONDS)).isEqualTo(PASTE);
  }

  @Test
  void refusesACertificateForAnotherName() throws Exception {
    X509Bundle certificate = certificate().addSanDnsName("other.test").buildSelfSigned();
    pasteAndReload(
        trusting(certificate),
        List.of(serve(certificate)),
        new ClientListener() {
          @Override
          public void disconnected(String reason) {
            if (!reason.contains("did not answer")) {
              outcome.complete(reason);
            }
          }
        });
    assertThat(outcome.get(60, SECONDS)).contains("subject alternative names");
  }

  @Test
  void signsInOrSaysWhyNot() throws Exception {
    HttpServer node = HttpServer.create(new InetSocketAddress(LOOPBACK, 0), 0);
    answerSignIns(node);
    try (HttpClient http = HttpClient.newHttpClient()) {
      URI url = url("http", node.getAddress().getPort());
      assertThat(SignIn.withPassword(http, url, "ann", "a \"b\""))
          .isEqualTo(new Credentials("ann@a.test", "ann.secret"));
      assertThatThrownBy(() -> SignIn.withPassword(http, url, "ann", "guess"))
          .hasMessageEndingWith("(HTTP 401): Wrong name or password.");
    } finally {
      node.stop(0);
    }
  }

  @Test
  void signsInAtANamesSecondAddressAndOnlyUnderThatName() throws Exception {
    X509Bundle certificate = certificate().addSanDnsName("two-addresses.test").buildSelfSigned();
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(
        certificate.toKeyManagerFactory().getKeyManagers(),
        new TrustManager[] {certificate.toTrustManager()},
        null);
    HttpsServer node = HttpsServer.create(new InetSocketAddress(LOOPBACK, 0), 0);
    node.setHttpsConfigurator(new HttpsConfigurator(tls));
    answerSignIns(node);
    int port = node.getAddress().getPort();
    URI url = URI.create("https://two-addresses.test:" + port);
    try (HttpClient trusting = HttpClient.newBuilder().sslContext(tls).build();
        HttpClient other = HttpClient.newHttpClient()) {
      assertThat(SignIn.withPassword(trusting, url, "ann", "a \"b\""))
          .isEqualTo(new Credentials("ann@a.test", "ann.secret"));
      assertThatThrownBy(() -> SignIn.withPassword(trusting, url("https", port), "ann", "guess"))
          .isInstanceOf(SSLException.class);
      assertThatThrownBy(() -> SignIn.withPassword(other, url, "ann", "guess"))
          .isInstanceOf(SSLException.class);
    } finally {
      node.stop(0);
    }
  }

  private static void answerSignIns(HttpServer node) {
    node.createContext(
        "/v1/sign-in",
        exchange -> {
          String request = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
          boolean right = request.contains("\"password\":\"a \\\"b\\\"\"");
          String answer =
              right
                  ? "{\"token\":\"ann.secret\",\"address\":\"ann@a.test\"}"
                  : "{\"error\":\"unauthorized\",\"message\":\"Wrong name or password.\"}";
          exchange.sendResponseHeaders(right ? 200 : 401, answer.length());
          exchange.getResponseBody().write(answer.getBytes(UTF_8));
          exchange.close();
        });
    node.start();
  }

  private void pasteAndReload(
      WebSocketTransport transport, List<URI> nodes, ClientListener listener) {
    Client.Settings settings = new Client.Settings(new Credentials("ann@a.test", "ann"), nodes);
    Client client = new Client(loop, transport, settings, listener);
    ConversationListener reload =
        new ConversationListener() {
          @Override
          public void updated(OpenConversation conversation) {
            if (conversation.document().unsavedOps() == 0) {
              conversation.close();
              client.open(FakeServer.ID, this);
            }
          }

          @Override
          public void loaded(OpenConversation conversation) {
            outcome.complete(conversation.document().text(1));
          }
        };
    loop.execute(
        () -> {
          client.connect();
          client.create(FakeServer.ID, reload, e -> e.addMessage(1, 0).insert(1, 0, PASTE));
        });
  }

  private static CertificateBuilder certificate() {
    return new CertificateBuilder().subject("CN=node").setIsCertificateAuthority(true);
  }

  private WebSocketTransport trusting(X509Bundle certificate) throws Exception {
    return new WebSocketTransport(
        loop, SslContextBuilder.forClient().trustManager(certificate.getCertificate()).build());
  }

  private URI serve(@Nullable X509Bundle certificate) throws Exception {
    return certificate == null
        ? url("http", port(listen(null)))
        : url(
            "https",
            port(listen(SslContextBuilder.forServer(certificate.toKeyManagerFactory()).build())));
  }

  private Channel listen(@Nullable SslContext tls) throws InterruptedException {
    ChannelInitializer<Channel> sessions =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            if (tls != null) {
              channel.pipeline().addLast(tls.newHandler(channel.alloc()));
            }
            channel
                .pipeline()
                .addLast(
                    new HttpServerCodec(),
                    new HttpObjectAggregator(1024),
                    new WebSocketServerProtocolHandler("/v1/socket", null, false, 1 << 20),
                    new SessionHandler(channel));
          }
        };
    return Transport.server(loop.eventLoop())
        .childHandler(sessions)
        .bind(LOOPBACK, 0)
        .sync()
        .channel();
  }

  private static int port(Channel listener) {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  private static URI url(String scheme, int port) {
    return URI.create(scheme + "://127.0.0.1:" + port);
  }

  private final class SessionHandler extends SimpleChannelInboundHandler<BinaryWebSocketFrame> {
    private final FakeServer.Session session;

    SessionHandler(Channel channel) {
      session =
          server.accept(
              frame -> {
                var _ =
                    channel.writeAndFlush(
                        new BinaryWebSocketFrame(Unpooled.wrappedBuffer(frame.toByteArray())));
              });
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, BinaryWebSocketFrame frame) {
      loop.guard(() -> session.receive(ByteString.copyFrom(frame.content().nioBuffer())));
    }
  }
}
