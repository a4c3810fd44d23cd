package org.lattice.load.machine;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.lattice.network.config.ConfigException;
import org.lattice.node.NodeConfig;
import org.lattice.node.NodeMain;
import org.lattice.node.launch.ManagedProcess;
import org.lattice.platform.Disk;
import org.lattice.platform.Storage;
import org.lattice.platform.simulated.CustomSyncDisk;

/** The production node, on a disk where each sync of a log takes longer. */
public final class SlowDiskMain {
  private static final String PROPERTY = "lattice.load.syncNanos";

  private SlowDiskMain() {}

  static ManagedProcess process(Path config, List<String> jvmFlags, Duration delay) {
    var flags = new ArrayList<>(jvmFlags);
    flags.add("-D" + PROPERTY + "=" + delay.toNanos());
    return ManagedProcess.node(SlowDiskMain.class, config, flags);
  }

  public static void main(String[] args) throws IOException, ConfigException {
    long nanos = Long.getLong(PROPERTY, 0);
    NodeMain.run(
        NodeConfig.read(Path.of(args[0])),
        (real, _) ->
            new Storage(
                slowed(real.disk(), nanos),
                real.beside(),
                real.store(),
                real.memory(),
                real.urgent(),
                real.background(),
                real.setAside()));
  }

  private static Disk slowed(Disk disk, long nanos) {
    return new CustomSyncDisk(
        disk,
        file -> {
          file.sync();
          sleepUninterruptibly(Duration.ofNanos(nanos));
        });
  }
}
