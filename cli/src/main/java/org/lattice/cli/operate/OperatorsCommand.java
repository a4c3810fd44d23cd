package org.lattice.cli.operate;

import java.io.IOException;
import java.nio.file.Path;
import org.lattice.node.NodeConfig;
import org.lattice.node.admin.AdminClient;
import org.lattice.node.admin.Operators;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "operators",
    description = "Give operators secrets of their own, so that the audit log names them.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      OperatorsCommand.Add.class,
      OperatorsCommand.Remove.class,
      OperatorsCommand.ListAll.class
    })
public final class OperatorsCommand {
  private static final String COPY_IT = "Copy %s to every other node. No restart is needed.%n";

  @Command(
      name = "add",
      description = "Add an operator to this node's file, and make their secret.")
  static final class Add extends DomainCommand {
    @Parameters(index = "0", paramLabel = "NAME")
    private String name;

    @Parameters(index = "1", paramLabel = "FILE", description = "A new file, for the secret.")
    private Path secret;

    @Override
    int run(NodeConfig config) throws IOException {
      new Operators(config.paths().operators()).add(name, secret);
      out()
          .printf(
              "Give %s to %s alone, who names it in %s.%n", secret, name, AdminClient.SECRET_FILE);
      out().printf(COPY_IT, config.paths().operators());
      return 0;
    }
  }

  @Command(name = "remove", description = "Take an operator out of this node's file.")
  static final class Remove extends DomainCommand {
    @Parameters(paramLabel = "NAME")
    private String name;

    @Override
    int run(NodeConfig config) throws IOException {
      new Operators(config.paths().operators()).remove(name);
      out().printf(COPY_IT, config.paths().operators());
      return 0;
    }
  }

  @Command(name = "list", description = "List the operators in this node's file.")
  static final class ListAll extends DomainCommand {
    @Override
    int run(NodeConfig config) throws IOException {
      new Operators(config.paths().operators()).read().keySet().forEach(out()::println);
      return 0;
    }
  }
}
