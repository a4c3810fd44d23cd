package org.lattice.cli.operate;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Joiner;
import java.io.IOException;
import java.time.Instant;
import java.util.Map;
import org.lattice.node.NodeConfig;
import org.lattice.node.admin.AdminClient;
import org.lattice.node.http.ErasureBody;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "erasures",
    description =
        "List the erased conversations, those with erased messages, and how each domain stands.")
public final class ErasuresCommand extends DomainCommand {
  @Option(names = "--unfinished", description = "Only those that some domain has yet to erase.")
  private boolean unfinished;

  @Override
  int run(NodeConfig config) throws IOException {
    AdminClient node = servingNode(config);
    for (var page = node.erasures("");
        !page.isEmpty();
        page = node.erasures(page.getLast().conversation())) {
      page.stream().filter(one -> isWanted(one.domains())).forEach(one -> out().println(line(one)));
    }
    for (var page = node.messageErasures("");
        !page.isEmpty();
        page = node.messageErasures(page.getLast().conversation())) {
      page.stream()
          .filter(one -> isWanted(one.domains()))
          .forEach(
              one ->
                  out()
                      .printf(
                          "%s\tversion %d\tmessages\t%s%n",
                          one.conversation(), one.version(), states(one.domains())));
    }
    return 0;
  }

  private boolean isWanted(Map<String, String> domains) {
    return !unfinished || !domains.values().stream().allMatch("erased"::equals);
  }

  static String states(Map<String, String> domains) {
    return Joiner.on(' ').withKeyValueSeparator('=').join(domains);
  }

  static String line(ErasureBody erasure) {
    return String.join(
        "\t",
        erasure.conversation(),
        Instant.ofEpochMilli(requireNonNull(erasure.timeMs())).toString(),
        erasure.by(),
        states(erasure.domains()));
  }
}
