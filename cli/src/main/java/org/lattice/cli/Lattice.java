package org.lattice.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import org.lattice.cli.operate.AccountsCommand;
import org.lattice.cli.operate.BackupCommand;
import org.lattice.cli.operate.DiscoverCommand;
import org.lattice.cli.operate.EndRecoveryCommand;
import org.lattice.cli.operate.EraseCommand;
import org.lattice.cli.operate.EraseMessagesCommand;
import org.lattice.cli.operate.ErasuresCommand;
import org.lattice.cli.operate.ExportCommand;
import org.lattice.cli.operate.FindTextCommand;
import org.lattice.cli.operate.FinishUpgradeCommand;
import org.lattice.cli.operate.FoundCommand;
import org.lattice.cli.operate.GroupsCommand;
import org.lattice.cli.operate.HoldsCommand;
import org.lattice.cli.operate.MayStopCommand;
import org.lattice.cli.operate.NodesCommand;
import org.lattice.cli.operate.OperatorsCommand;
import org.lattice.cli.operate.ProceedWithoutCommand;
import org.lattice.cli.operate.ReplaceNodeCommand;
import org.lattice.cli.operate.RestoreCommand;
import org.lattice.cli.operate.ResumeCommand;
import org.lattice.cli.operate.RetentionCommand;
import org.lattice.cli.operate.ScrubCommand;
import org.lattice.cli.operate.SplitCommand;
import org.lattice.cli.operate.StatusCommand;
import org.lattice.cli.trust.DirectoryCommand;
import org.lattice.cli.trust.KeysCommand;
import org.lattice.cli.trust.TrustCommand;
import org.lattice.cli.trust.VerifyCommand;
import org.lattice.load.BenchCommand;
import org.lattice.load.peers.PeersCommand;
import org.lattice.load.replay.ReplayCommand;
import org.lattice.load.support.BenchException;
import org.lattice.network.config.ConfigException;
import org.lattice.node.Release;
import org.lattice.simulation.SimulateCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The {@code lattice} command. */
@Command(
    name = "lattice",
    description = "Federated, live conversations.",
    version = "Lattice " + Release.NUMBER,
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      UpCommand.class,
      NodeCommand.class,
      RelayCommand.class,
      FoundCommand.class,
      StatusCommand.class,
      AccountsCommand.class,
      GroupsCommand.class,
      OperatorsCommand.class,
      NodesCommand.class,
      SplitCommand.class,
      BackupCommand.class,
      RestoreCommand.class,
      ReplaceNodeCommand.class,
      MayStopCommand.class,
      ProceedWithoutCommand.class,
      EndRecoveryCommand.class,
      FinishUpgradeCommand.class,
      ResumeCommand.class,
      ExportCommand.class,
      FindTextCommand.class,
      DiscoverCommand.class,
      HoldsCommand.class,
      RetentionCommand.class,
      EraseCommand.class,
      EraseMessagesCommand.class,
      ErasuresCommand.class,
      ScrubCommand.class,
      BenchCommand.class,
      ReplayCommand.class,
      PeersCommand.class,
      SimulateCommand.class,
      KeysCommand.class,
      TrustCommand.class,
      DirectoryCommand.class,
      VerifyCommand.class
    })
public final class Lattice {
  private Lattice() {}

  public static void main(String[] args) {
    for (String argument : args) {
      if (argument.contains("\uFFFD")) { // What Java makes of bytes that it cannot decode.
        System.err.printf(
            "lattice: the argument %s is not %s text, as the locale says. Check LANG and LC_ALL.%n",
            argument, System.getProperty("native.encoding"));
        System.exit(CommandLine.ExitCode.USAGE);
      }
    }
    System.exit(commandLine().execute(args));
  }

  public static CommandLine commandLine() {
    CommandLine line = new CommandLine(new Lattice());
    // Not in the annotation, from which every subcommand would inherit it.
    line.getCommandSpec()
        .usageMessage()
        .footer(
            "In a source checkout, also:",
            "  test      Run every test and check.",
            "  check     Run the quick ones, before a commit.",
            "  package   Build an archive to install on servers.",
            "  clients   Build the client libraries, for Maven and npm.");
    return line.setExecutionExceptionHandler(Lattice::explain);
  }

  /** An operator's mistake or a machine's trouble gets one line. Only a bug gets a stack trace. */
  private static int explain(Exception thrown, CommandLine command, ParseResult parsed)
      throws Exception {
    Throwable cause = thrown instanceof UncheckedIOException ? thrown.getCause() : thrown;
    String message =
        switch (cause) {
          case NoSuchFileException e -> e.getFile() + ": no such file";
          case AccessDeniedException e -> e.getFile() + ": permission denied";
          case FileAlreadyExistsException e -> e.getFile() + ": a file is in the way";
          case IOException e -> e.getMessage();
          case ConfigException e -> e.getMessage();
          case BenchException e -> e.getMessage();
          case null, default -> throw thrown;
        };
    command.getErr().println("lattice: " + message);
    return 1;
  }
}
