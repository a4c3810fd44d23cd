package org.lattice.load.standin;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.lattice.load.support.BenchException;
import org.lattice.load.support.ToolLoops;
import org.lattice.network.NettyLoop;
import org.lattice.network.config.ConfigException;
import org.lattice.node.Node;
import org.lattice.node.NodeConfig;
import org.lattice.platform.local.DataFolder;
import org.lattice.trust.Verifier;
import tools.jackson.databind.json.JsonMapper;

/**
 * Runs many one-node domains, each the production node. Quiet ones share a loop, since waking a
 * thread for each costs more than their work. See journal/a-cheap-rig.md.
 */
public final class StandInMain {
  /** A node on a busier loop would stretch its rounds, and so send fewer frames than it should. */
  private static final double MOST_BUSY_SHARE = 0.2;

  /**
   * A node's configuration file, and the cores that it takes itself to have.
   *
   * @param busyShare as {@link Workloads} gives it
   */
  public record StandIn(Path config, int cores, double busyShare) {}

  private record Seated(StandIn node, NettyLoop loop) {}

  /** The nodes, and how long each of their commits takes. */
  public record Job(List<StandIn> nodes, double commitMs) {
    public Path write(Path folder) throws IOException {
      return Files.write(folder.resolve("job"), JsonMapper.shared().writeValueAsBytes(this));
    }
  }

  private StandInMain() {}

  public static void main(String[] args) throws IOException, InterruptedException {
    Thread.setDefaultUncaughtExceptionHandler((_, cause) -> NettyLoop.halt(cause));
    Job job = JsonMapper.shared().readValue(Files.readAllBytes(Path.of(args[0])), Job.class);
    DataFolder.loadLibrary();
    Verifier.shareWithinProcess();
    long commitNanos = Math.round(job.commitMs() * 1e6);
    List<Seated> seated = seat(job.nodes());
    // Threads that all meet the same classes for the first time can deadlock, so one goes ahead.
    start(seated.getFirst(), commitNanos);
    seated.subList(1, seated.size()).parallelStream().forEach(one -> start(one, commitNanos));
    Thread.currentThread().join();
  }

  private static List<Seated> seat(List<StandIn> nodes) {
    var seated = new ArrayList<Seated>();
    NettyLoop loop = null;
    double room = 0;
    for (StandIn node : nodes) {
      double needed = node.cores() > 1 ? Double.POSITIVE_INFINITY : node.busyShare();
      if (loop == null || needed > room) {
        loop = new NettyLoop("loop", NettyLoop::halt);
        loop.spaceTurns(ToolLoops.TURN_GAP);
        room = MOST_BUSY_SHARE;
      }
      room -= needed;
      seated.add(new Seated(node, loop));
    }
    return seated;
  }

  private static void start(Seated seated, long commitNanos) {
    StandIn node = seated.node();
    var hardware =
        new Node.Hardware(
            node.cores(),
            seated::loop,
            (storage, loop) -> TimedCommits.of(storage, loop, commitNanos));
    try {
      new Node(NodeConfig.read(node.config()), hardware).start();
    } catch (ConfigException | IOException e) {
      throw new BenchException(node.config() + ": " + e.getMessage(), e);
    }
  }
}
