package org.lattice.cli.operate;

import java.io.IOException;
import org.lattice.domain.text.Spellings;
import org.lattice.node.NodeConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "resume",
    description =
        "Go on with a conversation that stopped at a fork, or was parked after an internal error.")
public final class ResumeCommand extends DomainCommand {
  @Parameters(paramLabel = "CONVERSATION", description = "As lattice status names it.")
  private String conversation;

  @Override
  int run(NodeConfig config) throws IOException {
    servingNode(config).resume(Spellings.conversation(conversation));
    out().println("Resumed. It stops again if the conflict or the error comes again.");
    return 0;
  }
}
