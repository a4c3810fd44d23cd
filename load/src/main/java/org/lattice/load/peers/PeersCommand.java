package org.lattice.load.peers;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.Collections;
import org.jspecify.annotations.Nullable;
import org.lattice.network.NettyLoop;
import picocli.CommandLine.Command;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Each subcommand answers calls on its standard input, as benchmarks/peers/rpc.mjs describes. */
@Command(name = "peers", hidden = true, description = "Processes that benchmarks/peers starts.")
public final class PeersCommand {
  static final JsonMapper JSON = JsonMapper.shared();

  private interface Handler {
    @Nullable Object call(String command, JsonNode argument)
        throws IOException, InterruptedException;
  }

  @Command(name = "server", description = "One domain, with its documents seeded.")
  void server() throws IOException, InterruptedException {
    try (Server server = new Server()) {
      serve((_, argument) -> server.start(JSON.treeToValue(argument, Server.Setup.class)));
    }
  }

  @Command(name = "worker", description = "Many clients on one thread.")
  void worker() throws IOException, InterruptedException {
    try (NettyLoop loop = new NettyLoop("worker", NettyLoop::halt)) {
      Worker worker = new Worker(loop);
      serve((command, argument) -> loop.call(() -> worker.call(command, argument)).join());
    }
  }

  private static void serve(Handler handler) throws IOException, InterruptedException {
    BufferedReader in = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String line = in.readLine(); line != null; line = in.readLine()) {
      JsonNode call = JSON.readTree(line);
      Object result = handler.call(call.get(0).asString(), call.get(1));
      System.out.writeBytes(JSON.writeValueAsBytes(Collections.singletonMap("result", result)));
      System.out.println();
    }
  }
}
