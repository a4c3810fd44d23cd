package org.lattice.relay;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.lattice.network.NettyLoop;

/** The shards that one process runs. */
public final class Relay implements AutoCloseable {
  private final List<NettyLoop> loops = new ArrayList<>();

  private Relay() {}

  /** Returns once every shard listens. */
  public static Relay start(RelayConfig config, Consumer<Throwable> fatal) throws IOException {
    Relay relay = new Relay();
    List<Integer> numbers = config.shards().run();
    long bytesPerShard = Runtime.getRuntime().maxMemory() / 2 / numbers.size();
    List<Shard> shards = new ArrayList<>();
    try {
      for (int number : numbers) {
        relay.loops.add(new NettyLoop("shard-" + number, fatal));
        shards.add(new Shard(config, number, relay.loops.getLast(), bytesPerShard));
        shards.getLast().listen();
      }
    } catch (IOException e) {
      relay.close();
      throw e;
    }
    shards.forEach(Shard::dialOtherShards);
    return relay;
  }

  /** Loses whatever the relay holds, as a crash would. */
  @Override
  public void close() {
    loops.forEach(NettyLoop::close);
  }
}
