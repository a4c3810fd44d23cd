package org.lattice.cli.operate;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.node.NodeConfig;
import org.lattice.node.admin.Admin;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lattice groups}. */
@Command(
    name = "groups",
    description = "Choose which groups can take part in conversations, and who may add them.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      GroupsCommand.Publish.class,
      GroupsCommand.Withdraw.class,
      GroupsCommand.ListAll.class
    })
public final class GroupsCommand {
  private static final String NAME = "A name such as sre, or _all or _open.";

  @Command(name = "publish", description = "Give a group an address, or change who may add it.")
  static final class Publish extends DomainCommand {
    @Parameters(paramLabel = "NAME", description = NAME)
    private String name = "";

    @Option(
        names = "--directory-group",
        paramLabel = "TEXT",
        description = "Its display name in your directory. A new name needs this.")
    private @Nullable String directoryGroup;

    @Option(
        names = "--inviters",
        paramLabel = "WHO",
        split = ",",
        description = "The addresses and domains that may add it. At first, this domain.")
    private @Nullable List<String> inviters;

    @Override
    int run(NodeConfig config) throws IOException {
      servingNode(config).publishGroup(name, directoryGroup, inviters);
      out().println("Published.");
      return 0;
    }
  }

  @Command(
      name = "withdraw",
      description = "Let nobody add a group. One of the directory also loses its access.")
  static final class Withdraw extends DomainCommand {
    @Parameters(paramLabel = "NAME", description = NAME)
    private String name = "";

    @Override
    int run(NodeConfig config) throws IOException {
      servingNode(config).withdrawGroup(name);
      out().println("Withdrawn.");
      return 0;
    }
  }

  @Command(name = "list", description = "List the groups, with who may add each.")
  static final class ListAll extends DomainCommand {
    @Override
    int run(NodeConfig config) throws IOException {
      for (Admin.Group group : servingNode(config).groups()) {
        String inviters = String.join(",", group.inviters());
        String name = requireNonNullElse(group.directoryGroup(), "");
        out().println(String.join("\t", group.address(), group.state(), inviters, name));
      }
      return 0;
    }
  }
}
