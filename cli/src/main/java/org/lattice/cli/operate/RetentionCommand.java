package org.lattice.cli.operate;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import org.lattice.node.NodeConfig;
import org.lattice.node.admin.Admin;
import org.lattice.node.admin.AdminClient;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "retention",
    description = "Erase hosted conversations that have not changed for so many days.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      RetentionCommand.SetPeriod.class,
      RetentionCommand.Remove.class,
      RetentionCommand.ListAll.class
    })
public final class RetentionCommand {
  @Command(name = "set", description = "Set a period. Of two that apply, the shorter counts.")
  static final class SetPeriod extends DomainCommand {
    @Parameters(paramLabel = "DAYS")
    private int days;

    @ArgGroup(multiplicity = "1")
    private SubjectOptions subject = new SubjectOptions();

    @Override
    int run(NodeConfig config) throws IOException {
      AdminClient node = servingNode(config);
      node.setRetention(subject.heldBy(node), days);
      out()
          .printf(
              "In a minute, erasing begins of what has not changed for %d days. It cannot be undone.%n",
              days);
      return 0;
    }
  }

  @Command(name = "remove", description = "Remove a period.")
  static final class Remove extends DomainCommand {
    @ArgGroup(multiplicity = "1")
    private SubjectOptions subject = new SubjectOptions();

    @Override
    int run(NodeConfig config) throws IOException {
      servingNode(config).removeRetention(subject.asGiven());
      out().println("Removed.");
      return 0;
    }
  }

  @Command(name = "list", description = "List the periods.")
  static final class ListAll extends DomainCommand {
    @Override
    int run(NodeConfig config) throws IOException {
      for (Admin.Retention period : servingNode(config).retention()) {
        out()
            .printf(
                "%s\t%d days%n",
                requireNonNullElse(period.conversation(), "everything"), period.days());
      }
      return 0;
    }
  }
}
