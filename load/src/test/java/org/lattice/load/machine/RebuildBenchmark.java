package org.lattice.load.machine;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.file.StandardOpenOption.APPEND;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.lattice.network.Addresses;
import org.lattice.network.Ports;
import org.lattice.node.launch.Deployment;
import org.lattice.node.launch.JvmOptions;
import org.lattice.node.launch.Layout;
import org.lattice.node.launch.LocalNode;

/**
 * Times the rebuild of an emptied node over TLS while people type, and a plain copy of the same
 * files. See benchmarks/README.md.
 */
final class RebuildBenchmark {
  static final String DOMAIN = "alpha.test";

  /** Any other than 127.0.0.1 has the nodes use TLS. */
  private static final String HOST = "127.0.0.2";

  private final Path dir;
  private final List<InetSocketAddress> ports = Ports.free(10);
  private final List<LocalNode> nodes = new ArrayList<>();

  private RebuildBenchmark(Path dir) throws IOException {
    this.dir = dir;
    List<Layout.Node> places = new ArrayList<>();
    for (int node = 0; node < 3; node++) {
      places.add(new Layout.Node(HOST, ports.get(node).getPort(), ports.get(3 + node).getPort()));
    }
    var relay = new Layout.Shard(HOST, ports.get(9).getPort());
    var layout =
        new Layout(List.of(new Layout.Domain(DOMAIN, places)), List.of(List.of(relay)), false);
    Deployment deployment = Deployment.write(layout, dir);
    for (int node = 0; node < 3; node++) {
      Path config = deployment.nodeConfig(DOMAIN, node);
      String behindDelay = Addresses.format(ports.get(6 + node));
      Files.writeString(config, "%n[listen]%nsiblings = \"%s\"%n".formatted(behindDelay), APPEND);
      nodes.add(LocalNode.of(config, JvmOptions.confinedTo(4)));
    }
  }

  /** Arguments: a new folder, the store's megabytes, keystrokes a second, and round trips in ms. */
  public static void main(String[] arguments) throws Exception {
    var benchmark = new RebuildBenchmark(Path.of(arguments[0]));
    var ballast = new Ballast(Integer.parseInt(arguments[1]));
    benchmark.whileRunning(Duration.ZERO, benchmark::cutLogs);
    ballast.addTo(benchmark.nodes.stream().map(LocalNode::dataDir).toList());
    for (int i = 3; i < arguments.length; i++) {
      Duration roundTrip = Duration.ofMillis(Long.parseLong(arguments[i]));
      System.out.printf("%s MB, %s ms: ", arguments[1], arguments[i]);
      benchmark.compare(ballast, Integer.parseInt(arguments[2]), roundTrip);
    }
    MoreFiles.deleteRecursively(benchmark.dir);
  }

  private interface Work {
    void run() throws Exception;
  }

  private void whileRunning(Duration roundTrip, Work work) throws Exception {
    List<SiblingDelay> delays = new ArrayList<>();
    try {
      for (LocalNode node : nodes) {
        var front = new InetSocketAddress(HOST, ports.get(3 + node.index()).getPort());
        delays.add(new SiblingDelay(front, ports.get(6 + node.index()), roundTrip));
        delays.getLast().impair();
        delays.getLast().start();
        node.process().start();
      }
      nodes.getFirst().found();
      for (LocalNode node : nodes) {
        node.awaitReady();
      }
      work.run();
    } finally {
      nodes.forEach(node -> node.process().kill());
      for (SiblingDelay delay : delays) {
        delay.close();
      }
    }
  }

  /** So that an empty node must be rebuilt. */
  private void cutLogs() throws Exception {
    Typists.addAccounts(nodes.getFirst());
    try (var _ = new Typists(nodes.getFirst(), 1)) {
      Thread.sleep(6000);
    }
    for (LocalNode node : nodes) {
      node.process().stop();
    }
  }

  private void compare(Ballast ballast, int keystrokes, Duration roundTrip) throws Exception {
    List<LocalNode> followers = new ArrayList<>();
    whileRunning(
        roundTrip,
        () -> {
          for (LocalNode node : nodes) {
            if (!node.admin().status().leading()) {
              followers.add(node);
            }
          }
          timeRebuild(followers.getFirst(), followers.getLast(), keystrokes);
        });
    PlainCopy.time(store(followers.getLast()), dir.resolve("copy"), roundTrip);
    ballast.check(followers.getFirst().dataDir());
  }

  private void timeRebuild(LocalNode taker, LocalNode donor, int keystrokes) throws Exception {
    try (var typists = new Typists(donor, keystrokes)) {
      Thread.sleep(7000);
      taker.process().kill();
      MoreFiles.deleteRecursively(taker.dataDir());
      Files.delete(taker.process().log());
      PlainCopy.forget(store(donor));
      typists.takeWaits();
      Thread.sleep(2000);
      String before = typists.takeWaits();
      taker.process().start();
      Instant began = awaitLine(taker, "Rebuilding the store");
      Instant copied = awaitLine(taker, "The store is rebuilt");
      Instant serves = awaitLine(taker, ", serving: ");
      Thread.sleep(500);
      System.out.printf(
          "copied in %.2f s, serves after %.2f; saves before %s, during %s; ",
          began.until(copied).toMillis() / 1e3,
          began.until(serves).toMillis() / 1e3,
          before,
          typists.takeWaits());
    }
  }

  private static Instant awaitLine(LocalNode node, String words) throws Exception {
    while (true) {
      for (String line : Files.readAllLines(node.process().log())) {
        if (line.contains(words)) {
          return Instant.parse(line.substring(0, line.indexOf(' ')));
        }
        checkState(!line.contains(", serving: "), "it caught up from the log");
      }
      node.process().checkRunning();
      Thread.sleep(100);
    }
  }

  private static Path store(LocalNode node) {
    return node.dataDir().resolve("store");
  }
}
