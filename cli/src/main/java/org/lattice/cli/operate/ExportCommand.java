package org.lattice.cli.operate;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import org.lattice.domain.text.Spellings;
import org.lattice.node.NodeConfig;
import org.lattice.node.admin.AdminClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "export", description = "Save one conversation's signed history.")
public final class ExportCommand extends DomainCommand {
  @Parameters(index = "0", paramLabel = "CONVERSATION", description = "As host-domain/name.")
  private String conversation;

  @Parameters(index = "1", paramLabel = "FILE", description = "A new file.")
  private Path file;

  @Override
  int run(NodeConfig config) throws IOException {
    AdminClient node = servingNode(config);
    String id = Spellings.conversation(conversation);
    var state = new AtomicReference<String>();
    long bytes = Download.save(file, out -> state.set(node.export(id, out)), new Progress(err()));
    out().printf("Saved %s to %s (%s).%n", id, file, Progress.megabytes(bytes));
    if (!"live".equals(state.get())) {
      err().printf("It may lack later changes: the state of this copy is %s.%n", state.get());
    }
    return 0;
  }
}
