package org.lattice.load.pages;

import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.lattice.load.support.BenchException;
import org.lattice.node.launch.ManagedProcess;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A headless browser, driven by the DevTools protocol. Thread-safe. */
final class Chromium implements AutoCloseable {
  static final int PATIENCE_SECONDS = 120;
  static final long POLL_MILLIS = 50;

  private final ManagedProcess process;
  private final Map<Integer, CompletableFuture<JsonNode>> calls = new ConcurrentHashMap<>();
  private final HttpClient http = HttpClient.newHttpClient();
  private final WebSocket socket;
  private int lastId;

  /** It can reach only these hosts, and takes their certificates on trust. */
  Chromium(Path profile, Collection<String> hosts) throws IOException, InterruptedException {
    process =
        ManagedProcess.program(
            profile,
            List.of(
                "chromium",
                "--headless",
                "--no-sandbox", // It refuses to run as root otherwise.
                "--disable-gpu",
                "--disable-dev-shm-usage",
                "--disable-background-networking",
                "--disable-component-update",
                "--no-first-run",
                "--no-proxy-server",
                "--ignore-certificate-errors",
                "--host-resolver-rules=MAP * ~NOTFOUND"
                    + hosts.stream().map(host -> ", EXCLUDE " + host).collect(joining()),
                "--remote-debugging-port=0",
                "--user-data-dir=" + profile));
    process.start();
    socket = http.newWebSocketBuilder().buildAsync(awaitAddress(profile), new Answers()).join();
  }

  private URI awaitAddress(Path profile) throws IOException, InterruptedException {
    Path file = profile.resolve("DevToolsActivePort");
    for (long waited = 0; waited < SECONDS.toMillis(PATIENCE_SECONDS); waited += POLL_MILLIS) {
      process.checkRunning();
      List<String> lines = Files.exists(file) ? Files.readAllLines(file) : List.of();
      if (lines.size() == 2) {
        return URI.create("ws://127.0.0.1:" + lines.get(0) + lines.get(1));
      }
      Thread.sleep(POLL_MILLIS);
    }
    close();
    throw new BenchException("Chromium did not start");
  }

  /** In a window and a profile of its own, so that it is visible and shares nothing. */
  Page newPage() {
    JsonNode context = call(null, "Target.createBrowserContext", Map.of());
    JsonNode target =
        call(
            null,
            "Target.createTarget",
            Map.of(
                "url",
                "about:blank",
                "browserContextId",
                context.get("browserContextId"),
                "newWindow",
                true,
                "width",
                1280,
                "height",
                800));
    JsonNode session =
        call(
            null,
            "Target.attachToTarget",
            Map.of("targetId", target.get("targetId"), "flatten", true));
    return new Page(this, session.get("sessionId").asString());
  }

  JsonNode call(@Nullable String session, String method, Map<String, ?> parameters) {
    try {
      return send(session, method, parameters).orTimeout(PATIENCE_SECONDS, SECONDS).join();
    } catch (CompletionException e) {
      throw new BenchException("Chromium failed at " + method + ": " + e.getCause(), e);
    }
  }

  synchronized CompletableFuture<JsonNode> send(
      @Nullable String session, String method, Map<String, ?> parameters) {
    var answer = new CompletableFuture<JsonNode>();
    calls.put(++lastId, answer);
    var message = new HashMap<>(Map.of("id", lastId, "method", method, "params", parameters));
    if (session != null) {
      message.put("sessionId", session);
    }
    socket.sendText(JsonMapper.shared().writeValueAsString(message), true).join();
    return answer;
  }

  @Override
  public void close() {
    http.shutdownNow();
    process.killWithDescendants();
  }

  private final class Answers implements WebSocket.Listener {
    private final StringBuilder text = new StringBuilder();

    @Override
    public @Nullable CompletionStage<?> onText(WebSocket from, CharSequence part, boolean last) {
      text.append(part);
      if (last) {
        take(JsonMapper.shared().readTree(text.toString()));
        text.setLength(0);
      }
      from.request(1);
      return null;
    }

    /** Events have no id, and nobody waits for them. */
    private void take(JsonNode message) {
      CompletableFuture<JsonNode> call = calls.remove(message.path("id").asInt(0));
      if (call != null && message.has("error")) {
        call.completeExceptionally(new IOException(message.get("error").toString()));
      } else if (call != null) {
        call.complete(message.get("result"));
      }
    }
  }
}
