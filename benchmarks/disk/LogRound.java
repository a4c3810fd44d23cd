import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.lattice.network.NettyLoop;
import org.lattice.network.Security;
import org.lattice.network.TcpSiblings;
import org.lattice.platform.local.DataFolder;
import org.lattice.replication.Replica;
import org.lattice.replication.ReplicaSettings;
import org.lattice.replication.ReplicatedLog;

/** What a round costs the log alone: three nodes on real sockets and files. See README.md. */
final class LogRound implements ReplicatedLog.StateMachine {
  private static final long GAP_NANOS = 5_000_000;
  private static final int ENTRY_BYTES = 2000;
  private static final int WARM_UP_ROUNDS = 10_000;
  private static final int ROUNDS = 2000;

  private final NettyLoop loop = new NettyLoop("loop", NettyLoop::halt);
  private final List<Long> waits = new ArrayList<>();
  private final Replica log;

  private LogRound(int node, List<InetSocketAddress> addresses, Path folder) throws Exception {
    var members = new TcpSiblings.Members("bench.test", node, addresses, addresses.get(node));
    var siblings = new TcpSiblings(loop, Security.loopbackOnly(), members);
    var data = DataFolder.open(folder.resolve("node" + node), loop::execute);
    log = new Replica(ReplicaSettings.of(node, 3), loop, siblings.channel(0), data.storage());
    loop.execute(() -> log.start(this));
    siblings.start();
  }

  public static void main(String[] arguments) throws Exception {
    List<InetSocketAddress> addresses = new ArrayList<>();
    for (int node = 0; node < 3; node++) {
      try (var free = new ServerSocket(0)) {
        addresses.add(new InetSocketAddress(InetAddress.getLoopbackAddress(), free.getLocalPort()));
      }
    }
    List<LogRound> nodes = new ArrayList<>();
    for (int node = 0; node < 3; node++) {
      nodes.add(new LogRound(node, addresses, Path.of(arguments[0])));
    }
    while (!nodes.stream().allMatch(node -> node.loop.call(() -> node.log.status().serving()))) {
      Thread.sleep(100);
    }
    LogRound leader = nodes.get(nodes.getFirst().loop.call(nodes.getFirst().log::status).leader());
    leader.play(WARM_UP_ROUNDS, GAP_NANOS / 10);
    nodes.forEach(node -> node.loop.execute(node.waits::clear));
    long before = cpuNanos();
    leader.play(ROUNDS, GAP_NANOS);
    System.out.printf("CPU %d us a round and node", (cpuNanos() - before) / ROUNDS / 3000);
    nodes.remove(leader);
    leader.print("leader");
    nodes.getFirst().print("follower");
    System.out.println();
    System.exit(0);
  }

  private static long cpuNanos() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().matches("loop.*|log-writer"))
        .mapToLong(t -> ManagementFactory.getThreadMXBean().getThreadCpuTime(t.threadId()))
        .sum();
  }

  private void play(int rounds, long gapNanos) throws InterruptedException {
    for (int i = 0; i < rounds; i++) {
      loop.execute(
          () -> log.propose(ByteBuffer.allocate(ENTRY_BYTES).putLong(System.nanoTime()).array()));
      LockSupport.parkNanos(gapNanos);
    }
    Thread.sleep(200);
  }

  private void print(String role) {
    List<Long> sorted = loop.call(() -> waits.stream().sorted().toList());
    System.out.printf(
        "; %s p50 %.2f ms, p99 %.2f",
        role, sorted.get(sorted.size() / 2) / 1e6, sorted.get(sorted.size() * 99 / 100) / 1e6);
  }

  @Override
  public void apply(long index, byte[] entry) {
    waits.add(System.nanoTime() - ByteBuffer.wrap(entry).getLong());
    log.settled(index - index % 256);
  }

  @Override
  public void open(long index) {}

  @Override
  public void changed(ReplicatedLog.Status status) {}

  @Override
  public void seemsCutOff() {}

  @Override
  public void close() {}
}
