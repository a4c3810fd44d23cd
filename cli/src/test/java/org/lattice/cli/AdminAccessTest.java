package org.lattice.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.domain.admin.AccountTokens;
import org.lattice.domain.proto.BackupProto.Moment;
import org.lattice.domain.proto.BackupProto.ShardMoment;
import org.lattice.node.http.Json;
import org.lattice.node.launch.LocalNode;

/** Accounts, sign-ins and the admin secret, through the commands. */
class AdminAccessTest extends OperationsFixture {
  @Test
  void anOperatorLimitsATokenAndExemptsAnAccount() throws Exception {
    on(0, "accounts", "add", "pager", "--no-password").succeeds();
    String reader =
        on(0, "accounts", "token", "pager", "--read-only", "--days", 1).succeeds().strip();
    String hook =
        on(0, "accounts", "token", "pager", "--hook", "--conversation", "alpha.test/alerts")
            .succeeds();

    assertThat(http("POST", "/v1/conversations", reader, "{}").statusCode()).isEqualTo(403);
    assertThat(hook)
        .startsWith("http://")
        .contains("/v1/conversations/alpha.test/alerts/hooks/pager.");
    assertThat(on(0, "accounts", "token", "pager", "--hook").fails()).contains("a conversation");
    assertThat(on(0, "accounts", "token", "pager", "--days", -1).fails()).contains("time to come");
    assertThat(on(0, "accounts", "tokens", "pager").succeeds())
        .contains("read, until 2", "hook, alpha.test/alerts")
        .hasLineCount(3);

    on(0, "accounts", "exempt", "pager").succeeds();
    on(0, "accounts", "password", "pager").succeeds();
    assertThat(http("GET", "/admin/accounts/pager", adminSecret(), "").body()).contains("exempt");
    assertThat(on(0, "accounts", "exempt", "nobody").fails()).contains("no enabled account");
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
      case "revoked" -> alpha.admin().revokeToken(name, AccountTokens.idOf(token));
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
  void theChangesSinceABackupOfTheMostShardsCanBeAskedFor() throws Exception {
    var shard = ShardMoment.newBuilder().setEraId(Long.MAX_VALUE).setIndex(1L << 50);
    Moment.Builder moment = Moment.newBuilder();
    for (long number = 0; number < 256; number++) {
      moment.addShards(shard.setFrom(number << 24));
    }
    byte[] since = moment.build().toByteArray();
    var backup = new ByteArrayOutputStream();

    alpha.admin().backup(Base64.getUrlEncoder().withoutPadding().encodeToString(since), backup);

    assertThat(backup.toString(US_ASCII)).startsWith("lattice backup");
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

    String signIn = AccountTokens.idOf(token);
    assertThat(Files.readString(process(2).log())).doesNotContain(token).doesNotContain("\nforged");
    assertThat(audited(2))
        .contains(
            "admin_call 127.0.0.1 admin POST /admin/accounts",
            "accounts_set 127.0.0.1 admin [{account:logged,password:true,token:false}]",
            "admin_error 127.0.0.1 admin POST /admin/accounts/logged\\nforged/disable",
            "secret_refused 127.0.0.1 GET /admin/backup",
            "sign_in_refused 192.0.2.5 password wrong password logged",
            "sign_in_refused 192.0.2.6 password unknown account",
            "sign_in 127.0.0.1 logged password " + signIn,
            "password_changed 127.0.0.1 logged",
            "token_made 127.0.0.1 logged " + signIn + " " + id,
            "token_revoked 127.0.0.1 logged " + signIn + " " + id,
            "sign_out 127.0.0.1 logged " + signIn);
  }

  @Test
  void anOperatorHasANameUntilTheyAreRemoved() throws Exception {
    Path file = dir.resolve("dana.secret");
    on(2, "operators", "add", "dana", file).succeeds();
    String secret = Files.readString(file).strip();
    Path list = alpha.nodes().getLast().config().paths().operators();
    assertThat(on(2, "operators", "add", "dana", dir.resolve("x")).fails()).contains("already");
    assertThat(on(2, "operators", "add", "admin", dir.resolve("x")).fails()).contains("not admin");
    assertThat(on(2, "operators", "add", "erin", file).fails()).contains("exists already");
    assertThat(on(2, "operators", "list").succeeds()).isEqualTo("dana\n");
    assertThat(Files.readString(list)).doesNotContain(secret);

    assertThat(http("GET", "/admin/accounts?limit=1", secret, "").statusCode()).isEqualTo(200);
    assertThat(audited(2)).contains("admin_call 127.0.0.1 dana GET /admin/accounts {limit:1}");
    String digest = Files.readString(list).strip().replace("dana ", "");
    assertThat(http("GET", "/admin/status", digest, "").statusCode()).isEqualTo(401);

    Files.writeString(list, "\uFEFF# On call\r\n\r\ndana\t" + digest + "\r\n");
    assertThat(http("GET", "/admin/status", secret, "").statusCode()).isEqualTo(200);
    on(2, "operators", "remove", "dana").succeeds();
    assertThat(http("GET", "/admin/status", secret, "").statusCode()).isEqualTo(401);
    assertThat(on(2, "operators", "remove", "dana").fails()).contains("no operator dana");
  }

  @Test
  void everyNodeReportsWhenTheLastBackupWasTaken() throws Exception {
    long before = InstantSource.system().instant().getEpochSecond();
    on(2, "backup", dir.resolve("noted")).succeeds();

    for (LocalNode node : alpha.nodes()) {
      await()
          .atMost(User.PATIENCE)
          .until(
              () ->
                  node.admin()
                      .metrics()
                      .lines()
                      .filter(line -> line.startsWith("lattice_backup_timestamp_seconds "))
                      .anyMatch(line -> Double.parseDouble(line.replaceAll(".* ", "")) >= before));
    }
    assertThat(audited(2)).contains("backup 127.0.0.1 admin true");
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

  private static HttpResponse<String> postAccounts(String list) throws Exception {
    return http("POST", "/admin/accounts", adminSecret(), list.replace('\'', '"'));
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
}
