package org.lattice.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.lattice.node.admin.Placement;
import org.lattice.node.http.Json;
import org.lattice.node.launch.LocalFederation;
import org.lattice.node.launch.LocalNode;

@Timeout(300)
class NodesAddTest {
  @Test
  void aCallThatMeetsAnElectionIsRepeated(@TempDir Path dir) throws Exception {
    HttpServer standIn =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    String address = "127.0.0.1:" + standIn.getAddress().getPort();
    try (var federation =
        LocalFederation.start(LocalFederation.Options.of(dir, List.of("a.test")).withNodes(1))) {
      LocalNode node = federation.domain("a.test").nodes().getFirst();
      Placement.Node added = node.admin().placement().nodes().getFirst();
      AtomicInteger posts = new AtomicInteger();
      standIn.createContext(
          "/",
          exchange -> {
            boolean adds = exchange.getRequestMethod().equals("POST");
            byte[] body =
                Json.MAPPER
                    .writeValueAsString(adds ? added : node.admin().status())
                    .getBytes(UTF_8);
            exchange.sendResponseHeaders(
                adds && posts.incrementAndGet() == 1 ? 503 : 200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
          });
      standIn.start();
      Path config = node.process().config().resolveSibling("stand-in.toml");
      Files.writeString(
          config,
          Files.readString(node.process().config()).replace(node.url().getAuthority(), address));

      assertThat(
              Run.on(config, "nodes", "add", "--url=http://" + address, "--address=" + address)
                  .succeeds())
          .contains("Added node");
      assertThat(posts).hasValue(2);
    } finally {
      standIn.stop(0);
    }
  }
}
