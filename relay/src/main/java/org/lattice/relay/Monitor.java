package org.lattice.relay;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.lattice.network.Addresses;
import org.lattice.network.directory.DirectoryFollower;
import org.lattice.network.monitor.MetricsPage;
import org.lattice.network.monitor.Problem;
import org.lattice.relay.fault.Counters.Drop;
import org.lattice.trust.folder.TlsKeys;

/** The health and figures of one relay process. They name no domain, so they need no secret. */
final class Monitor {
  private static final long ANSWER_SECONDS = 2;
  private static final String TEXT = "text/plain; charset=utf-8";

  private final List<Shard> shards;
  private final @Nullable TlsKeys keys;
  private final @Nullable DirectoryFollower directory;
  private volatile @Nullable String keysFault;

  /** {@code working} is false if this process cannot carry frames for some of its domains. */
  record Report(boolean working, List<Problem> problems, List<Shard.Figures> shards) {}

  Monitor(List<Shard> shards, @Nullable TlsKeys keys, @Nullable DirectoryFollower directory) {
    this.shards = shards;
    this.keys = keys;
    this.directory = directory;
  }

  /** Null once the keys folder can be used again. */
  void setKeysFault(@Nullable String fault) {
    keysFault = fault;
  }

  /** Waits a little for the shards' threads. */
  Report report() {
    var answers =
        shards.stream()
            .map(shard -> shard.figures().completeOnTimeout(null, ANSWER_SECONDS, SECONDS))
            .toList();
    List<Shard.Figures> figures =
        answers.stream().map(CompletableFuture::join).filter(Objects::nonNull).toList();
    List<Problem> problems = new ArrayList<>();
    boolean working = figures.size() == shards.size();
    if (!working) {
      problems.add(new Problem("a shard does not answer", ""));
    }
    figures.forEach(shard -> problems.addAll(shard.problems()));
    if (keys != null) {
      Instant expiry = Instant.ofEpochMilli(keys.expiresMillis());
      Instant now = Instant.now();
      working &= expiry.isAfter(now);
      Problem.ofExpiry("the relay's certificate (lattice keys issue)", expiry, now)
          .ifPresent(problems::add);
      if (keys.isRevoked()) {
        working = false;
        problems.add(new Problem("the relay's certificate is revoked (lattice keys issue)", ""));
      }
    }
    String fault = keysFault;
    if (fault != null) {
      problems.add(new Problem("the old keys are still in use", fault));
    }
    if (directory != null) {
      problems.addAll(directory.problems());
    }
    return new Report(working, problems, figures);
  }

  HttpServer listen(InetSocketAddress address) throws IOException {
    HttpServer server;
    try {
      server =
          HttpServer.create(new InetSocketAddress(address.getHostString(), address.getPort()), 0);
    } catch (IOException e) {
      throw new IOException(
          "cannot listen on " + Addresses.format(address) + ": " + e.getMessage(), e);
    }
    server.setExecutor(Thread::startVirtualThread);
    server.createContext("/health", this::health);
    server.createContext(
        "/metrics", exchange -> send(exchange, 200, MetricsPage.CONTENT_TYPE, metrics()));
    server.start();
    return server;
  }

  private void health(HttpExchange exchange) throws IOException {
    Report report = report();
    String text =
        report.problems().stream()
            .map(problem -> problem.text() + "\n")
            .collect(Collectors.joining("", report.working() ? "working\n" : "failing\n", ""));
    send(exchange, report.working() ? 200 : 503, TEXT, text.getBytes(UTF_8));
  }

  private byte[] metrics() {
    Report report = report();
    List<Shard.Figures> all = report.shards();
    MetricsPage page = new MetricsPage();
    page.add("lattice_relay_working", "1 if /health answers 200.", report.working());
    page.add("lattice_problems", "Problems that /health lists.", report.problems().size());
    if (keys != null) {
      page.add(
          "lattice_certificate_expiry_timestamp_seconds",
          "When it stops being accepted.",
          "certificate",
          Map.of("relay", keys.expiresMillis() / 1000));
    }
    var byShard = page.by("shard", all, shard -> Integer.toString(shard.number()));
    byShard.add("lattice_relay_nodes", "Connected nodes.", Shard.Figures::nodes);
    byShard.add(
        "lattice_relay_accepted_frames_total", "From nodes.", s -> s.stats().getAcceptedFrames());
    byShard.add(
        "lattice_relay_accepted_bytes_total", "From nodes.", s -> s.stats().getAcceptedBytes());
    byShard.add(
        "lattice_relay_delivered_frames_total", "To nodes.", s -> s.stats().getDeliveredFrames());
    byShard.add(
        "lattice_relay_delivered_bytes_total", "To nodes.", s -> s.stats().getDeliveredBytes());
    Map<String, Long> dropped = new TreeMap<>();
    for (Drop reason : Drop.values()) {
      String name = reason.name().toLowerCase(Locale.ROOT);
      dropped.put(name, all.stream().mapToLong(s -> s.stats().getDroppedOrDefault(name, 0)).sum());
    }
    page.add("lattice_relay_dropped_frames_total", "Not delivered.", "reason", dropped);
    Duration cpu = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    page.add("process_cpu_seconds_total", "User and system time.", cpu.toMillis() / 1000.0);
    return page.toBytes();
  }

  private static void send(HttpExchange exchange, int status, String type, byte[] body)
      throws IOException {
    try (exchange) {
      exchange.getResponseHeaders().set("Content-Type", type);
      if (exchange.getRequestMethod().equals("HEAD")) {
        exchange.getResponseHeaders().set("Content-Length", Integer.toString(body.length));
        exchange.sendResponseHeaders(status, -1); // With a length here, the JDK logs a warning.
      } else {
        exchange.sendResponseHeaders(status, body.length);
        exchange.getResponseBody().write(body);
      }
    }
  }
}
