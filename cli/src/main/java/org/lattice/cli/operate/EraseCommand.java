package org.lattice.cli.operate;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.List;
import org.lattice.document.Names;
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
    List<String> ids = List.copyOf(Lists.transform(conversations, Spellings::conversation));
    for (int i = 0; i < ids.size(); i++) {
      if (!Names.isConversation(ids.get(i)) || !Names.isHostedBy(ids.get(i), config.domain())) {
        throw new IOException(
            "nothing is erased. Number %d of the list is not %s/NAME: \"%s\""
                .formatted(i + 1, config.domain(), visible(conversations.get(i))));
      }
    }
    AdminClient node = servingNode(config);
    List<Admin.Head> heads = node.heads(ids);
    if (!confirmed) {
      for (Admin.Head head : heads) {
        out()
            .println(
                head.conversation()
                    + (head.version() == 0
                        ? " is not here."
                        : ": " + head.version() + " versions"));
      }
      throw new IOException(
          heads.stream().anyMatch(head -> head.version() == 0)
              ? "nothing is erased. Those that are not here are misspelt, or erased already"
              : "everyone would lose these for good, with their files and history. Repeat this with --yes");
    }
    for (Admin.Head head : heads) {
      if (head.version() == 0) {
        checkErased(node, head.conversation());
      }
    }
    for (int i = 0; i < ids.size(); i++) {
      try {
        out().println(ErasuresCommand.line(node.erase(ids.get(i))));
      } catch (IOException e) {
        ids.subList(i + 1, ids.size()).forEach(id -> out().println(id + "\tskipped"));
        throw new IOException("stopped at " + ids.get(i) + ": " + e.getMessage(), e);
      }
    }
    return 0;
  }

  /** For one that has no versions here, the call changes nothing. */
  private static void checkErased(AdminClient node, String id) throws IOException {
    try {
      var _ = node.erase(id);
    } catch (IOException e) {
      throw new IOException("nothing is erased. " + id + ": " + e.getMessage(), e);
    }
  }

  /** A list from a spreadsheet may have a byte order mark, or carriage returns. */
  private static String visible(String text) {
    return text.chars()
        .limit(200)
        .mapToObj(c -> c >= ' ' && c <= '~' ? Character.toString(c) : "<U+%04X>".formatted(c))
        .collect(joining());
  }
}
