package org.lattice.relay;

import java.io.IOException;
import java.nio.file.Path;
import org.lattice.network.NettyLoop;
import org.lattice.network.config.ConfigException;

/** The relay process. It has nothing to save, so any signal may end it. */
public final class RelayMain {
  private RelayMain() {}

  public static void main(String[] arguments) {
    if (arguments.length != 1) {
      System.err.println("usage: lattice relay CONFIG.toml");
      System.exit(2);
    }
    try {
      run(Path.of(arguments[0]));
    } catch (ConfigException | IOException e) {
      System.err.println("lattice relay: " + e.getMessage());
      System.exit(1);
    }
  }

  /** Returns once the relay listens. Its threads keep the process alive. */
  public static Relay run(Path configFile) throws ConfigException, IOException {
    Relay relay = Relay.start(RelayConfig.read(configFile), NettyLoop::halt);
    System.out.println("relay ready");
    return relay;
  }
}
