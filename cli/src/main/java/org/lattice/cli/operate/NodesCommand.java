package org.lattice.cli.operate;

import static org.lattice.network.config.ConfigFile.quote;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.regex.Pattern;
import org.lattice.network.config.ConfigFile;
import org.lattice.node.NodeConfig;
import org.lattice.node.admin.AdminClient;
import org.lattice.node.admin.Placement;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "nodes",
    description = "Add nodes to a running domain, and take them out.",
    subcommands = {NodesCommand.Add.class, NodesCommand.Drain.class})
public final class NodesCommand {
  private static final Duration PATIENCE = Duration.ofSeconds(20);
  private static final Duration POLL = Duration.ofMillis(500);

  private interface MapChange<T> {
    T through(AdminClient node) throws IOException;
  }

  private NodesCommand() {}

  /** A change of the root's leader leaves the call's fate open, and a repeat does no harm. */
  private static <T> T steadily(NodeConfig config, MapChange<T> change)
      throws IOException, InterruptedException {
    AdminClient node = DomainCommand.servingNode(config);
    for (Instant end = Instant.now().plus(PATIENCE); ; Thread.sleep(POLL)) {
      try {
        return change.through(node);
      } catch (IOException e) {
        if (e instanceof AdminClient.RefusedException refused && refused.status() != 503) {
          throw e;
        }
        if (Instant.now().isAfter(end)) {
          throw new IOException(
              e.getMessage() + "\nIt may have taken effect, and is safe to repeat.", e);
        }
      }
    }
  }

  @Command(
      name = "add",
      description = {
        "Give a new node its number, and print its configuration file.",
        "Once it runs, copies and clients move to it."
      })
  static final class Add extends DomainCommand {
    private static final Pattern OWN_SETTING =
        Pattern.compile("(?m)^\\h*([\"']?)(node|url|address|zone)\\1\\h*=.*\\R");
    private static final Pattern TABLE = Pattern.compile("(?m)^(?=\\h*\\[)");

    @Option(names = "--url", required = true, description = "Where clients will reach it.")
    private String url = "";

    @Option(
        names = "--address",
        required = true,
        paramLabel = "HOST:PORT",
        description = "Where the other nodes will reach it.")
    private String address = "";

    @Option(
        names = "--zone",
        description = "Its rack or site. A shard's copies are kept in different ones.")
    private String zone = "";

    @Override
    int run(NodeConfig config) throws IOException, InterruptedException {
      if (zone.isEmpty() && !config.zone().isEmpty()) {
        throw new IOException("this node has a zone, so the new one needs --zone too");
      }
      String[] parts = TABLE.split(ConfigFile.readText(file()), 2);
      Placement.Node added =
          steadily(config, node -> node.addNode(new Placement.NewNode(url, address)));
      out()
          .printf(
              "node = %s%nurl = %s%naddress = %s%n",
              added.node(), quote(added.url()), quote(added.address()));
      if (!zone.isEmpty()) {
        out().println("zone = " + quote(zone));
      }
      parts[0] = OWN_SETTING.matcher(parts[0]).replaceAll("");
      out().print(String.join("", parts));
      err()
          .printf(
              "Added node %1$d. Start it with that file, an empty data folder, and the keys from%n"
                  + "lattice keys issue node%1$d --host %2$s%n",
              added.node(), added.url().getHost());
      if (config.signOn() != null) {
        err().printf("Give your sign-on provider the redirect URI %s/%n", added.url());
      }
      return 0;
    }
  }

  @Command(
      name = "drain",
      description = "Move a node's copies and clients to the others, and then remove it.")
  static final class Drain extends DomainCommand {
    @Parameters(paramLabel = "NODE", description = "Its number. It may be dead.")
    private int node;

    @Option(names = "--cancel", description = "Keep the node after all.")
    private boolean cancel;

    @Override
    int run(NodeConfig config) throws IOException, InterruptedException {
      steadily(
          config,
          serving -> {
            serving.setDraining(node, !cancel);
            return true;
          });
      if (cancel) {
        out().printf("Node %d stays.%n", node);
        return 0;
      }
      err().printf("Draining node %d. That goes on if this command is ended.%n", node);
      Progress progress = new Progress(err());
      DomainNodes nodes = new DomainNodes(config);
      for (DomainStatus status = nodes.ask(); nodes.has(node); status = nodes.ask()) {
        Placement placement = status.placement();
        if (placement != null) {
          progress.show(() -> PlacementText.left(placement, node));
        }
        Thread.sleep(POLL);
      }
      out()
          .printf(
              "Node %d is removed. Disable its service, delete its keys, and revoke its certificate.%n",
              node);
      return 0;
    }
  }
}
