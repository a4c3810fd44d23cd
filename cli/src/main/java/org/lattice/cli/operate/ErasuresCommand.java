package org.lattice.cli.operate;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Joiner;
import java.io.IOException;
import java.time.Instant;
import org.lattice.node.NodeConfig;
import org.lattice.node.admin.AdminClient;
import org.lattice.node.http.ErasureBody;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "erasures",
    description = "List the erased conversations, and how each domain stands.")
public final class ErasuresCommand extends DomainCommand {
  @Option(names = "--unfinished", description = "Only those that some domain has yet to erase.")
  private boolean unfinished;

  @Override
  int run(NodeConfig config) throws IOException {
    AdminClient node = servingNode(config);
    for (var page = node.erasures("");
        !page.isEmpty();
        page = node.erasures(page.getLast().conversation())) {
      page.stream()
          .filter(one -> !unfinished || !one.domains().values().stream().allMatch("erased"::equals))
          .forEach(one -> out().println(line(one)));
    }
    return 0;
  }

  static String line(ErasureBody erasure) {
    return String.join(
        "\t",
        erasure.conversation(),
        Instant.ofEpochMilli(requireNonNull(erasure.timeMs())).toString(),
        erasure.by(),
        Joiner.on(' ').withKeyValueSeparator('=').join(erasure.domains()));
  }
}
