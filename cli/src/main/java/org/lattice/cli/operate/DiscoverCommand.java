package org.lattice.cli.operate;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Names;
import org.lattice.domain.text.Spellings;
import org.lattice.node.NodeConfig;
import org.lattice.node.admin.AdminClient;
import org.lattice.node.admin.Period;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "discover",
    description = "Save conversations as readable JSON, with deleted text and files.")
public final class DiscoverCommand extends DomainCommand {
  private static final int INCOMPLETE = 3;

  @Parameters(paramLabel = "FILE", description = "A new zip file.")
  private Path file;

  @Option(
      names = "--person",
      paramLabel = "ADDRESS",
      description =
          "Only conversations that changed while they took part. They may be of any domain.")
  private @Nullable String person;

  @Option(names = "--from", paramLabel = "DATE", description = "The first day in UTC, or a time.")
  private @Nullable String from;

  @Option(names = "--to", paramLabel = "DATE", description = "The last day in UTC, or a time.")
  private @Nullable String to;

  @Override
  int run(NodeConfig config) throws IOException {
    try {
      var _ = Period.parse(from, to);
    } catch (IllegalArgumentException e) {
      throw new IOException(e.getMessage(), e);
    }
    var scope = new AdminClient.Scope(person == null ? null : address(person, config), from, to);
    var archive = new DiscoveryArchive(config, scope, file.toAbsolutePath().resolveSibling(""));
    long bytes = Download.save(file, archive::writeTo, new Progress(err()));
    DiscoveryArchive.Index index = archive.index();
    out()
        .printf(
            "Saved %,d conversations and %,d files to %s (%s).%n",
            index.conversations().size(),
            index.conversations().stream().mapToLong(DiscoveryArchive.Listed::files).sum(),
            file,
            Progress.megabytes(bytes));
    long behind = index.conversations().stream().filter(one -> !one.copy().equals("live")).count();
    if (behind > 0) {
      err().printf("%,d may lack later changes. See copy in index.json.%n", behind);
    }
    if (!index.missing().isEmpty()) {
      err().printf("%,d are missing. See missing in index.json.%n", index.missing().size());
    }
    return index.missing().isEmpty() ? 0 : INCOMPLETE;
  }

  /** A misspelt name would otherwise give an empty export, as if there were nothing to find. */
  private static String address(String given, NodeConfig config) throws IOException {
    String address = Spellings.address(given.contains("@") ? given : given + "@" + config.domain());
    if (!Names.isAddress(address)) {
      throw new IOException(given + " is not an address");
    }
    String name = address.substring(0, address.indexOf('@'));
    if (!given.contains("@") && servingNode(config).account(name).isEmpty()) {
      throw new IOException(
          "there is no account %s; give %s to look for it all the same".formatted(name, address));
    }
    return address;
  }
}
