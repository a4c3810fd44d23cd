package org.lattice.cli.operate;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.List;
import org.lattice.domain.text.Spellings;
import org.lattice.node.NodeConfig;
import org.lattice.node.admin.Admin;
import org.lattice.node.admin.AdminClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "erase",
    description =
        "Erase conversations that this domain hosts, at every member. It cannot be undone.")
public final class EraseCommand extends DomainCommand {
  @Parameters(paramLabel = "CONVERSATION", arity = "1..*")
  private List<String> conversations;

  @Option(names = "--yes", description = "Do it. Without this, it only says what would be lost.")
  private boolean confirmed;

  @Override
  int run(NodeConfig config) throws IOException {
    AdminClient node = servingNode(config);
    if (!confirmed) {
      for (Admin.Head head : node.heads(Lists.transform(conversations, Spellings::conversation))) {
        out()
            .println(
                head.conversation()
                    + (head.version() == 0
                        ? " is not here."
                        : ": " + head.version() + " versions"));
      }
      throw new IOException(
          "everyone would lose these for good, with their files and history. Repeat this with --yes");
    }
    for (String conversation : conversations) {
      out().println(ErasuresCommand.line(node.erase(conversation)));
    }
    return 0;
  }
}
