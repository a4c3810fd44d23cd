package org.lattice.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.delayedExecutor;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.lattice.node.admin.Admin;
import org.lattice.node.api.Program.Answer;
import org.lattice.node.api.Program.Events;
import org.lattice.node.launch.LocalNode;
import org.lattice.node.launch.ManagedProcess;

/** Passwords and tokens, through the HTTP API. */
class TokenApiTest extends ApiFixture {
  private static final String PASSWORD = "a long password";
  private static final int MOST_TRIES = 8;

  @Test
  void aRevokedTokenLosesEveryRouteAndItsStream() throws Exception {
    a.admin().putAccounts(List.of(new Admin.NewAccount("carol", "a long password", null)));
    Program carol =
        alice.bearing(
            alice
                .call("POST sign-in", "{'name':'carol','password':'a long password'}")
                .at("/token"));
    Answer issued = carol.call("POST tokens", "{'label':'bot'}");
    Program bot = carol.bearing(issued.at("/token")).through(a.urls().getLast());
    assertThat(bot.call("GET tokens").all("current")).containsExactly("false", "true");
    assertThat(alice.call("DELETE tokens/" + issued.at("/id")).status()).isEqualTo(404);

    try (Events events = bot.follow("events")) {
      assertThat(events.next()).startsWith("event: ready");
      carol.call("DELETE tokens/" + issued.at("/id")).ok();
      assertThat(events.next()).isEqualTo("event: end data: {'cause':'unauthorized'}");
    }
    for (UserApi.Route route : UserApi.routes()) {
      assertThat(probe(bot, route, id).status()).as(route.path()).isEqualTo(401);
    }
    carol.call("POST sign-out").ok();
  }

  @Test
  void aNewPasswordEndsEveryTokenAndItsStreamsOnEveryNode() throws Exception {
    Program dana = Program.signUp(a, "dana");
    List<Events> streams = new ArrayList<>();
    for (URI node : a.urls()) {
      streams.add(dana.through(node).follow("events"));
      assertThat(streams.getLast().next()).startsWith("event: ready");
    }
    a.admin()
        .putAccounts(List.of(new Admin.NewAccount("dana", null, "dana.one-more-token-of-hers")));
    assertThat(dana.call("GET tokens").all("id")).as("no password changed").hasSize(2);

    a.admin().putAccounts(List.of(new Admin.NewAccount("dana", "a long password", null)));

    for (Events events : streams) {
      try (events) {
        assertThat(events.next()).isEqualTo("event: end data: {'cause':'unauthorized'}");
      }
    }
    for (URI node : a.urls()) {
      assertThat(dana.through(node).call("GET tokens").status()).isEqualTo(401);
    }
  }

  @Test
  void aUserChangesTheirPasswordAndKeepsOnlyTheTokenThatDidIt() throws Exception {
    Program erin = signIn("erin");
    Program other = erin.bearing(erin.call("POST tokens", "{'label':'bot'}").at("/token"));
    String change = "{'current':'%s','replacement':'%s'}";

    assertThat(erin.call("POST password", change.formatted("a guess", "a new one")).status())
        .isEqualTo(403);
    assertThat(erin.call("POST password", change.formatted(PASSWORD, "short")).status())
        .isEqualTo(400);
    assertThat(
            erin.bearing("none")
                .call("POST password", change.formatted(PASSWORD, "a new one"))
                .status())
        .isEqualTo(401);
    try (Events others = other.through(a.urls().getLast()).follow("events")) {
      assertThat(others.next()).startsWith("event: ready");
      erin.call("POST password", change.formatted(PASSWORD, "a new one")).ok();
      assertThat(others.next()).isEqualTo("event: end data: {'cause':'unauthorized'}");
    }

    assertThat(other.call("GET tokens").status()).isEqualTo(401);
    assertThat(erin.call("GET tokens").all("label")).containsExactly("sign-in");
    String signIn = "{'name':'erin','password':'%s'}";
    assertThat(erin.call("POST sign-in", signIn.formatted(PASSWORD)).status()).isEqualTo(401);
    erin.call("POST sign-in", signIn.formatted("a new one")).ok();
  }

  /** Lower-casing by Unicode's rules takes a minute for each of these. */
  @Test
  @Timeout(30)
  void aNameOfSigmasDoesNotHoldTheNode() throws Exception {
    String signIn = "{'name':'%s','password':'a guess'}".formatted("Σ".repeat(32_000));
    for (int i = 0; i < 10; i++) {
      assertThat(alice.call("POST sign-in", signIn).status()).isEqualTo(401);
    }
  }

  @Test
  void guessesAtTheOldPasswordAreLimitedTogetherWithSignIns() throws Exception {
    Program fay = signIn("fay");
    String guess = "{'current':'a guess','replacement':'a new one'}";
    for (int i = 0; i < 10; i++) {
      assertThat(fay.call("POST password", guess).status()).isEqualTo(403);
    }

    assertThat(fay.call("POST password", guess).status()).isEqualTo(429);
    assertThat(fay.call("POST sign-in", "{'name':'fay','password':'a guess'}").status())
        .isEqualTo(429);
  }

  @Test
  void aCallThatWaitedActsOnlyIfItsTokenStillCounts() throws Exception {
    Answer issued = bob.call("POST tokens", "{'label':'leaked'}");
    Program thief = bob.bearing(issued.at("/token"));
    List<CompletableFuture<HttpResponse<String>>> calls = new ArrayList<>();
    ManagedProcess relay = federation.relay().getFirst();
    relay.pause();
    try {
      // Each keeps a little less of the account's share than a read needs, until the host answers.
      String padded = "{'text':'x'}" + " ".repeat(340_000);
      do {
        for (int i = 0; i < 10; i++) {
          var _ = send(bob, "POST " + pad + "/messages?wait=60", padded);
        }
      } while (thief.call("GET tokens").status() == 200);
      calls.add(send(thief, "GET tokens", ""));
      calls.add(send(thief, "POST tokens", "{'label':'spare'}"));
      Thread.sleep(
          500); // For them to be let in. If they come later, they are refused all the same.
      b.admin().revokeToken(bob.address().replace("@b.test", ""), issued.at("/id"));
    } finally {
      relay.resume();
    }

    assertThat(calls.stream().map(call -> call.join().statusCode())).isSubsetOf(401, 503);
    assertThat(b.admin().tokens(bob.address().replace("@b.test", ""))).hasSize(1);
  }

  @Test
  void aListThatComesAgainEndsNoTokenAndAChangedPasswordDoes() throws Exception {
    Program gus = signIn("gus");
    String list = "[{\"name\":\"gus\",\"password\":\"%s\"}]";

    postAccounts(list.formatted(PASSWORD));
    gus.call("GET tokens").ok();

    postAccounts(list.formatted("another password"));
    assertThat(gus.call("GET tokens").status()).isEqualTo(401);
  }

  @Test
  void onlyTheTokenThatChangedAPasswordMayRepeatThatAndItEndsNothingMore() throws Exception {
    Program hal = signIn("hal");
    String change = "{'current':'%s','replacement':'%s'}";
    assertThat(hal.call("POST password", change.formatted("a guess", PASSWORD)).status())
        .as("a second guess in one attempt")
        .isEqualTo(403);
    hal.call("POST password", change.formatted(PASSWORD, "a new one")).ok();
    Program bot = hal.bearing(hal.call("POST tokens", "{'label':'bot'}").at("/token"));

    hal.call("POST password", change.formatted(PASSWORD, "a new one")).ok();

    assertThat(hal.call("POST password", change.formatted("a guess", "a new one")).status())
        .as("the present password as the new one, in a call that is no repeat")
        .isEqualTo(403);
    bot.call("GET tokens").ok();
  }

  @Test
  void aChangeThatItsClientGaveUpOnDoesNotUndoALaterOne() throws Exception {
    Program jon = signIn("jon").through(a.urls().get(1));
    String change = "{\"current\":\"%s\",\"replacement\":\"%s\"}";
    String late = change.formatted(PASSWORD, "a new one");
    LocalNode paused = a.nodes().getFirst();
    paused.process().pause();
    try (Socket socket = new Socket(paused.url().getHost(), paused.url().getPort())) {
      String request =
          "POST /v1/password HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
              .formatted(jon.token(), late.length(), late);
      socket.getOutputStream().write(request.getBytes(UTF_8));
      socket.shutdownOutput();
      for (String body : List.of(late, change.formatted("a new one", PASSWORD))) {
        while (jon.call("POST password", body).status() != 204) {
          Thread.sleep(50);
        }
      }
    } finally {
      paused.process().resume();
    }

    // A node checks passwords in order, so these end after the late request has.
    String credentials = "{'name':'jon','password':'%s'}".formatted(PASSWORD);
    for (int answered = 0; answered < 5; ) {
      int status = jon.through(paused.url()).call("POST sign-in", credentials).status();
      assertThat(status).isIn(200, 503);
      answered += status == 200 ? 1 : 0;
    }
  }

  @Test
  void aNodeThatWakesGivesNoAccessBackForACallerWhoHasGone() throws Exception {
    LocalNode leader = a.leader().orElseThrow();
    LocalNode paused = a.nodes().get((leader.index() + 1) % 3);
    Program kim = Program.signUp(a, "kim");
    String secret = Files.readString(paused.config().paths().adminSecret()).strip();
    paused.process().pause();
    try (Socket enabling = giveUp(paused, "POST /admin/accounts/kim/enable", secret);
        Socket unblocking = giveUp(paused, "DELETE /v1/blocks/" + kim.address(), alice.token())) {
      leader.admin().disable("kim");
      alice.through(leader.url()).steadily("PUT blocks/" + kim.address(), "").ok();
      paused.process().resume();
      for (Socket socket : List.of(enabling, unblocking)) {
        assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
            .startsWith("HTTP/1.1 503");
      }
    } finally {
      paused.process().resume();
    }
    paused.awaitReady();
    assertThat(leader.admin().account("kim").orElseThrow().disabled()).isTrue();
    assertThat(alice.call("GET blocks").ok().text()).contains(kim.address());
  }

  private static Socket giveUp(LocalNode node, String request, String token) throws IOException {
    Socket socket = new Socket(node.url().getHost(), node.url().getPort());
    socket
        .getOutputStream()
        .write(
            "%s HTTP/1.1\r\nAuthorization: Bearer %s\r\n\r\n"
                .formatted(request, token)
                .getBytes(UTF_8));
    socket.shutdownOutput();
    return socket;
  }

  @Test
  void triesOfOneChangeOfPasswordThatOverlapAllSucceed() throws Exception {
    Program lee = signIn("lee");
    String change = "{'current':'%s','replacement':'a new one'}".formatted(PASSWORD);
    var tries =
        a.urls().stream().map(node -> send(lee.through(node), "POST password", change)).toList();
    assertThat(tries.stream().map(one -> one.join().statusCode()))
        .contains(204)
        .isSubsetOf(204, 503);
  }

  @Test
  void rightPasswordsThatComeAtOnceAreNoGuesses() throws Exception {
    Program ida = signIn("ida");
    String body = "{'name':'ida','password':'%s'}".formatted(PASSWORD);
    var calls =
        Stream.generate(() -> sendWhileBusy(ida, "POST sign-in", body, MOST_TRIES))
            .limit(20)
            .toList();
    assertThat(calls.stream().map(call -> call.join().statusCode())).containsOnly(200);
  }

  @Test
  void theLastPlaceForATokenGoesToOneCallAndToItsRepeat() throws Exception {
    for (int i = 1; i < 1000; i += 37) {
      IntStream.range(i, Math.min(i + 37, 999))
          .mapToObj(
              n -> issue(alice, "{'label':'bot','secret':'%s%04d'}".formatted("x".repeat(28), n)))
          .toList()
          .forEach(call -> assertThat(call.join().statusCode()).isEqualTo(201));
    }
    List<String> bodies =
        Stream.of("a", "b", "c", "d", "e", "f")
            .map(letter -> "{'label':'last','secret':'" + letter.repeat(32) + "'}")
            .toList();
    var calls =
        IntStream.range(0, bodies.size())
            .mapToObj(i -> issue(alice.through(a.urls().get(i % 3)), bodies.get(i)))
            .toList();

    List<Integer> statuses = calls.stream().map(call -> call.join().statusCode()).toList();

    assertThat(statuses).containsOnlyOnce(201).containsOnly(201, 409);
    alice.call("POST tokens", bodies.get(statuses.indexOf(201))).ok();
    assertThat(alice.call("GET tokens").all("id")).hasSize(1000);
  }

  private static void postAccounts(String json) throws Exception {
    String secret = Files.readString(a.nodes().getFirst().config().paths().adminSecret()).strip();
    HttpRequest request =
        HttpRequest.newBuilder(a.urls().getFirst().resolve("/admin/accounts"))
            .header("Authorization", "Bearer " + secret)
            .POST(HttpRequest.BodyPublishers.ofString(json))
            .build();
    assertThat(Program.HTTP.send(request, HttpResponse.BodyHandlers.ofString()).statusCode())
        .isEqualTo(204);
  }

  /** A busy node may answer 503. With its own secret, the call can be repeated. */
  private static CompletableFuture<HttpResponse<String>> issue(Program caller, String json) {
    return sendWhileBusy(caller, "POST tokens", json, MOST_TRIES);
  }

  private static CompletableFuture<HttpResponse<String>> sendWhileBusy(
      Program caller, String request, String json, int tries) {
    return send(caller, request, json)
        .thenComposeAsync(
            answer ->
                answer.statusCode() == 503 && tries > 1
                    ? sendWhileBusy(caller, request, json, tries - 1)
                    : completedFuture(answer),
            delayedExecutor(MOST_TRIES - tries, TimeUnit.SECONDS));
  }

  private static CompletableFuture<HttpResponse<String>> send(
      Program caller, String request, String json) {
    return Program.HTTP.sendAsync(
        caller.request(request, json), HttpResponse.BodyHandlers.ofString());
  }

  private static Program signIn(String name) throws Exception {
    a.admin().putAccounts(List.of(new Admin.NewAccount(name, PASSWORD, null)));
    Program nobody = new Program(a.urls().getFirst(), name + "@" + a.name(), "");
    String credentials = "{'name':'%s','password':'%s'}".formatted(name, PASSWORD);
    return nobody.bearing(nobody.call("POST sign-in", credentials).at("/token"));
  }
}
