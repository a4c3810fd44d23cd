package org.lattice.cli.operate;

import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.lattice.network.config.ConfigException;
import org.lattice.node.NodeConfig;
import org.lattice.node.admin.AdminClient;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command that finds a domain through the configuration file of one of its nodes. */
abstract class DomainCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(
      names = {"-c", "--config"},
      paramLabel = "FILE",
      defaultValue = "${env:LATTICE_CONFIG:-/etc/lattice/node.toml}",
      description = "A node's TOML file (default: $LATTICE_CONFIG, or /etc/lattice/node.toml).")
  private Path file;

  /** No node can take a command just now. */
  static final class UnservedException extends IOException {
    UnservedException(String message) {
      super(message);
    }
  }

  /** Returns the exit status. */
  abstract int run(NodeConfig config) throws IOException, InterruptedException;

  @Override
  public final Integer call() throws ConfigException, IOException, InterruptedException {
    try {
      return run(NodeConfig.read(file));
    } finally {
      out().flush();
    }
  }

  final Path file() {
    return file;
  }

  final PrintWriter out() {
    return spec.commandLine().getOut();
  }

  final PrintWriter err() {
    return spec.commandLine().getErr();
  }

  /**
   * The configuration's own node if it serves, or else a sibling that does. While a shard is down
   * none is ready, and one that serves the root will do.
   */
  static AdminClient servingNode(NodeConfig config) throws IOException {
    StringBuilder causes = new StringBuilder();
    List<Integer> nodes = new ArrayList<>(config.members().keySet());
    Collections.rotate(nodes, -nodes.indexOf(config.index()));
    for (int number : nodes) {
      AdminClient node = AdminClient.asOperator(config, number);
      try {
        node.requireReady();
        return node;
      } catch (IOException e) {
        causes.append("\n  ").append(e.getMessage());
      }
    }
    Optional<URI> other = new DomainNodes(config).ask().fittest();
    if (other.isPresent()) {
      return AdminClient.asOperator(config, config.index()).at(other.get());
    }
    throw new UnservedException(
        "no node of " + config.domain() + " is serving this command:" + causes);
  }
}
