package org.lattice.node.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.domain.budget.Budget;
import org.lattice.network.NettyLoop;
import org.lattice.platform.StorageException;

@Timeout(60)
@ParameterizedClass
@ValueSource(ints = {0, 2})
class HttpServerTest {
  record Note(String text, @Nullable String replyTo) {}

  private final CompletableFuture<Throwable> fatal = new CompletableFuture<>();
  private final NettyLoop loop = new NettyLoop("test", fatal::complete);
  private final Router router = new Router();
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final List<NettyLoop> sockets;
  private final HttpServer server;
  private final int port;

  HttpServerTest(int threads) throws IOException {
    sockets = threads == 0 ? List.of(loop) : NettyLoop.several("sockets", threads, fatal::complete);
    server = new HttpServer(loop, sockets, router, Budget.USUAL);
    port = server.listen(InetSocketAddress.createUnresolved("127.0.0.1", 0), null);
  }

  @AfterEach
  void stop() {
    http.shutdownNow();
    loop.close();
    sockets.forEach(NettyLoop::close);
  }

  private HttpRequest.Builder to(String path) {
    return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path));
  }

  private HttpResponse<String> send(HttpRequest.Builder request) throws Exception {
    return http.send(request.build(), BodyHandlers.ofString());
  }

  private String post(String path, String body) throws Exception {
    HttpResponse<String> response = send(to(path).POST(BodyPublishers.ofString(body)));
    return response.statusCode() + " " + response.body();
  }

  private String raw(String request) throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  @Test
  void routesByMethodAndPath() throws Exception {
    router.add("POST", "/notes/{id}", r -> Response.json(List.of(r.parameter("id"))).now());
    assertThat(post("/notes/7", "")).isEqualTo("200 [\"7\"]");
    assertThat(post("/notes/7/8", "")).startsWith("404 {\"error\":\"not_found\"");
    assertThat(send(to("/notes/7")).headers().firstValue("Allow")).hasValue("POST");
  }

  @Test
  void explainsEachKindOfBadBody() throws Exception {
    router.add("POST", "/echo", r -> Response.json(r.json(Note[].class)).now());
    assertThat(post("/echo", "[{\"text\":\"a\",\"reply_to\":\"b\"},{\"text\":\"c\"}]"))
        .isEqualTo("200 [{\"text\":\"a\",\"reply_to\":\"b\"},{\"text\":\"c\"}]");
    assertThat(post("/echo", "[{}]")).contains("400", "The field text is missing");
    assertThat(post("/echo", "[{\"text\":[]}]")).contains("400", "The field text is malformed");
    assertThat(post("/echo", "[{\"text\":\"\",\"txet\":1}]")).contains("400", "no field txet");
    for (String body : List.of("", "null", "[null]", "{", "[] []", "[".repeat(100_000))) {
      assertThat(post("/echo", body)).startsWith("400");
    }
    assertThat(fatal).isNotDone();
  }

  @Test
  void refusesMalformedAndOversizedRequests() throws Exception {
    assertThat(raw("GET /%zz HTTP/1.1\r\nConnection: close\r\n\r\n")).startsWith("HTTP/1.1 400");
    assertThat(raw("nonsense\r\n\r\n")).startsWith("HTTP/1.1 400");
    assertThat(raw("POST / HTTP/1.1\r\nConnection: close\r\nContent-Length: 99999999\r\n\r\n"))
        .startsWith("HTTP/1.1 413");
    assertThat(fatal).isNotDone();
  }

  @Test
  void explainsABodyThatIsTooLargeHoweverItIsSent() throws Exception {
    byte[] body = new byte[2 * HttpServer.MAX_BODY_BYTES];
    for (HttpRequest.Builder request :
        List.of(
            to("/").POST(BodyPublishers.ofByteArray(body)),
            to("/").POST(BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(body))))) {
      HttpResponse<String> response = send(request);
      assertThat(response.statusCode() + " " + response.body())
          .startsWith("413 {\"error\":\"too_large\"");
    }
    assertThat(raw("POST / HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 99999999\r\n\r\n"))
        .startsWith("HTTP/1.1 413")
        .contains("too_large");
  }

  @Test
  void aStuckNodeRefusesCallsAndStopsNoSocketThread() throws Exception {
    assumeFalse(sockets.contains(loop));
    var free = new CompletableFuture<Boolean>();
    loop.execute(free::join);
    HttpRequest large = to("/").POST(BodyPublishers.ofByteArray(new byte[1 << 20])).build();
    var refused = new CompletableFuture<String>();
    try {
      for (int i = 0; i < 200 && !refused.isDone(); i++) {
        long before = server.traffic().requests();
        var _ =
            http.sendAsync(large, BodyHandlers.ofString())
                .thenAccept(answer -> refused.complete(answer.body()));
        while (server.traffic().requests() == before) {
          Thread.sleep(1);
        }
      }
      assertThat(refused.get()).contains("Too many calls wait");
    } finally {
      free.complete(true);
    }
  }

  @Test
  void aSemicolonIsPartOfAQuerysValue() throws Exception {
    router.add("GET", "/find", r -> Response.json(r.query("q")).now());
    assertThat(send(to("/find?q=a;b")).body()).isEqualTo("\"a;b\"");
  }

  @Test
  void aQueryMayHoldUnescapedUtf8AsCurlSendsIt() throws Exception {
    router.add("GET", "/find", r -> Response.json(r.query("q").equals("café 東京é")).now());
    assertThat(raw("GET /find?q=café+東京%C3%A9 HTTP/1.1\r\nConnection: close\r\n\r\n"))
        .endsWith("true");
  }

  @Test
  void aFractionIsNotAnInteger() throws Exception {
    record Edit(int position, @Nullable Long version) {}
    router.add("POST", "/echo", r -> Response.json(r.json(Edit.class)).now());
    assertThat(post("/echo", "{\"position\":1.9}")).contains("400", "field position is malformed");
    assertThat(post("/echo", "{\"position\":1,\"version\":2.5}")).contains("400", "field version");
    assertThat(post("/echo", "{\"position\":1e99999999999}")).startsWith("400");
    assertThat(post("/echo", "{\"position\":1e30}")).startsWith("400");
    assertThat(post("/echo", "{\"position\":2.0}")).isEqualTo("200 {\"position\":2}");
  }

  @Test
  void streamsToAnOldClientWithoutChunks() throws Exception {
    router.add("GET", "/long", _ -> Response.stream("text/plain", out -> pump(out, 1)).now());
    assertThat(raw("GET /long HTTP/1.0\r\n\r\n"))
        .doesNotContain("chunked")
        .endsWith("\r\n\r\n" + "\0".repeat(100_000));
  }

  @Test
  void oneAccountsUnreadDownloadsAreShedAndAnothersIsNot() throws Exception {
    byte[] large = new byte[10 << 20];
    router.add(
        "GET",
        "/{account}",
        r -> Response.bytes("text/plain", large).forAccount(r.parameter("account")).now());
    List<Socket> readers = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      Socket reader = new Socket(InetAddress.getLoopbackAddress(), port);
      readers.add(reader);
      String request =
          "GET /%s HTTP/1.1\r\nConnection: close\r\n\r\n".formatted(i == 0 ? "slow" : "greedy");
      reader.getOutputStream().write(request.getBytes(US_ASCII));
      try {
        assertThat(reader.getInputStream().read()).isEqualTo('H');
      } catch (IOException shedAlready) {
        assertThat(i).isPositive();
      }
    }
    assertThat(loop.call(server.traffic()::queuedOutputBytes)).isLessThan(64L << 20);
    assertThat(loop.call(server.traffic()::connectionsShed)).isGreaterThan(30);
    assertThat(readers.getFirst().getInputStream().readAllBytes().length)
        .isGreaterThan(large.length);
    for (Socket reader : readers) {
      reader.close();
    }
  }

  @Test
  void runningOutOfBuffersIsFatal() throws Exception {
    OutOfMemoryError error = new OutOfMemoryError("Cannot reserve direct buffer memory");
    router.add("GET", "/full", _ -> CompletableFuture.failedFuture(error));
    var _ = http.sendAsync(to("/full").build(), BodyHandlers.discarding());
    assertThat(fatal.get()).isSameAs(error);
  }

  @Test
  void closesAfterAnExpectationThatItCannotMeet() throws Exception {
    assertThat(raw("POST / HTTP/1.1\r\nExpect: miracles\r\nContent-Length: 1\r\n\r\n"))
        .startsWith("HTTP/1.1 417");
  }

  @Test
  void aHandlerThatThrowsFailsOnlyItsRequest() throws Exception {
    router.add(
        "GET",
        "/bug",
        _ -> {
          throw new IllegalStateException();
        });
    assertThat(send(to("/bug")).statusCode()).isEqualTo(500);
    assertThat(send(to("/other")).statusCode()).isEqualTo(404);
    assertThat(fatal).isNotDone();
  }

  @Test
  void aFailedReadOfTheStoreIsWorthARepeat() throws Exception {
    var failure = StorageException.unreadable("a row", new IOException());
    router.add("GET", "/read", _ -> CompletableFuture.failedFuture(failure));
    assertThat(send(to("/read")).statusCode()).isEqualTo(503);
  }

  @Test
  void headHasNoBodyAndTheNextAnswerDoes() throws Exception {
    router.add("GET", "/note", _ -> Response.json("text").now());
    assertThat(raw("HEAD /note HTTP/1.1\r\nConnection: close\r\n\r\n"))
        .contains("content-length: 6")
        .endsWith("\r\n\r\n");
    assertThat(send(to("/note").HEAD()).body()).isEmpty();
    assertThat(send(to("/note")).body()).isEqualTo("\"text\"");
  }

  @Test
  void refusesThousandsOfTinyHeaders() throws Exception {
    String request = "GET / HTTP/1.1\r\nConnection: close\r\n%s\r\n";
    assertThat(raw(request.formatted("a:\r\n".repeat(2000)))).startsWith("HTTP/1.1 400");
    assertThat(raw(request.formatted("a:\r\n".repeat(100)))).startsWith("HTTP/1.1 404");
  }

  @Test
  void keepsNoKeyOfAnyBody() throws Exception {
    var names = new ArrayList<String>();
    record Attributes(Map<String, String> all) {}
    router.add(
        "POST",
        "/keys",
        r -> Response.json(names.addAll(r.json(Attributes.class).all().keySet())).now());
    post("/keys", "{\"all\":{\"a key\":\"\"}}");
    post("/keys", "{\"all\":{\"a key\":\"\"}}");
    assertThat(loop.call(names::getFirst))
        .isEqualTo("a key")
        .isNotSameAs(loop.call(names::getLast));
  }

  @Test
  void textIsUtf8AndANumberIsNoText() throws Exception {
    record Reply(String text, @Nullable Long parent) {}
    router.add("POST", "/echo", r -> Response.json(r.json(Reply.class)).now());
    assertThat(post("/echo", "\uFEFF{\"text\":\"é\"}")).isEqualTo("200 {\"text\":\"é\"}");
    byte[] latin = "{\"text\":\"é\"}".getBytes(ISO_8859_1);
    assertThat(send(to("/echo").POST(BodyPublishers.ofByteArray(latin))).statusCode())
        .isEqualTo(400);
    for (String parent : List.of("", "null", "1")) {
      assertThat(post("/echo", "{\"text\":\"\",\"parent\":\"" + parent + "\"}")).startsWith("400");
    }
  }

  @Test
  void streamsAtTheReadersPaceAndCannotBeMistakenForWholeWhenBroken() throws Exception {
    router.add("GET", "/long", _ -> Response.stream("text/plain", out -> pump(out, 300)).now());
    router.add("GET", "/broken", _ -> Response.stream("text/plain", ResponseStream::abort).now());
    assertThat(send(to("/long")).body()).hasSize(300 * 100_000);
    assertThatThrownBy(() -> send(to("/broken"))).isInstanceOf(IOException.class);
  }

  @Test
  void aWriterThatThrowsBreaksOnlyItsResponse() throws Exception {
    Runnable bug =
        () -> {
          throw new IllegalStateException();
        };
    router.add("GET", "/first", _ -> Response.stream("text/plain", _ -> bug.run()).now());
    router.add(
        "GET", "/later", _ -> Response.stream("text/plain", out -> out.whenWritable(bug)).now());
    assertThatThrownBy(() -> send(to("/first"))).isInstanceOf(IOException.class);
    assertThatThrownBy(() -> send(to("/later"))).isInstanceOf(IOException.class);
    assertThat(send(to("/other")).statusCode()).isEqualTo(404);
    assertThat(fatal).isNotDone();
  }

  private static void pump(ResponseStream out, int pieces) {
    if (pieces == 0) {
      out.end();
    } else {
      out.write(new byte[100_000]);
      out.whenWritable(() -> pump(out, pieces - 1));
    }
  }

  @Test
  void servesTheWebAppAndNothingBesideIt(@TempDir Path dir) throws Exception {
    Path web = Files.createDirectories(dir.resolve("web/assets")).resolveSibling("");
    Files.writeString(web.resolve("index.html"), "<p>hello");
    Files.writeString(web.resolve("assets/app-1.js"), "1");
    Files.writeString(dir.resolve("secret"), "no");
    router.add(
        "GET", "/*", new StaticFiles(loop, web, () -> List.of(URI.create("https://n0.a.test"))));

    HttpResponse<String> page = send(to("/"));
    assertThat(page.body()).isEqualTo("<p>hello");
    assertThat(page.headers().firstValue("Content-Security-Policy").orElseThrow())
        .contains("default-src 'self'", "object-src 'none'")
        .endsWith("connect-src 'self' https://*.a.test:* wss://*.a.test:*");
    String tag = page.headers().firstValue("ETag").orElseThrow();
    assertThat(send(to("/").header("If-None-Match", tag)).statusCode()).isEqualTo(304);
    assertThat(send(to("/assets/app-1.js")).headers().allValues("Cache-Control").getFirst())
        .contains("immutable");
    for (String path : List.of("/../secret", "/%2e%2e/secret", "/assets", "//secret", "/%00")) {
      assertThat(send(to(path)).statusCode()).isEqualTo(404);
    }
  }

  @Test
  void theWebAppFollowsConditionsCodingsAndItsFiles(@TempDir Path web) throws Exception {
    Path index = Files.writeString(web.resolve("index.html"), "old");
    router.add("GET", "/*", new StaticFiles(loop, web, List::of));
    String tag = send(to("/")).headers().firstValue("ETag").orElseThrow();
    for (String known : List.of("\"a\", " + tag, tag.substring("W/".length()), "*")) {
      HttpResponse<String> same = send(to("/").header("If-None-Match", known));
      assertThat(same.statusCode()).as(known).isEqualTo(304);
      assertThat(same.headers().map()).doesNotContainKey("content-length");
    }
    var twoLines = to("/").header("If-None-Match", "\"a\"").header("If-None-Match", tag);
    assertThat(send(twoLines).statusCode()).isEqualTo(304);
    for (String plain : List.of("gzip;q=0", "br, gzip ; q=0.0, *", "*;q=0, identity", "br")) {
      assertThat(send(to("/").header("Accept-Encoding", plain)).body()).as(plain).isEqualTo("old");
    }
    for (String packed : List.of("br, GZIP", "gzip;q=0.05", "*")) {
      assertThat(send(to("/").header("Accept-Encoding", packed)).headers().map())
          .containsEntry("content-encoding", List.of("gzip"));
    }

    FileTime date = Files.getLastModifiedTime(index);
    Files.setLastModifiedTime(Files.writeString(index, "new"), date);
    assertThat(send(to("/").header("If-None-Match", tag)).body()).isEqualTo("new");
  }

  @Test
  void everyAnswerIsDatedAndATargetMayBeAbsolute() throws Exception {
    router.add("GET", "/find", r -> Response.json(r.query("q")).now());
    String dated = "date: \\w{3}, \\d\\d \\w{3} \\d{4} [\\d:]{8} GMT";
    assertThat(raw("GET http://a.test:1/find?q=x HTTP/1.0\r\n\r\n"))
        .containsPattern(dated)
        .endsWith("\"x\"");
    assertThat(raw("nonsense\r\n\r\n")).containsPattern(dated);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aWriteThatLayUnreadForLongIsRefusedThoughItsConnectionIsOpen() throws Exception {
    router.add("PUT", "/note", _ -> Response.empty(204).now());
    CompletableFuture<Void> awake = new CompletableFuture<>();
    sockets.forEach(one -> one.execute(awake::join));
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket.getOutputStream().write("PUT /note HTTP/1.0\r\n\r\n".getBytes(US_ASCII));
      Thread.sleep(AcceptLimits.LONGEST_QUEUE_MILLIS + 200);
      awake.complete(null);
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8)).contains(" 503 ");
    } finally {
      awake.complete(null);
    }
    assertThat(raw("PUT /note HTTP/1.0\r\n\r\n")).contains(" 204 ");
  }

  @Test
  void answersAClientThatHasClosedItsHalf() throws Exception {
    CompletableFuture<Request> asked = new CompletableFuture<>();
    CompletableFuture<Response> answer = new CompletableFuture<>();
    router.add("GET", "/slow", r -> asked.complete(r) ? answer : Response.empty(500).now());
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket.getOutputStream().write("GET /slow HTTP/1.1\r\n\r\n".getBytes(US_ASCII));
      socket.shutdownOutput();
      while (!asked.get().isAbandoned()) {
        Thread.sleep(5);
      }
      loop.execute(() -> answer.complete(Response.json("late")));
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8)).endsWith("\"late\"");
    }
    for (String unfinished :
        List.of("", "GET / HT", "PUT / HTTP/1.1\r\nContent-Length: 9\r\n\r\n")) {
      try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
        socket.getOutputStream().write(unfinished.getBytes(US_ASCII));
        socket.shutdownOutput();
        socket.getInputStream().readAllBytes();
      }
    }
    while (server.traffic().connections() > 0) {
      Thread.sleep(5);
    }
  }

  @Test
  void headOfAStreamDoesNotStartIt() throws Exception {
    router.add("GET", "/endless", _ -> Response.stream("text/plain", _ -> {}).now());
    assertThat(raw("HEAD /endless HTTP/1.1\r\n\r\n"))
        .startsWith("HTTP/1.1 200")
        .endsWith("\r\n\r\n");
  }

  @Test
  void optionsIsAPreflightForTheApiAndIsRoutedElsewhere() throws Exception {
    router.add("OPTIONS", "/ready", _ -> Response.empty(503).now());
    router.add("GET", "/metrics", _ -> Response.empty(200).now());
    String request = "OPTIONS %s HTTP/1.0\r\n\r\n";
    assertThat(raw(request.formatted("/v1/any"))).contains(" 204 ", "Allow-Methods");
    assertThat(raw(request.formatted("/ready"))).contains(" 503 ");
    assertThat(raw(request.formatted("/raedy"))).contains(" 404 ");
    assertThat(raw(request.formatted("/metrics"))).contains(" 204 ", "Allow: GET, HEAD");
    assertThat(raw(request.formatted("*"))).contains(" 204 ");
  }

  @Test
  void aHealthCheckAtTheRootDoesNotHideTheWebApp() throws Exception {
    router.add("OPTIONS", "/", _ -> Response.empty(503).now());
    router.add("GET", "/*", _ -> Response.json("page").now());
    assertThat(send(to("/")).body()).isEqualTo("\"page\"");
    assertThat(raw("OPTIONS / HTTP/1.0\r\n\r\n")).contains(" 503 ");
  }

  @Test
  void refusesPlainTextOffLoopback() {
    assertThatThrownBy(
            () ->
                new HttpServer(loop, sockets, router, Budget.USUAL)
                    .listen(InetSocketAddress.createUnresolved("0.0.0.0", 0), null))
        .hasMessageContaining("needs a TLS certificate");
  }
}
