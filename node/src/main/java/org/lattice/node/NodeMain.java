package org.lattice.node;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static java.lang.Thread.MIN_PRIORITY;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.BiFunction;
import org.lattice.domain.Shards;
import org.lattice.domain.shard.ShardMap;
import org.lattice.network.NettyLoop;
import org.lattice.network.config.ConfigException;
import org.lattice.platform.Loop;
import org.lattice.platform.Storage;
import org.lattice.platform.local.DataFolder;
import org.lattice.simulation.FailoverDrill;
import org.lattice.simulation.ShardDrill;
import org.lattice.trust.Verifier;
import org.slf4j.LoggerFactory;

/** The node process. */
public final class NodeMain {
  private static final Duration GROWTH_LOOK = Duration.ofSeconds(3);

  /** With fewer on each node, even a leader with cold code keeps up. */
  private static final int MANY_CLIENTS = 200;

  /** The long drill needs about 70 MB, which no budget counts. */
  private static final long ROOMY_HEAP_BYTES = 1L << 30;

  private NodeMain() {}

  /** For the launcher, which has no use for the command line's parser. */
  public static void main(String[] arguments) {
    try {
      run(NodeConfig.read(Path.of(arguments[0])));
    } catch (ConfigException | IOException e) {
      System.err.println("lattice: " + e.getMessage());
      System.exit(1);
    }
  }

  /** Returns once the node listens. Its threads keep the process alive until a signal comes. */
  public static void run(NodeConfig config) throws IOException {
    run(config, (storage, _) -> storage);
  }

  /** The same, with {@link Node.Hardware#storage} given. */
  public static void run(NodeConfig config, BiFunction<Storage, Loop, Storage> storage)
      throws IOException {
    MemoryCheck.requireRoom();
    // A thread that has died has left its work undone, and the siblings can do without this node.
    Thread.setDefaultUncaughtExceptionHandler((_, cause) -> NettyLoop.halt(cause));
    Compilers.lowerOptimising();
    DataFolder.loadLibrary();
    Verifier.shareWithinProcess();
    startInGaps("rehearsal", () -> new Rehearsal().run());
    Node node =
        new Node(config, new Node.Hardware(Runtime.getRuntime().availableProcessors(), storage));
    node.start();
    node.guardHeap();
    startInGaps("drill", () -> drill(node));
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(node), "stop"));
  }

  private static void drill(Node node) {
    var _ = FailoverDrill.play();
    if (Runtime.getRuntime().maxMemory() < ROOMY_HEAP_BYTES) {
      return;
    }
    while (!isLarge(node.shards())) {
      sleepUninterruptibly(GROWTH_LOOK);
    }
    try {
      var _ = ShardDrill.play();
    } catch (RuntimeException | AssertionError e) {
      // Every node of the domain plays it at the same moment, and none needs it.
      LoggerFactory.getLogger(NodeMain.class).warn("The warm-up of a leader's code ended early", e);
    }
  }

  private static boolean isLarge(Shards shards) {
    ShardMap map = shards.map();
    return map.shards().size() > 1
        && (map.members().size() > ShardMap.SEATS
            || shards.root().domain().balance().clients() >= MANY_CLIENTS);
  }

  @SuppressWarnings("ThreadPriorityCheck") // Nothing waits for it.
  private static void startInGaps(String name, Runnable work) {
    Thread.ofPlatform().name(name).daemon().priority(MIN_PRIORITY).start(work);
  }

  private static void stop(Node node) {
    try {
      node.stop();
    } catch (IOException | InterruptedException e) {
      NettyLoop.halt(e);
    }
  }
}
