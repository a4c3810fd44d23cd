package org.lattice.node.launch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The wait for a node that is starting, against a server with scripted answers. */
class LocalNodeTest {
  private static final String HOST = "127.0.0.1";

  private final Queue<HttpHandler> answers = new ConcurrentLinkedQueue<>();
  private HttpServer server;
  private LocalNode node;

  @BeforeEach
  void start(@TempDir Path dir) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral(HOST), 0), 0);
    server.createContext("/admin/status", exchange -> answers.remove().handle(exchange));
    server.start();
    var only = new Layout.Node(HOST, server.getAddress().getPort(), 1);
    var domain = new Layout.Domain("a.test", List.of(only));
    var layout = new Layout(List.of(domain), List.of(List.of(new Layout.Shard(HOST, 2))), false);
    node = LocalNode.of(Deployment.write(layout, dir).nodeConfig("a.test", 0), List.of());
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @Test
  void waitsThroughALostAnswerAndAPauseInService() throws Exception {
    answers.add(HttpExchange::close);
    answers.add(json(503, "{\"error\":\"refused\",\"message\": \"no leader\"}"));
    answers.add(json(200, "{\"relay_connected\": false}"));
    answers.add(json(200, "{\"relay_connected\": true}"));
    node.awaitRelay(List.of());
    assertThat(answers).isEmpty();
  }

  @Test
  void aRefusalEndsTheWait() {
    answers.add(json(401, "{\"error\":\"refused\",\"message\": \"wrong secret\"}"));
    assertThatThrownBy(() -> node.awaitRelay(List.of())).hasMessageEndingWith("wrong secret");
  }

  private static HttpHandler json(int status, String body) {
    return exchange -> {
      exchange.sendResponseHeaders(status, body.length());
      exchange.getResponseBody().write(body.getBytes(UTF_8));
      exchange.close();
    };
  }
}
