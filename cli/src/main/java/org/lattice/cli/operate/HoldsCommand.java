package org.lattice.cli.operate;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.lattice.node.NodeConfig;
import org.lattice.node.admin.Admin;
import org.lattice.node.admin.AdminClient;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "holds",
    description = "Keep what is erased, for the operator alone, until the hold is released.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {HoldsCommand.Add.class, HoldsCommand.Release.class, HoldsCommand.ListAll.class})
public final class HoldsCommand {
  @Command(name = "add", description = "Place a hold.")
  static final class Add extends DomainCommand {
    @ArgGroup(multiplicity = "1")
    private SubjectOptions.OrPerson subject = new SubjectOptions.OrPerson();

    @Option(
        names = "--days",
        paramLabel = "N",
        description = "With --everything: keep each for this long after its erasure.")
    private @Nullable Integer days;

    @Option(
        names = "--note",
        paramLabel = "TEXT",
        description = "For your own list. No other domain sees it.")
    private @Nullable String note;

    @Override
    int run(NodeConfig config) throws IOException {
      AdminClient node = servingNode(config);
      node.hold(subject.heldBy(node), note, days);
      out().println("The hold is in force.");
      return 0;
    }
  }

  @Command(
      name = "release",
      description = "End a hold. What only it kept is then dropped for good.")
  static final class Release extends DomainCommand {
    @ArgGroup(multiplicity = "1")
    private SubjectOptions.OrPerson subject = new SubjectOptions.OrPerson();

    @Override
    int run(NodeConfig config) throws IOException {
      servingNode(config).release(subject.asGiven());
      out().println("Released.");
      return 0;
    }
  }

  @Command(name = "list", description = "List the holds.")
  static final class ListAll extends DomainCommand {
    @Override
    int run(NodeConfig config) throws IOException {
      for (Admin.Hold hold : servingNode(config).holds()) {
        String everything =
            hold.days() == null ? "everything" : "everything, for " + hold.days() + " days";
        String subject =
            requireNonNullElse(hold.person(), requireNonNullElse(hold.conversation(), everything));
        out()
            .println(
                String.join(
                    "\t", subject, Instant.ofEpochMilli(hold.timeMs()).toString(), hold.note()));
      }
      return 0;
    }
  }
}
