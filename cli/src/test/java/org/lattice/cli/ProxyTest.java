package org.lattice.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.lattice.cli.OperationsFixture.HTTP;
import static org.lattice.cli.OperationsFixture.SECRET;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntUnaryOperator;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.node.launch.LocalFederation;
import org.lattice.node.launch.LocalNode;

/** A domain behind nginx and HAProxy, set up as their manuals' first examples are. */
@Timeout(300)
class ProxyTest {
  private static final String PAD = "alpha.test/pad";

  @TempDir static Path dir;
  private static LocalFederation federation;
  private static LocalNode node;

  @BeforeAll
  static void start() throws Exception {
    federation = LocalFederation.start(LocalFederation.Options.of(dir, List.of("alpha.test")));
    node = federation.nodes().getFirst();
    OperationsFixture.user(federation.domain("alpha.test"), "alice").close();
    post("/v1/conversations", "{\"name\":\"pad\",\"text\":\"hello\"}");
  }

  @AfterEach
  void leaveEveryNodeServing() throws IOException {
    for (LocalNode each : federation.nodes()) {
      if (!each.process().isRunning()) {
        each.process().start();
      }
    }
    Run.on(node.process().config(), "status", "--wait", 120).succeeds();
  }

  @AfterAll
  static void stop() {
    federation.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"backup", "export"})
  void aDownloadThatEndsEarlyButCleanlyFailsAndLeavesNoFile(String command, @TempDir Path saved)
      throws Exception {
    Path file = saved.resolve("file");
    List<IntUnaryOperator> cuts = List.of(_ -> 0, _ -> 10, all -> all / 2, all -> all - 1);
    for (IntUnaryOperator cut : cuts) {
      assertThat(download(command, file, cut).fails()).contains("cut short");
      assertThat(saved).isEmptyDirectory();
    }
    assertThat(download(command, file, all -> all).succeeds()).contains("Saved");
    if (command.equals("export")) {
      Run.lattice("verify", file, "--keys", node.config().paths().keys()).succeeds();
    }
  }

  @Test
  void aBackupThatBreaksOffBeginsAgain(@TempDir Path saved) throws Exception {
    Path file = saved.resolve("file");
    var tries = new AtomicInteger();

    Run run = download("backup", file, all -> tries.incrementAndGet() < 3 ? all / 2 : all);

    assertThat(run.succeeds()).contains("Saved");
    assertThat(saved.toFile().list()).containsExactly("file");
    Run.on(node.process().config(), "backup", "--verify", file).succeeds();
  }

  /** Over TLS, nginx takes the node's death for a clean end too. */
  @ParameterizedTest
  @ValueSource(strings = {"/admin/backup", "/admin/export?conversation=" + PAD})
  void aReaderThatKnowsNoFormatCanTellThatADownloadEndedEarly(String path) throws Exception {
    assertThatIOException().isThrownBy(() -> fetch(path, all -> all / 2));
    assertThat(fetch(path, all -> all)).isNotEmpty();
  }

  @Test
  void aLongHistoryHasItsLengthThoughItGrowsMeanwhile(@TempDir Path saved) throws Exception {
    String path = "/v1/conversations/alpha.test/long";
    post("/v1/conversations", "{\"name\":\"long\",\"text\":\"hello\"}");
    Random random = new Random(1); // Three pages of it.
    for (int i = 0; i < 45; i++) {
      byte[] noise = new byte[150_000];
      random.nextBytes(noise);
      String text = Base64.getEncoder().encodeToString(noise);
      post(path + "/messages", "{\"text\":\"" + text + "\"}");
    }
    try (Proxy nginx = Proxy.nginx(dir, "", passTo(node.url().getPort()))) {
      var download =
          HTTP.sendAsync(
              asAlice(nginx.port(), path + "/export?format=history").build(),
              BodyHandlers.ofFile(saved.resolve("history")));
      while (!download.isDone()) {
        post(path + "/messages", "{\"text\":\"more\"}");
      }
      Path file = download.get().body();
      assertThat(download.get().headers().firstValueAsLong("Content-Length"))
          .hasValue(Files.size(file));
      assertThat(Files.size(file)).isGreaterThan(45 * 150_000);
      Run.lattice("verify", file, "--keys", node.config().paths().keys()).succeeds();
    }
  }

  @Test
  void aZipHasItsLength(@TempDir Path saved) throws Exception {
    String path = "/v1/conversations/alpha.test/zipped";
    String bytes = "x".repeat(300_000);
    post("/v1/conversations", "{\"name\":\"zipped\",\"text\":\"hello\"}");
    var upload =
        asAlice(node.url().getPort(), path + "/files?name=x")
            .POST(HttpRequest.BodyPublishers.ofString(bytes));
    assertThat(HTTP.send(upload.build(), BodyHandlers.discarding()).statusCode()).isEqualTo(201);
    for (String named : List.of(bytes, "nobody has this")) {
      String digest = Hashing.sha256().hashString(named, UTF_8).toString();
      String span = "{\"text\":\"\\uFFFC\",\"attributes\":{\"file\":\"%s\"}}".formatted(digest);
      post(path + "/messages", "{\"spans\":[" + span + "]}");
    }
    try (Proxy nginx = Proxy.nginx(dir, "", passTo(node.url().getPort()))) {
      var zip =
          HTTP.send(
              asAlice(nginx.port(), path + "/export?format=zip").build(),
              BodyHandlers.ofFile(saved.resolve("zip")));
      assertThat(zip.headers().firstValueAsLong("Content-Length")).hasValue(Files.size(zip.body()));
      try (var entries = new ZipFile(zip.body().toFile())) {
        assertThat(entries.size()).isEqualTo(3);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLargeFilePassesAProxyThatIsSetUpAsOurManualSays(boolean nginx) throws Exception {
    byte[] bytes = new byte[5 << 20];
    new Random(1).nextBytes(bytes);
    String files = "/v1/conversations/" + PAD + "/files";
    String limits =
        "; proxy_http_version 1.1; client_max_body_size 101m; proxy_request_buffering off";
    int port = node.url().getPort();
    try (Proxy proxy =
        nginx ? Proxy.nginx(dir, "", passTo(port) + limits) : Proxy.haproxy(dir, "", port)) {
      var upload =
          asAlice(proxy.port(), files + "?name=a")
              .expectContinue(true)
              .POST(HttpRequest.BodyPublishers.ofByteArray(bytes));
      assertThat(HTTP.send(upload.build(), BodyHandlers.discarding()).statusCode()).isEqualTo(201);
      var download = asAlice(proxy.port(), files + "/" + Hashing.sha256().hashBytes(bytes));
      assertThat(HTTP.send(download.build(), BodyHandlers.ofByteArray()).body()).isEqualTo(bytes);
    }
  }

  private static void post(String path, String body) throws Exception {
    var request =
        asAlice(node.url().getPort(), path + "?wait=60")
            .POST(HttpRequest.BodyPublishers.ofString(body));
    assertThat(HTTP.send(request.build(), BodyHandlers.discarding()).statusCode()).isEqualTo(201);
  }

  private static byte[] fetch(String path, IntUnaryOperator kept) throws Exception {
    try (var cutter = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        Proxy nginx = Proxy.nginx(dir, "", passTo(cutter.getLocalPort()))) {
      Thread.startVirtualThread(() -> forward(cutter, kept, true));
      String secret = Files.readString(node.config().paths().adminSecret()).strip();
      var request = asAlice(nginx.port(), path).setHeader("Authorization", "Bearer " + secret);
      var answer = HTTP.send(request.build(), BodyHandlers.ofByteArray());
      assertThat(answer.statusCode()).isEqualTo(200);
      return answer.body();
    }
  }

  /** Between nginx and the node, ends the download as an earlier release's death does. */
  private static Run download(String command, Path file, IntUnaryOperator kept) throws Exception {
    try (var cutter = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        Proxy nginx = Proxy.nginx(dir, "", passTo(cutter.getLocalPort()))) {
      Thread.startVirtualThread(() -> forward(cutter, kept, false));
      Path config = through(nginx);
      return command.equals("backup")
          ? Run.on(config, command, file)
          : Run.on(config, command, PAD, file);
    }
  }

  private static void forward(ServerSocket cutter, IntUnaryOperator kept, boolean withLength) {
    while (!cutter.isClosed()) {
      try (Socket from = cutter.accept();
          Socket to = new Socket(InetAddress.getLoopbackAddress(), node.url().getPort())) {
        String request = "";
        while (!request.endsWith("\r\n\r\n")) {
          request += new String(from.getInputStream().readNBytes(1), ISO_8859_1);
        }
        to.getOutputStream().write(request.getBytes(ISO_8859_1));
        byte[] answer = to.getInputStream().readAllBytes();
        String text = new String(answer, ISO_8859_1);
        String head = text.substring(0, text.indexOf("\r\n\r\n") + 4);
        int body = answer.length - head.length();
        int length = request.contains("/admin/") ? kept.applyAsInt(body) : body;
        String passed = withLength ? head : head.replaceFirst("(?i)content-length: .*\r\n", "");
        from.getOutputStream().write(passed.getBytes(ISO_8859_1));
        from.getOutputStream().write(answer, head.length(), length);
      } catch (IOException closed) {
        return;
      }
    }
  }

  @Test
  void anyReaderCanTellThatANodeDiedInTheMiddleOfAnAnswer() throws Exception {
    try (Proxy nginx = Proxy.nginx(dir, "", passTo(node.url().getPort()));
        InputStream events =
            HTTP.send(asAlice(nginx.port(), "/v1/events").build(), BodyHandlers.ofInputStream())
                .body()) {
      assertThat(events.read()).isPositive();
      node.process().kill();
      assertThatThrownBy(events::readAllBytes).isInstanceOf(IOException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"option httpchk /ready", "option httpchk"})
  void haproxyTakesANodeOutOfUseOnceItHasNoSiblings(String check) throws Exception {
    try (Proxy haproxy = Proxy.haproxy(dir, check, node.url().getPort())) {
      await().atMost(User.PATIENCE).until(() -> health(haproxy.port()) == 200);
      federation.nodes().stream().skip(1).forEach(sibling -> sibling.process().kill());
      await().atMost(User.PATIENCE).until(() -> health(haproxy.port()) == 503);
      assertThat(health(node.url().getPort())).isEqualTo(200);
      leaveEveryNodeServing();
      await().atMost(User.PATIENCE).until(() -> health(haproxy.port()) == 200);
    }
  }

  @Test
  void theCommandsWorkWhenOnlyNginxHoldsTheCertificate() throws Exception {
    try (Proxy nginx = nginxWithTls(node.url().getPort())) {
      Path config = through(nginx);
      String text = Files.readString(config).replace("tls = false", "").replace("http:", "https:");
      Files.writeString(config, text);
      assertThat(Run.on(config, "status").fails())
          .containsPattern("node 0: .* an authority that is not trusted here")
          .containsPattern(nginx.port() + " .* unknown\n");
      assertThat(Run.on(config, "accounts", "list").fails()).contains("not trusted here");

      assertThat(runTrustingNginx("accounts list -c " + config)).contains("alice");

      Files.writeString(config, text + "[listen]\nauthority = \"../public.pem\"\n");
      assertThat(Run.on(config, "accounts", "list").succeeds()).contains("alice");
    }
  }

  @Test
  void aDirectoryIsFetchedOverTlsOnlyFromATrustedServer() throws Exception {
    Path keys = dir.resolve("member");
    Run.lattice("keys", "init", "member.test", "--keys", keys).succeeds();
    try (Keeper keeper = new Keeper(dir.resolve("federation"));
        Proxy nginx = nginxWithTls(URI.create(keeper.url()).getPort())) {
      keeper.file(keys.resolve("root.pem"), "members/member.test.pem");
      keeper.build();
      String join =
          "directory join https://127.0.0.1:%d/directory.pem --fingerprint %s --keys %s"
              .formatted(nginx.port(), keeper.fingerprint(), keys);

      assertThat(Run.lattice((Object[]) join.split(" ")).fails())
          .contains("an authority that is not trusted here");
      assertThat(keys.resolve("directory.pem")).doesNotExist();
      runTrustingNginx(join);
      assertThat(keys.resolve("directory.pem")).content().contains("Follows https://");
    }
  }

  @Test
  void aProxysOwnErrorIsNamedByItsStatus() throws Exception {
    try (Proxy nginx = Proxy.nginx(dir, "", "deny all")) {
      assertThat(Run.on(through(nginx), "status").fails())
          .containsPattern("node 0: .* 403 Forbidden")
          .containsPattern(nginx.port() + " .* unknown\n");
    }
    node.process().kill();
    try (Proxy nginx = Proxy.nginx(dir, "", passTo(node.url().getPort()))) {
      assertThat(Run.on(through(nginx), "status").fails())
          .containsPattern("node 0: .* 502 Bad Gateway")
          .containsPattern(nginx.port() + " .* down\n");
    }
  }

  private Proxy nginxWithTls(int port) throws Exception {
    run(
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -subj /CN=proxy"
            + " -addext subjectAltName=IP:127.0.0.1 -keyout public.key -out public.pem");
    String tls =
        "ssl; ssl_certificate %s/public.pem; ssl_certificate_key %<s/public.key".formatted(dir);
    return Proxy.nginx(dir, tls, passTo(port));
  }

  private String runTrustingNginx(String command) throws Exception {
    String tools = System.getProperty("java.home") + "/bin/";
    Files.deleteIfExists(dir.resolve("roots"));
    run(tools + "keytool -importcert -noprompt -file public.pem -keystore roots -storepass sesame");
    return run(
        "%sjava -Djavax.net.ssl.trustStore=roots -Djavax.net.ssl.trustStorePassword=sesame -cp %s %s %s"
            .formatted(
                tools, System.getProperty("java.class.path"), Lattice.class.getName(), command));
  }

  private static String passTo(int port) {
    return "proxy_pass http://127.0.0.1:" + port;
  }

  /** The first node's configuration, with the proxy's address as its own. */
  private static Path through(Proxy proxy) throws IOException {
    Path own = node.process().config();
    String text =
        Files.readString(own).replace(node.url() + "", "http://127.0.0.1:" + proxy.port());
    return Files.writeString(own.resolveSibling("proxied.toml"), text);
  }

  private static HttpRequest.Builder asAlice(int port, String path) {
    return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
        .header("Authorization", "Bearer alice" + SECRET);
  }

  private static int health(int port) throws Exception {
    return HTTP.send(asAlice(port, "/health").build(), BodyHandlers.discarding()).statusCode();
  }

  private static String run(String command) throws Exception {
    Process process =
        new ProcessBuilder("sh", "-c", command)
            .directory(dir.toFile())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }
}
