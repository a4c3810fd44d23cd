package org.lattice.node.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.lattice.domain.budget.Budget;
import org.lattice.network.NettyLoop;

/** A server whose places are all taken by sockets, which sign in with their first message. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FullServerTest {
  private static final AcceptLimits LIMITS = new AcceptLimits(4, 3);
  private static final String SOCKET = WebSocketTest.HANDSHAKE;
  private static final byte[] MESSAGE = {(byte) 0x82, (byte) 0x80, 0, 0, 0, 0};

  private final NettyLoop loop = new NettyLoop("test", NettyLoop::halt);
  private final CompletableFuture<ResponseStream> backup = new CompletableFuture<>();
  private final List<Socket> sockets = new ArrayList<>();
  private final List<Socket> users = new ArrayList<>();
  private final Traffic traffic = new Traffic(loop, Budget.USUAL, LIMITS, HOURS.toNanos(1));
  private final int port;

  FullServerTest() throws IOException {
    Router router =
        new Router()
            .add("GET", "/health", _ -> Response.empty(204).now())
            .add("GET", "/metrics", _ -> Response.bytes("text/plain", new byte[50_000]).now())
            .add("GET", "/echo", _ -> Response.webSocket(SigningIn::new).now())
            .add("GET", "/events", _ -> Response.stream("a/b", _ -> {}).forAccount("amy").now())
            .add(
                "GET",
                "/backup",
                request -> {
                  request.markAsOperators("admin");
                  return Response.stream("a/b", backup::complete).now();
                });
    port =
        new HttpServer(loop, List.of(loop), router, traffic)
            .listen(InetSocketAddress.createUnresolved("127.0.0.1", 0), null);
    for (int i = 0; i < LIMITS.places(); i++) {
      users.add(send(SOCKET));
      assertThat(head(users.getLast())).contains(" 101 ");
    }
  }

  private record SigningIn(WebSocket socket) implements WebSocket.Listener {
    @Override
    public void receive(ByteString message) {
      socket.chargeTo("amy");
      socket.send(message);
    }

    @Override
    public void closed() {}
  }

  @AfterEach
  void stop() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    loop.close();
  }

  @Test
  void answersProbesAndRefusesOnlyWhatWouldLast() throws IOException {
    everyUserIsServed();
    for (int i = 0; i < 3 * LIMITS.spare(); i++) {
      assertThat(answer(get("/health"))).contains(" 204 ", "connection: close");
      assertThat(answer(get("/metrics"))).contains(" 200 ").hasSizeGreaterThan(50_000);
      assertThat(answer(SOCKET)).contains(" 503 ", "all the connections");
      assertThat(answer(get("/events"))).contains(" 503 ");
    }
    everyUserIsServed();
  }

  @Test
  void anOperatorsDownloadOutlastsACrowdThatFillsTheSpareRoom() throws Exception {
    everyUserIsServed();
    Socket download = send(get("/backup"));
    assertThat(head(download)).contains(" 200 ");
    for (int i = 0; i < 3 * LIMITS.spare(); i++) {
      send("G");
    }
    assertThat(answer(get("/health"))).contains(" 204 ");
    assertThat(loop.call(traffic::connections))
        .isLessThanOrEqualTo(LIMITS.places() + LIMITS.spare());

    loop.execute(backup.get()::end);
    assertThat(download.getInputStream().readAllBytes()).asString(US_ASCII).isEqualTo("0\r\n\r\n");
    everyUserIsServed();
  }

  @Test
  void aSocketThatHasNotSignedInGivesItsPlaceToANewOne() throws IOException {
    Socket standby = users.removeLast();
    everyUserIsServed();
    users.add(send(SOCKET));
    assertThat(head(users.getLast())).contains(" 101 ");
    assertThat(standby.getInputStream().read()).isEqualTo(-1);
    everyUserIsServed();
  }

  private void everyUserIsServed() throws IOException {
    for (Socket user : users) {
      user.getOutputStream().write(MESSAGE);
      assertThat(user.getInputStream().readNBytes(2)).containsExactly(0x82, 0);
    }
  }

  private static String get(String path) {
    return "GET " + path + " HTTP/1.1\r\n\r\n";
  }

  private Socket send(String request) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
    sockets.add(socket);
    socket.getOutputStream().write(request.getBytes(US_ASCII));
    return socket;
  }

  private String answer(String request) throws IOException {
    return new String(send(request).getInputStream().readAllBytes(), US_ASCII);
  }

  static String head(Socket socket) throws IOException {
    StringBuilder head = new StringBuilder();
    while (head.indexOf("\r\n\r\n") < 0) {
      int next = socket.getInputStream().read();
      assertThat(next).as("after %s", head).isNotNegative();
      head.append((char) next);
    }
    return head.toString();
  }
}
