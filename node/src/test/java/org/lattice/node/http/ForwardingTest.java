package org.lattice.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.domain.budget.Budget;
import org.lattice.network.NettyLoop;
import org.lattice.platform.Mesh;
import org.lattice.platform.Siblings;

/** A node with no copy of any shard, in front of one that has the root. */
@Timeout(60)
class ForwardingTest {
  private static final int PIECE = 50_000;

  private final CompletableFuture<Throwable> fatal = new CompletableFuture<>();
  private final Server front = new Server(0);
  private final Server back = new Server(1);
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final AtomicLong written = new AtomicLong();
  private final CompletableFuture<Void> writerStopped = new CompletableFuture<>();
  private final AtomicLong looksInVain = new AtomicLong();
  private volatile boolean cut;

  ForwardingTest() throws IOException {}

  @AfterEach
  void stop() {
    http.shutdownNow();
    front.loop.close();
    back.loop.close();
    assertThat(fatal).isNotDone();
  }

  @Test
  void aCallArrivesWholeAndItsAnswerComesBack() throws Exception {
    route(
        "POST",
        "/notes/{id}",
        r ->
            Response.json(
                    201,
                    List.of(
                        r.parameter("id"),
                        r.query("q"),
                        r.bearer(),
                        r.source().getHostAddress(),
                        r.bodyBytes()))
                .header("ETag", "seven")
                .now());

    var response =
        http.send(
            to("/notes/7?q=caf%C3%A9")
                .header("Authorization", "Bearer ann.x")
                .header("X-Forwarded-For", "192.0.2.1, 192.0.2.9")
                .POST(BodyPublishers.ofByteArray(new byte[HttpServer.MAX_BODY_BYTES]))
                .build(),
            BodyHandlers.ofString());

    assertThat(response.statusCode()).isEqualTo(201);
    assertThat(response.headers().firstValue("ETag")).hasValue("seven");
    assertThat(response.body()).isEqualTo("[\"7\",\"café\",\"ann.x\",\"192.0.2.9\",4194304]");
  }

  @Test
  void aCallWaitsWhileAnotherNodeIsBeingFoundButNotForEver() throws Exception {
    route("GET", "/found", _ -> Response.empty(204).now());

    looksInVain.set(1);
    assertThat(raw("GET /found HTTP/1.0\r\n\r\n")).startsWith("HTTP/1.1 204");

    looksInVain.set(Long.MAX_VALUE);
    assertThat(raw("GET /found HTTP/1.0\r\n\r\n")).startsWith("HTTP/1.1 503");
  }

  @Test
  void aRefusalKeepsItsStatusAndHeaders() throws Exception {
    route(
        "GET",
        "/busy",
        _ -> {
          throw HttpException.tooMany("Wait.", 9);
        });
    assertThat(raw("GET /busy HTTP/1.0\r\n\r\n"))
        .startsWith("HTTP/1.1 429")
        .contains("Retry-After: 9");
  }

  @Test
  void noClientCanPassForAnOperatorWhomASiblingHasChecked() throws Exception {
    Router.Handler tell = r -> Response.json(r.isOperatorsFromSibling()).now();
    route("GET", "/plain", tell);
    back.router.add("GET", "/checked", tell);
    front.router.addAnywhere(
        "GET",
        "/checked",
        r -> {
          r.markAsOperators("admin");
          throw new NoCopyException(0);
        });

    assertThat(raw("GET /plain HTTP/1.0\r\n\r\n")).endsWith("false");
    assertThat(raw("GET /checked HTTP/1.0\r\n\r\n")).endsWith("true");
  }

  @Test
  void aLargeAnswerKeepsItsLength() throws Exception {
    byte[] large = new byte[20 << 20];
    new Random(1).nextBytes(large);
    route("GET", "/large", _ -> Response.bytes("application/octet-stream", large).now());

    var response = http.send(to("/large").build(), BodyHandlers.ofByteArray());

    assertThat(response.headers().firstValueAsLong("Content-Length")).hasValue(large.length);
    assertThat(Arrays.mismatch(response.body(), large)).isEqualTo(-1);
    until(() -> back.http.traffic().queuedOutputBytes() == 0);
  }

  @Test
  void aStreamGoesAsFastAsItsReaderAndEndsWithIt() throws Exception {
    routeEndless();
    try (InputStream body =
        http.send(to("/endless").build(), BodyHandlers.ofInputStream()).body()) {
      body.skipNBytes(64 << 20);
      // However long the reader rests, only sockets' buffers and one window are ahead of it.
      Thread.sleep(500);
      assertThat(written.get()).isLessThan(80 << 20);
    }
    writerStopped.get();
  }

  @Test
  void aStreamWhoseNodeFallsSilentDoesNotSeemWhole() throws Exception {
    routeEndless();
    try (InputStream body =
        http.send(to("/endless").build(), BodyHandlers.ofInputStream()).body()) {
      body.skipNBytes(1);
      cut = true;
      assertThatThrownBy(body::readAllBytes).isInstanceOf(IOException.class);
    }
    writerStopped.get();
  }

  @Test
  void aCallWhoseNodeFallsSilentIsUnavailable() throws Exception {
    route("GET", "/lost", _ -> Response.empty(204).now());
    cut = true;
    assertThat(raw("GET /lost HTTP/1.0\r\n\r\n")).startsWith("HTTP/1.1 503");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOldClientIsGivenALengthIfTheWriterMeasures(boolean measures) throws Exception {
    route(
        "GET",
        "/download",
        _ ->
            Response.stream(
                    "text/plain",
                    out -> {
                      if (measures && out.holdForLength()) {
                        out.setLength(3);
                      }
                      out.write("abc".getBytes(UTF_8));
                      out.end();
                    })
                .now());

    String answer = raw("GET /download HTTP/1.0\r\n\r\n");

    assertThat(answer).startsWith("HTTP/1.1 200").endsWith("\r\n\r\nabc");
    assertThat(answer.contains("content-length: 3")).isEqualTo(measures);
  }

  @Test
  void aHandlerLearnsThatItsClientHasGone() throws Exception {
    CompletableFuture<Request> arrived = new CompletableFuture<>();
    route(
        "GET",
        "/slow",
        r -> {
          arrived.complete(r);
          return new CompletableFuture<>();
        });
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), front.port)) {
      socket.getOutputStream().write("GET /slow HTTP/1.1\r\n\r\n".getBytes(UTF_8));
      assertThat(arrived.get().isAbandoned()).isFalse();
    }
    until(arrived.get()::isAbandoned);
  }

  @Test
  void nodesWhoseMapsDisagreeDoNotPassACallRoundForEver() throws Exception {
    for (Server server : List.of(front, back)) {
      server.router.addAnywhere(
          "GET",
          "/moved",
          _ -> {
            throw new NoCopyException(1);
          });
    }
    assertThat(raw("GET /moved HTTP/1.0\r\n\r\n")).startsWith("HTTP/1.1 503").contains("shard 1");
  }

  @Test
  void oneAccountsWaitingCallsLeaveRoomForOthersAtItsAddress() throws Exception {
    Semaphore checked = new Semaphore(0);
    route(
        "POST",
        "/posts",
        r -> {
          String account = r.bearer().substring(0, 3);
          r.chargeBodyTo(account);
          checked.release();
          return account.equals("ann") ? new CompletableFuture<>() : Response.empty(204).now();
        });
    long fitting = Budget.USUAL.waitingCalls().shareBytes() / HttpServer.MAX_BODY_BYTES - 1;
    for (int i = 0; i < fitting; i++) {
      var _ = largePost("ann." + i);
      checked.acquire();
    }

    assertThat(largePost("ann.new").get().statusCode()).isEqualTo(503);
    assertThat(largePost("ann.0").get().statusCode()).isEqualTo(503);
    assertThat(largePost("bob.0").get().statusCode()).isEqualTo(204);
  }

  private CompletableFuture<HttpResponse<String>> largePost(String token) {
    return http.sendAsync(
        to("/posts")
            .header("Authorization", "Bearer " + token)
            .POST(BodyPublishers.ofByteArray(new byte[HttpServer.MAX_BODY_BYTES]))
            .build(),
        BodyHandlers.ofString());
  }

  private void routeEndless() {
    route(
        "GET",
        "/endless",
        _ ->
            Response.stream(
                    "text/plain",
                    out -> {
                      out.whenClosed(() -> writerStopped.complete(null));
                      pump(out);
                    })
                .now());
  }

  private void pump(ResponseStream out) {
    out.write(new byte[PIECE]);
    written.addAndGet(PIECE);
    out.whenWritable(() -> pump(out));
  }

  private void route(String method, String path, Router.Handler handler) {
    front.router.add(method, path, _ -> Response.empty(500).now());
    back.router.add(method, path, handler);
  }

  private HttpRequest.Builder to(String path) {
    return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + front.port + path));
  }

  private String raw(String request) throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), front.port)) {
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private static void until(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(5);
    }
  }

  private final class Server implements Siblings, Forwarding.Copies {
    final NettyLoop loop = new NettyLoop("test", fatal::complete);
    final Router router = new Router();
    final HttpServer http = new HttpServer(loop, List.of(loop), router, Budget.USUAL);
    final int port;
    private final int number;
    private Siblings.Receiver receiver = (_, _) -> {};

    Server(int number) throws IOException {
      this.number = number;
      new Forwarding(loop, this, router, http.traffic(), Budget.USUAL, this).start();
      port = http.listen(InetSocketAddress.createUnresolved("127.0.0.1", 0), null);
    }

    @Override
    public void send(int address, byte[] message) {
      Server to = Mesh.nodeOf(address) == 0 ? front : back;
      if (!cut) {
        to.loop.execute(() -> to.receiver.receive(Mesh.address(number, Forwarding.PART), message));
      }
    }

    @Override
    public void listen(Siblings.Receiver listener) {
      receiver = listener;
    }

    @Override
    public boolean isHere(int shard) {
      return number == 1;
    }

    @Override
    public OptionalInt elsewhere(int shard) {
      return looksInVain.getAndDecrement() > 0 ? OptionalInt.empty() : OptionalInt.of(1 - number);
    }
  }
}
