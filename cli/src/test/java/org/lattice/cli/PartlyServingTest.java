package org.lattice.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lattice.network.Ports;
import org.lattice.node.Release;
import org.lattice.node.http.Json;

/**
 * What commands make of a domain with one shard down, so that no node is ready. Stand-ins answer
 * for the first three nodes, which have the root. Nodes 3 and 4 are dead.
 */
class PartlyServingTest {
  private static final String DOWN = "shard 1: no node with a copy serves it";
  private static final List<Integer> ROOT = List.of(0, 1, 2);

  @TempDir Path dir;
  private final List<HttpServer> servers = new ArrayList<>();
  private final List<String> posted = new CopyOnWriteArrayList<>();
  private final List<Map<String, Object>> statuses = new CopyOnWriteArrayList<>();
  private int port;

  @BeforeEach
  void start() throws IOException {
    port = Ports.freeRange(8);
    var text =
        new StringBuilder(
            "domain = 'a.test'\nnode = 0\ndata = 'data'\ntls = false\nrelay = '127.0.0.1:%d'\n"
                .formatted(port + 4));
    for (int node : ROOT) {
      text.append(
          "[[nodes]]\nurl = '%s'\naddress = '127.0.0.1:%d'\n"
              .formatted(url(node), port + 5 + node));
      statuses.add(status(node));
      var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), port + node);
      servers.add(HttpServer.create(address, 0, "/", call -> answer(node, call)));
      servers.getLast().start();
    }
    Files.writeString(dir.resolve("admin.secret"), "0123456789abcdef0123456789abcdef");
    Files.writeString(dir.resolve("node.toml"), text);
  }

  @AfterEach
  void stop() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void anAccountIsDisabledAtANodeWhoseRootServes() {
    statuses.getFirst().put("shards", List.of(Map.of("shard", 0, "serving", false)));

    assertThat(run("accounts", "disable", "ann").status()).isZero();

    assertThat(posted).containsExactly("1 /admin/accounts/ann/disable");
  }

  @Test
  void aNodeMayStopIfTheOtherCopiesOfItsOwnShardsServe() {
    assertThat(run("may-stop").output()).startsWith("Yes");
    assertThat(run("replace-node").status()).isZero();

    statuses.getLast().put("state", "stopping");
    assertThat(run("may-stop").fails()).contains("node 2 is not serving");
    statuses.getLast().put("state", DOWN);
    statuses.getLast().put("shards", List.of(Map.of("shard", 0, "serving", false)));
    assertThat(run("may-stop").fails()).contains("node 2 is not serving");
    assertThat(run("replace-node").fails()).contains("must be serving");
  }

  @Test
  void aRestoreIsRefused() {
    assertThat(run("restore", dir.resolve("backup")).fails()).contains("node 1 is serving");
  }

  @Test
  void oneNodeDoesNotAnswerForAnother() {
    statuses.forEach(status -> status.put("serving", true));
    statuses.getLast().put("node", 1);

    assertThat(run("status").fails()).contains("2 of 5 nodes serving", "answers as node 1");
  }

  @Test
  void aNodeOfTheReleaseBeforeFinishesNoUpgrade() {
    statuses.forEach(status -> status.put("release", "0.4.0"));
    statuses.getLast().put("serving", true);

    assertThat(run("finish-upgrade").fails()).contains("node 2 runs an earlier release");
  }

  private Run run(Object... words) {
    return Run.on(dir.resolve("node.toml"), words);
  }

  private String url(int node) {
    return "http://127.0.0.1:" + (port + node);
  }

  private Map<String, Object> status(int node) {
    var nodes =
        IntStream.range(0, 5).mapToObj(one -> Map.of("node", one, "url", url(one), "zone", ""));
    var shards =
        List.of(Map.of("shard", 0, "nodes", ROOT), Map.of("shard", 1, "nodes", List.of(2, 3, 4)));
    return new ConcurrentHashMap<>(
        Map.ofEntries(
            Map.entry("node", node),
            Map.entry("release", Release.NUMBER),
            Map.entry("state", DOWN),
            Map.entry("problems", List.of()),
            Map.entry("counters", Map.of()),
            Map.entry("shards", List.of(Map.of("shard", 0, "serving", true))),
            Map.entry(
                "placement", Map.of("version", 1, "nodes", nodes.toList(), "shards", shards))));
  }

  private void answer(int node, HttpExchange call) throws IOException {
    String path = call.getRequestURI().getPath();
    if (call.getRequestMethod().equals("POST")) {
      posted.add(node + " " + path);
    }
    boolean refused = path.equals("/ready") && !statuses.get(node).containsKey("serving");
    Object body = refused ? Map.of("error", "unavailable", "message", DOWN) : statuses.get(node);
    try (call) {
      call.sendResponseHeaders(refused ? 503 : 200, 0);
      call.getResponseBody().write(Json.MAPPER.writeValueAsString(body).getBytes(UTF_8));
    }
  }
}
