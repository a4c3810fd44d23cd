package org.lattice.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.lattice.client.Credentials;
import org.lattice.node.ClientTls;
import org.lattice.node.http.Json;
import org.lattice.node.launch.LocalDomain;
import org.lattice.node.launch.LocalFederation;
import org.lattice.node.launch.LocalNode;
import org.lattice.node.launch.ManagedProcess;
import tools.jackson.databind.node.ObjectNode;

/** Two domains of real processes, a user on each, and ways to call them. */
@Timeout(300)
abstract class OperationsFixture {
  static final String SECRET = ".0123456789abcdefghij";
  static final String PRIVATE = "confidential";
  static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  @TempDir static Path dir;
  static LocalFederation federation;
  static LocalDomain alpha;
  static User alice;
  static User bob;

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

  static User user(LocalDomain domain, String name) throws IOException {
    domain.addAccount(name, name + SECRET);
    return new User(
        new Credentials(name + "@" + domain.name(), name + SECRET),
        domain.urls(),
        ClientTls.forNetty(domain.nodes().getFirst().config()));
  }

  static Run on(int node, Object... arguments) {
    return Run.on(process(node).config(), arguments);
  }

  static ManagedProcess process(int node) {
    return alpha.nodes().get(node).process();
  }

  static HttpResponse<String> http(String method, String path, String token, String body)
      throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(alpha.urls().getLast().resolve(path))
            .method(method, BodyPublishers.ofString(body))
            .header("Authorization", "Bearer " + token)
            .build();
    return send(request);
  }

  /** On a busy machine, a node that served may lose touch with its leader for a moment. */
  static HttpResponse<String> send(HttpRequest request) {
    return await()
        .atMost(User.PATIENCE)
        .pollDelay(Duration.ZERO)
        .until(
            () -> HTTP.send(request, BodyHandlers.ofString()),
            answer -> answer.statusCode() != 503 || !answer.body().contains("is not serving"));
  }

  static HttpResponse<String> signIn(String name, String password) throws Exception {
    String body = Json.MAPPER.writeValueAsString(Map.of("name", name, "password", password));
    return http("POST", "/v1/sign-in", "none", body);
  }

  static String tokenFrom(HttpResponse<String> signIn) {
    assertThat(signIn.statusCode()).as(signIn.body()).isEqualTo(200);
    return Json.MAPPER.readTree(signIn.body()).get("token").asString();
  }

  static int signOut(String token) throws Exception {
    return http("POST", "/v1/sign-out", token, "").statusCode();
  }

  static String passwordIn(Run run) {
    return run.succeeds().lines().findFirst().orElseThrow().replace("Password: ", "");
  }

  /** Each line of a node's audit log, as its values without the time, the domain and the node. */
  static List<String> audited(int node) throws IOException {
    return Files.readAllLines(process(node).log()).stream()
        .filter(line -> line.startsWith("{\"audit\""))
        .map(line -> (ObjectNode) Json.MAPPER.readTree(line))
        .map(
            line ->
                line.remove(List.of("time", "domain", "node"))
                    .valueStream()
                    .map(value -> value.toString().replace("\"", ""))
                    .collect(joining(" ")))
        .toList();
  }

  static String adminSecret() throws IOException {
    return Files.readString(alpha.nodes().getFirst().config().paths().adminSecret()).strip();
  }
}
