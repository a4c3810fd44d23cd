package org.lattice.node.launch;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Predicate;
import org.lattice.network.config.ConfigException;
import org.lattice.node.NodeConfig;
import org.lattice.node.admin.AdminClient;
import org.lattice.node.admin.AdminClient.RefusedException;
import org.lattice.node.admin.NodeStatus;

/** A node that runs on this machine. */
public record LocalNode(NodeConfig config, ManagedProcess process, AdminClient admin) {
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(3);

  /** Not yet started. */
  public static LocalNode of(Path configFile, List<String> jvmOptions) throws IOException {
    return of(ManagedProcess.node(configFile, jvmOptions));
  }

  public static LocalNode of(ManagedProcess process) throws IOException {
    try {
      NodeConfig config = NodeConfig.read(process.config());
      return new LocalNode(config, process, AdminClient.of(config, config.index()));
    } catch (ConfigException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  public int index() {
    return config.index();
  }

  public URI url() {
    return config.self().url();
  }

  public Path dataDir() {
    return config.paths().data();
  }

  /** Lets its domain begin, if that is new. Its siblings must be running too. */
  public void found() throws IOException, InterruptedException {
    found(List.of(process));
  }

  void found(List<ManagedProcess> needed) throws IOException, InterruptedException {
    await(admin::found, _ -> true, needed);
  }

  /** Waits until the node serves clients, for which its siblings must be running too. */
  public void awaitReady() throws IOException, InterruptedException {
    await(admin::ready, ready -> ready, List.of(process));
  }

  /** Returns whether it is still one of its domain's nodes. */
  boolean awaitReadyOrRemoved(List<ManagedProcess> needed)
      throws IOException, InterruptedException {
    await(() -> admin.ready() || isRemoved(), over -> over, needed);
    return !awaitAnswer(this::isRemoved);
  }

  private boolean isRemoved() throws IOException {
    return admin.placement().nodes().stream().noneMatch(node -> node.node() == index());
  }

  void awaitRelay(List<ManagedProcess> needed) throws IOException, InterruptedException {
    await(
        admin::status,
        status ->
            status.relayConnected()
                && status.relays().stream().allMatch(NodeStatus.Relay::connected),
        needed);
  }

  /** Repeats a call until the node serves it. On a busy machine, one that was ready may pause. */
  public <T> T awaitAnswer(Call<T> call) throws IOException, InterruptedException {
    return await(call, _ -> true, List.of(process));
  }

  /** A use of the admin API that can be repeated. */
  public interface Call<T> {
    T make() throws IOException;
  }

  private <T> T await(Call<T> call, Predicate<T> wanted, List<ManagedProcess> needed)
      throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(READY_TIMEOUT);
    while (true) {
      try {
        T answer = call.make();
        if (wanted.test(answer)) {
          return answer;
        }
      } catch (IOException e) {
        if (e instanceof RefusedException refused && refused.status() != 503) {
          throw e;
        }
      }
      for (ManagedProcess each : needed) {
        each.checkRunning();
      }
      if (Instant.now().isAfter(deadline)) {
        throw new IOException(url() + " did not become ready; see " + process.log());
      }
      Thread.sleep(50);
    }
  }
}
