package org.lattice.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.Credentials;
import org.lattice.domain.admin.Accounts;
import org.lattice.node.ClientTls;
import org.lattice.node.admin.Admin;
import org.lattice.node.http.Json;
import org.lattice.node.launch.LocalDomain;
import org.lattice.node.launch.LocalFederation;
import org.lattice.node.launch.LocalNode;
import org.lattice.node.launch.ManagedProcess;
import org.lattice.protocol.proto.ExportProto;

/** The tasks of docs/operations.md, on real processes, while users of two domains type. */
@Timeout(300)
class OperationsTest {
  private static final String SECRET = ".0123456789abcdefghij";
  private static final String PRIVATE = "confidential";
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  @TempDir static Path dir;
  private static LocalFederation federation;
  private static LocalDomain alpha;
  private static User alice;
  private static User bob;

  @BeforeAll
  static void start() throws Exception {
    federation =
        LocalFederation.start(LocalFederation.Options.of(dir, List.of("alpha.test", "beta.test")));
    alpha = federation.domain("alpha.test");
    alice = user(alpha, "alice");
    bob = user(federation.domain("beta.test"), "bob");
  }

  @AfterEach
  void leaveEveryNodeServing() throws IOException {
    for (LocalNode node : alpha.nodes()) {
      if (!node.process().isRunning()) {
        node.process().start();
      }
    }
    on(0, "status", "--wait", 120).succeeds();
  }

  @AfterAll
  static void stop() throws IOException {
    alice.close();
    bob.close();
    federation.close();
    for (ManagedProcess process : federation.processes()) {
      assertThat(Files.readString(process.log())).doesNotContain(PRIVATE, SECRET, " ERROR ");
    }
  }

  private static User user(LocalDomain domain, String name) throws IOException {
    domain.admin().putAccounts(List.of(new Admin.NewAccount(name, null, name + SECRET)));
    return new User(
        new Credentials(name + "@" + domain.name(), name + SECRET),
        domain.urls(),
        ClientTls.forNetty(domain.nodes().getFirst().config()));
  }

  private static Run on(int node, Object... arguments) {
    return Run.on(process(node).config(), arguments);
  }

  private static ManagedProcess process(int node) {
    return alpha.nodes().get(node).process();
  }

  private static HttpResponse<String> http(String method, String path, String token, String body)
      throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(alpha.urls().getLast().resolve(path))
            .method(method, BodyPublishers.ofString(body))
            .header("Authorization", "Bearer " + token)
            .build();
    return HTTP.send(request, BodyHandlers.ofString());
  }

  private static HttpResponse<String> signIn(String name, String password) throws Exception {
    String body = Json.MAPPER.writeValueAsString(Map.of("name", name, "password", password));
    return http("POST", "/v1/sign-in", "none", body);
  }

  private static String tokenFrom(HttpResponse<String> signIn) {
    assertThat(signIn.statusCode()).as(signIn.body()).isEqualTo(200);
    return Json.MAPPER.readTree(signIn.body()).get("token").asString();
  }

  private static int signOut(String token) throws Exception {
    return http("POST", "/v1/sign-out", token, "").statusCode();
  }

  private static String passwordIn(Run run) {
    return run.succeeds().lines().findFirst().orElseThrow().replace("Password: ", "");
  }

  private static String adminSecret() throws IOException {
    return Files.readString(alpha.nodes().getFirst().config().paths().adminSecret()).strip();
  }

  @Test
  void anAccountIsAddedResetAndDisabled() throws Exception {
    String first = passwordIn(on(0, "accounts", "add", "dana"));
    assertThat(on(1, "accounts", "add", "dana").fails()).contains("exists already");
    assertThat(on(1, "accounts", "add", "Not/A Name").fails()).contains("is not a name");
    String token = tokenFrom(signIn(" Dana@Alpha.test", first));
    assertThat(signOut(token)).isEqualTo(204);
    assertThat(signOut(token)).isEqualTo(401);

    token = tokenFrom(signIn("dana", first));
    String program = on(0, "accounts", "token", "dana", "--label", "pager").succeeds().strip();
    on(0, "accounts", "password", "dana", "--keep-tokens").succeeds();
    assertThat(signIn("dana", first).statusCode()).isEqualTo(401);
    assertThat(http("GET", "/v1/tokens", token, "").body()).contains("pager");

    String second = passwordIn(on(0, "accounts", "password", "dana@alpha.test"));
    assertThat(signOut(token)).isEqualTo(401);
    assertThat(signOut(program)).isEqualTo(401);
    assertThat(on(0, "accounts", "tokens", "dana").succeeds()).hasLineCount(1);
    token = tokenFrom(signIn("dana", second));

    on(0, "accounts", "disable", "dana").succeeds();
    assertThat(signIn("dana", second).statusCode()).isEqualTo(401);
    assertThat(signOut(token)).isEqualTo(401);
    assertThat(on(2, "accounts", "list").succeeds()).contains("dana@alpha.test\tdisabled\n");
  }

  @Test
  void postingAListAgainEnablesNobodyAndRemovesNoPassword() throws Exception {
    String roster =
        "[{'name':'gone','password':'the first one','token':'gone%s'},{'name':'stays'}]"
            .formatted(SECRET);
    postAccounts("[{'name':'stays','password':'kept password'}]");
    assertThat(postAccounts(roster).statusCode()).isEqualTo(204);
    String token = tokenFrom(signIn("stays", "kept password"));
    on(0, "accounts", "disable", "gone").succeeds();

    assertThat(postAccounts(roster).body())
        .isEqualTo("{\"still_disabled\":[\"gone\"],\"tokens_still_ended\":[]}");
    assertThat(on(0, "accounts", "password", "gone").fails()).contains("is disabled");
    assertThat(on(0, "accounts", "list").succeeds()).contains("gone@alpha.test\tdisabled\n");
    assertThat(http("GET", "/v1/tokens", token, "").statusCode()).isEqualTo(200);

    on(0, "accounts", "enable", "gone").succeeds();
    assertThat(signIn("gone", "the first one").statusCode()).isEqualTo(401);
    assertThat(signOut("gone" + SECRET)).isEqualTo(401);
    tokenFrom(signIn("gone", passwordIn(on(0, "accounts", "password", "gone"))));

    http("DELETE", "/admin/accounts/stays/password", adminSecret(), "");
    assertThat(signIn("stays", "kept password").statusCode()).isEqualTo(401);
    assertThat(signOut(token)).isEqualTo(401);
  }

  @ParameterizedTest
  @ValueSource(strings = {"revoked", "signed-out", "new-password", "disabled"})
  void postingAListAgainRevivesNoToken(String name) throws Exception {
    String token = name + SECRET;
    String roster =
        "[{'name':'%s','password':'the listed one','token':'%s'}]".formatted(name, token);
    postAccounts(roster);
    assertThat(postAccounts(roster).statusCode()).isEqualTo(204);
    assertThat(http("GET", "/v1/tokens", token, "").statusCode()).isEqualTo(200);
    switch (name) {
      case "revoked" -> alpha.admin().revokeToken(name, Accounts.tokenId(token));
      case "signed-out" -> signOut(token);
      case "new-password" -> on(0, "accounts", "password", name).succeeds();
      default -> {
        on(0, "accounts", "disable", name).succeeds();
        on(0, "accounts", "enable", name).succeeds();
      }
    }

    // A sign-in clears out the rows of tokens that a password has ended.
    for (int signIns = 0; signIns < 2; signIns++) {
      assertThat(postAccounts(roster).body()).contains("\"tokens_still_ended\":[\"" + name + "\"]");
      assertThat(http("GET", "/v1/tokens", token, "").statusCode()).isEqualTo(401);
      tokenFrom(signIn(name, "the listed one"));
    }
    assertThat(postAccounts(roster.replace(token, token + "2")).statusCode()).isEqualTo(204);
    assertThat(http("GET", "/v1/tokens", token + "2", "").statusCode()).isEqualTo(200);
  }

  @Test
  void commandsReachANodeAtItsNamesSecondAddress() throws Exception {
    Path hosts =
        Files.writeString(dir.resolve("hosts"), "127.0.0.2 localhost\n127.0.0.1 localhost\n");
    Path named =
        Files.writeString(
            process(0).config().resolveSibling("named.toml"),
            Files.readString(process(0).config()).replace("//127.0.0.1", "//localhost"));
    Process status =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djdk.net.hosts.file=" + hosts,
                "-Djava.library.path=" + System.getProperty("java.library.path"),
                "-cp",
                System.getProperty("java.class.path"),
                Lattice.class.getName(),
                "status",
                "--config=" + named)
            .redirectErrorStream(true)
            .start();

    assertThat(status.inputReader().readAllAsString()).contains("3 of 3 nodes serving");
  }

  @Test
  void addressesAndConversationsMayBeSpelledInAnyWay() throws Exception {
    on(0, "accounts", "add", "Spelled@Alpha.TEST.", "--no-password").succeeds();
    assertThat(alpha.admin().account("spelled")).isPresent();
    on(0, "accounts", "add", "spelled@beta.test", "--no-password").fails();

    alice.create("alpha.test/Spelled", "bob@beta.test").awaitSaved();
    assertThat(on(0, "export", "ALPHA.test/Spelled", dir.resolve("spelled")).succeeds())
        .contains("alpha.test/Spelled");
  }

  @Test
  void aBackupBreaksOffWhenItsSecretIsReplaced() throws Exception {
    // More than the sockets between the node and this test can hold.
    Random random = new Random(1);
    for (int i = 0; i < 100; i++) {
      byte[] noise = new byte[150_000];
      random.nextBytes(noise);
      String post = "{\"text\":\"" + Base64.getEncoder().encodeToString(noise) + "\"}";
      assertThat(http("POST", "/v1/conversations", "alice" + SECRET, post).statusCode())
          .isEqualTo(201);
    }
    LocalNode node = alpha.nodes().getFirst();
    Path file = node.config().paths().adminSecret();
    String old = adminSecret();
    HttpRequest request =
        HttpRequest.newBuilder(node.url().resolve("/admin/backup"))
            .header("Authorization", "Bearer " + old)
            .build();
    try (InputStream backup = HTTP.send(request, BodyHandlers.ofInputStream()).body()) {
      assertThat(backup.readNBytes(1000)).hasSize(1000);
      Files.writeString(file, "another" + SECRET);

      assertThatThrownBy(backup::readAllBytes).isInstanceOf(IOException.class);
    } finally {
      Files.writeString(file, old);
    }
    assertThat(Files.readString(node.process().log()))
        .contains("A backup broke off: the admin secret has been replaced");
    on(0, "backup", dir.resolve("after-the-break")).succeeds();
  }

  @Test
  void aFaultyListOfAccountsIsRefusedWithItsCause() throws Exception {
    assertThat(postAccounts("[{'name':'twin'},{'name':'only'},{'name':'twin'}]").body())
        .contains("twin is in the list twice");
    assertThat(postAccounts("[{'name':'only'},\n{'name':'twin'}\n{'name':'x'}]").body())
        .contains("line 3", "comma");
    assertThat(postAccounts("[{'name':'only'},\n{'name':'twin','name':'x'}]").body())
        .contains("line 2", "Duplicate");
    assertThat(postAccounts("[{'name':'only'},\n{'nmae':'twin'}]").body())
        .contains("item 2", "no field nmae");
    assertThat(alpha.admin().account("only")).isEmpty();
    assertThat(postAccounts("\uFEFF[{'name':'marked'}]").statusCode()).isEqualTo(204);
  }

  private static HttpResponse<String> postAccounts(String list) throws Exception {
    return http("POST", "/admin/accounts", adminSecret(), list.replace('\'', '"'));
  }

  @Test
  void guessingIsCutShort() throws Exception {
    for (int i = 0; i < 10; i++) {
      assertThat(signIn("nobody", PRIVATE + i).statusCode()).isEqualTo(401);
    }
    HttpResponse<String> refused = signIn("nobody", PRIVATE);
    assertThat(refused.statusCode()).isEqualTo(429);
    assertThat(refused.headers().firstValue("Retry-After")).isPresent();
  }

  @Test
  void behindAProxyAGuesserLocksOutOnlyItself() throws Exception {
    postAccounts("[{'name':'proxied','password':'the right one'}]");
    for (int i = 0; i < 70; i++) {
      signInFrom("203.0.113.7", i < 15 ? "proxied" : "nobody" + i, PRIVATE);
    }

    assertThat(signInFrom("198.51.100.1, 203.0.113.7", "proxied", "the right one")).isEqualTo(429);
    assertThat(signInFrom("198.51.100.1", "proxied", "the right one")).isEqualTo(200);
  }

  private static int signInFrom(String forwardedFor, String name, String password)
      throws Exception {
    String body = Json.MAPPER.writeValueAsString(Map.of("name", name, "password", password));
    HttpRequest request =
        HttpRequest.newBuilder(alpha.urls().getLast().resolve("/v1/sign-in"))
            .POST(BodyPublishers.ofString(body))
            .header("X-Forwarded-For", forwardedFor)
            .build();
    return HTTP.send(request, BodyHandlers.discarding()).statusCode();
  }

  @Test
  void aReplacedAdminSecretEndsAtOnce() throws Exception {
    Path file = alpha.nodes().getFirst().config().paths().adminSecret();
    String old = adminSecret();
    Path stale = Files.writeString(file.resolveSibling("stale.secret"), old);
    Path staleConfig =
        Files.writeString(
            file.resolveSibling("stale.toml"),
            "admin_secret = '" + stale + "'\n" + Files.readString(process(0).config()));
    try {
      Files.delete(file);
      assertThat(http("GET", "/admin/backup", old, "").statusCode()).isEqualTo(401);
      Files.writeString(file, "\uFEFFanother" + SECRET + "\r\n");
      for (String path : List.of("/admin/backup", "/metrics")) {
        assertThat(http("GET", path, old, "").statusCode()).isEqualTo(401);
      }
      assertThat(on(0, "status").output()).contains("3 of 3 nodes serving");
      assertThat(Run.on(staleConfig, "status").fails())
          .contains("running, with another admin secret")
          .doesNotContain("down");
    } finally {
      Files.writeString(file, old);
    }
  }

  @Test
  void adminCallsSignInsAndChangesToAccountsAreLogged() throws Exception {
    postAccounts("[{'name':'logged','password':'" + PRIVATE + "'}]");
    http("POST", "/admin/accounts/logged%0Aforged/disable", adminSecret(), "");
    http("GET", "/admin/backup", "wrong" + SECRET, "");
    signInFrom("192.0.2.5", "logged", "not " + PRIVATE);
    signInFrom("192.0.2.6", PRIVATE, "logged");
    String token = tokenFrom(signIn("logged", PRIVATE));
    String change = "{\"current\":\"%s\",\"replacement\":\"new %<s\"}".formatted(PRIVATE);
    http("POST", "/v1/password", token, change);
    String made = http("POST", "/v1/tokens", token, "{\"label\":\"" + PRIVATE + "\"}").body();
    String id = Json.MAPPER.readTree(made).get("id").asString();
    http("DELETE", "/v1/tokens/" + id, token, "");
    signOut(token);

    assertThat(Files.readString(process(2).log()))
        .doesNotContain(token)
        .contains(
            "127.0.0.1 admin called POST /admin/accounts\n",
            "admin added or changed logged (password)",
            "admin got an error from POST /admin/accounts/logged?forged/disable",
            "was refused GET /admin/backup",
            "192.0.2.5 gave a wrong password for logged",
            "192.0.2.6 gave a wrong password for an unknown account",
            "logged signed in",
            "logged changed their password",
            "logged made token " + id,
            "logged revoked token " + id,
            "logged signed out");
  }

  @Test
  void theAdminApiNeedsItsSecretAndSurvivesBadRequests() throws Exception {
    for (String path : List.of("/admin/status", "/admin/backup", "/metrics")) {
      assertThat(http("GET", path, "alice" + SECRET, "").statusCode()).isEqualTo(401);
    }
    assertThat(http("GET", "/metrics", adminSecret(), "").body()).contains("\nlattice_serving 1\n");
    assertThatThrownBy(alpha.admin()::cut).hasMessageContaining("fault_injection is false");
    Map.of(
            "/admin/heads", "[\"no slash\"]",
            "/admin/inspect", "[null]",
            "/admin/history", "[{\"conversation\":\"a/b\",\"after_version\":-1,\"limit\":1}]",
            "/admin/accounts", "[{\"name\":\"x\",\"token\":\"short\"}]",
            "/admin/accounts?keep-tokens=1", "[]",
            "/admin/proceed-without", "",
            "/admin/resume", "",
            "/v1/sign-in", "{\"name\":\"alice\"}")
        .forEach(
            (path, body) ->
                assertThat(path)
                    .satisfies(
                        _ ->
                            assertThat(http("POST", path, adminSecret(), body).statusCode())
                                .isEqualTo(400)));
    assertThat(signOut("x".repeat(5000) + ".y")).isEqualTo(401);
  }

  @Test
  void statusAndExportShowWhatWasShared() throws Exception {
    alice.create("alpha.test/shared", "bob@beta.test").type(PRIVATE).awaitSaved();
    bob.open("alpha.test/shared").awaitText(PRIVATE);
    assertThat(on(1, "status").succeeds()).contains("3 of 3 nodes serving", "\nbeta.test ");

    assertThat(on(1, "resume", "alpha.test/shared").fails()).contains("not one of the stopped");

    Path file = dir.resolve("shared.history");
    on(0, "export", "alpha.test/shared", file).succeeds();
    try (InputStream in = Files.newInputStream(file)) {
      ExportProto.Page page = ExportProto.Page.parseDelimitedFrom(in);
      assertThat(page.getLast()).isTrue();
      assertThat(page.getSignersList()).isNotEmpty();
      assertThat(page.getVersion())
          .isEqualTo(alpha.admin().heads(List.of("alpha.test/shared")).getFirst().version());
    }
    assertThat(on(0, "export", "alpha.test/shared", file).fails()).contains("exists already");
    assertThat(on(0, "export", "alpha.test/none", dir.resolve("none")).fails())
        .contains("does not hold");
    assertThat(dir.resolve("none")).doesNotExist();
  }

  @Test
  void statusNamesADomainThatWasInvitedButIsNotTrusted() {
    alice.create("alpha.test/stranger", "eve@stranger.test").awaitSaved();

    assertThat(on(0, "status").succeeds()).contains("until lattice trust add: stranger.test\n");
  }

  @Test
  void statusSaysWhenAChangeOfTrustHasNotReachedEveryNode() {
    String warning = "different keys or trust files";
    for (LocalNode node : alpha.nodes()) {
      Run.lattice("trust", "block", "spam.test", "--keys", node.config().paths().keys()).succeeds();
      boolean isLast = node.index() == 2;
      await()
          .atMost(User.PATIENCE)
          .until(() -> on(0, "status").output().contains(warning) != isLast);
    }
  }

  @Test
  void typingCarriesOnThroughARollingRestart() throws Exception {
    User.Page page = alice.create("alpha.test/rolling", "bob@beta.test").awaitSaved();
    User.Page remote = bob.open("alpha.test/rolling");
    int leader = alpha.leader().orElseThrow().index();
    for (int i = 0; i < 3; i++) {
      int node = (leader + i) % 3;
      page.type("a");
      process(node).stop();
      assertThat(alpha.admin().status().leader()).as("handed over").isNotIn(-1, node);
      page.type("b").awaitSaved();
      assertThat(on(node, "status").fails()).contains("2 of 3 nodes serving", "does not answer");
      process(node).start();
      on(node, "status", "--wait", 120).succeeds();
    }
    remote.awaitText("ababab");
  }

  @Test
  void aReplacedNodeRebuilds() throws Exception {
    List<String> id = List.of("alpha.test/replaced");
    alice.create(id.getFirst(), "bob@beta.test").type("kept").awaitSaved();
    assertThat(on(2, "replace-node").fails()).contains("in use by another process");
    process(2).kill();
    assertThat(on(1, "replace-node").fails()).contains("both other nodes must be serving");
    assertThat(on(2, "replace-node").succeeds()).contains("set-aside-");
    process(2).start();
    on(2, "status", "--wait", 120).succeeds();
    assertThat(alpha.nodes().get(2).admin().inspect(id)).isEqualTo(alpha.admin().inspect(id));
  }

  @Test
  void twoNodesGoOnWithoutTheThirdOnlyWhenTold() throws Exception {
    User.Page page = alice.create("alpha.test/forced", "bob@beta.test").type("a").awaitSaved();
    assertThat(on(0, "proceed-without", 2, "--yes").fails()).contains("node 2 is running");
    process(2).kill();
    process(1).kill();
    process(1).start();
    await().atMost(User.PATIENCE).until(() -> on(0, "status").output().contains("0 of 3"));
    await().atMost(User.PATIENCE).until(alpha.nodes().get(1).admin()::answers);
    page.type("b");
    assertThat(on(0, "proceed-without", 2).fails()).contains("will be lost");
    on(0, "proceed-without", 2, "--yes").succeeds();
    page.awaitSaved();
    bob.open("alpha.test/forced").awaitText("ab");
  }

  @Test
  void aRestoredHostRecoversNewerHistoryFromItsPeer() throws Exception {
    User.Page page = alice.create("alpha.test/restored", "bob@beta.test").type("old").awaitSaved();
    Path backup = dir.resolve("backup");
    on(1, "backup", backup).succeeds();
    page.type(" new").awaitSaved();
    on(0, "accounts", "add", "late", "--no-password").succeeds();
    User.Page remote = bob.open("alpha.test/restored");
    remote.awaitText("old new");

    assertThat(on(0, "restore", backup).fails()).contains("stop every node first");
    alpha.nodes().forEach(node -> node.process().kill());
    byte[] bytes = Files.readAllBytes(backup);
    Path cut = Files.write(dir.resolve("cut"), Arrays.copyOf(bytes, bytes.length - 1));
    assertThat(on(0, "restore", cut).fails()).contains("cut short");
    assertThat(on(0, "restore", process(0).config()).fails())
        .contains("not a backup of alpha.test");
    for (int node = 0; node < 3; node++) {
      assertThat(on(node, "restore", backup, "--keep-tokens").succeeds())
          .contains("The old data is in");
    }
    leaveEveryNodeServing();

    assertThat(on(0, "accounts", "list").succeeds()).contains("alice@").doesNotContain("late@");
    remote.type(" newer").awaitSaved();
    page.awaitText("old new newer");
  }
}
