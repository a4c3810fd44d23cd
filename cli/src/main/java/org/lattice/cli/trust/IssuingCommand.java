package org.lattice.cli.trust;

import static java.util.Objects.requireNonNullElse;

import java.nio.file.Path;
import java.time.InstantSource;
import org.jspecify.annotations.Nullable;
import org.lattice.trust.folder.Issuer;
import org.lattice.trust.folder.KeysException;
import org.lattice.trust.folder.KeysFolder;
import picocli.CommandLine.Option;

/** A command that needs the root's private key. */
abstract class IssuingCommand extends FolderCommand {
  @Option(
      names = "--root-key",
      paramLabel = "FILE",
      description = "The root's private key, if it is not root.key in the keys folder.")
  private @Nullable Path rootKey;

  Issuer issuer(KeysFolder folder) throws KeysException {
    Path file = requireNonNullElse(rootKey, folder.rootKeyFile());
    return Issuer.open(folder, file, InstantSource.system());
  }
}
