package org.lattice.relay;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import org.lattice.network.NettyLoop;
import org.lattice.trust.folder.KeysException;
import org.lattice.trust.folder.TlsKeys;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The shards that one process runs. */
public final class Relay implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(Relay.class);
  private static final long RELOAD_SECONDS = 10;

  private final List<NettyLoop> loops = new ArrayList<>();
  private final ScheduledExecutorService reloader = Executors.newSingleThreadScheduledExecutor();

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
    TlsKeys keys = config.protection().keys();
    if (keys != null) {
      var _ =
          relay.reloader.scheduleWithFixedDelay(
              () -> reload(keys), RELOAD_SECONDS, RELOAD_SECONDS, SECONDS);
    }
    return relay;
  }

  private static void reload(TlsKeys keys) {
    try {
      if (keys.reload()) {
        log.info("Reloaded the keys folder");
      }
    } catch (KeysException e) {
      log.warn("Keeping the old keys: {}", e.getMessage());
    }
  }

  /** Loses whatever the relay holds, as a crash would. */
  @Override
  public void close() {
    reloader.shutdownNow();
    loops.forEach(NettyLoop::close);
  }
}
