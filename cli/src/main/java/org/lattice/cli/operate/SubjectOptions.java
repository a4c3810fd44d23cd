package org.lattice.cli.operate;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.text.Spellings;
import org.lattice.node.admin.AdminClient;
import picocli.CommandLine.Option;

/** What a hold or a period of retention is for. Exactly one of its options is given. */
class SubjectOptions {
  @Option(names = "--conversation", paramLabel = "ID", description = "This one.")
  private @Nullable String conversation;

  @Option(names = "--everything", description = "Every conversation.")
  boolean everything;

  static final class OrPerson extends SubjectOptions {
    @Option(
        names = "--person",
        paramLabel = "ACCOUNT",
        description = "Each conversation that they were ever in.")
    private @Nullable String person;

    @Override
    @Nullable String person() {
      return person;
    }
  }

  @Nullable String person() {
    return null;
  }

  final AdminClient.Subject asGiven() {
    return new AdminClient.Subject(person(), conversation);
  }

  /** A mistyped id would otherwise seem to have worked. */
  final AdminClient.Subject heldBy(AdminClient node) throws IOException {
    if (conversation != null
        && node.heads(List.of(Spellings.conversation(conversation))).getFirst().version() == 0) {
      throw new IOException("this domain does not hold " + conversation);
    }
    return asGiven();
  }
}
