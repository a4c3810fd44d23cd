package org.lattice.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Says a data folder's format and whose it is, in one line, and then that line's checksum. Format 1
 * has no checksum and no count of nodes, and may have the digits of any language.
 */
final class OwnerFile {
  static final String NAME = "owner";

  private static final Logger LOG = LoggerFactory.getLogger(OwnerFile.class);
  private static final int FORMAT = 2;
  private static final Pattern LINE =
      Pattern.compile(
          "lattice data ([0-9]{1,9}): node (\\p{Nd}{1,4}) of ([a-z0-9.-]+)(?:, one of ([13]))?");

  private OwnerFile() {}

  /**
   * Marks the folder as this node's, in this format. A file that is missing or damaged says nothing
   * against that.
   *
   * @throws IOException if the folder is another node's, a later release's, or of a domain of
   *     another size
   */
  static void claim(Path folder, NodeConfig config) throws IOException {
    Path file = folder.resolve(NAME);
    int count = config.nodes().size();
    String own =
        "lattice data "
            + FORMAT
            + ": node "
            + config.index()
            + " of "
            + config.domain()
            + ", one of "
            + count;
    List<String> found = read(file);
    if (found.equals(signed(own))) {
      return;
    }
    if (isIntact(found)) {
      String line = found.getFirst();
      Matcher parts = LINE.matcher(line);
      if (!parts.matches()
          || Integer.parseInt(parts.group(1)) > FORMAT
          || isAnothers(parts, config)
          || (parts.group(4) != null && Integer.parseInt(parts.group(4)) != count)) {
        throw new IOException("%s says \"%s\", not \"%s\"".formatted(file, line, own));
      }
    } else if (!found.isEmpty()) {
      LOG.warn("{} is damaged, and is written anew", file);
    }
    Secrets.write(file, String.join("\n", signed(own)));
  }

  /** Whether 0.1.0 or 0.2.0 was the last to use the folder. */
  static boolean hasFirstFormat(Path folder) throws IOException {
    List<String> found = read(folder.resolve(NAME));
    return isIntact(found) && found.getFirst().startsWith("lattice data 1:");
  }

  /** Whose data the folder holds, if it says so. */
  static OptionalInt node(Path folder) {
    return number(folder, 2);
  }

  /** Whether its domain was one of 1 or of 3 nodes, if it says so. */
  static OptionalInt nodes(Path folder) {
    return number(folder, 4);
  }

  private static OptionalInt number(Path folder, int group) {
    try {
      List<String> found = read(folder.resolve(NAME));
      Matcher parts = LINE.matcher(isIntact(found) ? found.getFirst() : "");
      return parts.lookingAt() && parts.group(group) != null
          ? OptionalInt.of(Integer.parseInt(parts.group(group)))
          : OptionalInt.empty();
    } catch (IOException _) {
      return OptionalInt.empty();
    }
  }

  /** Throws if the folder is another node's. Its format and its number of nodes may be any. */
  static void refuseAnothers(Path folder, NodeConfig config) throws IOException {
    Path file = folder.resolve(NAME);
    List<String> found = read(file);
    Matcher parts = LINE.matcher(isIntact(found) ? found.getFirst() : "");
    if (parts.lookingAt() && isAnothers(parts, config)) {
      throw new IOException(
          "%s says \"%s\", but this is node %s of %s; correct the configuration, or move that folder away"
              .formatted(file, found.getFirst(), config.index(), config.domain()));
    }
  }

  private static boolean isAnothers(Matcher parts, NodeConfig config) {
    return Integer.parseInt(parts.group(2)) != config.index()
        || !parts.group(3).equals(config.domain());
  }

  private static boolean isIntact(List<String> found) {
    return !found.isEmpty()
        && (found.equals(signed(found.getFirst()))
            || (found.size() == 1 && LINE.matcher(found.getFirst()).matches()));
  }

  private static List<String> signed(String line) {
    return List.of(line, Hashing.crc32c().hashString(line, UTF_8).toString());
  }

  private static List<String> read(Path file) throws IOException {
    try {
      return new String(Files.readAllBytes(file), UTF_8).strip().lines().toList();
    } catch (NoSuchFileException _) {
      return List.of();
    } catch (FileSystemException e) {
      throw e;
    } catch (IOException e) {
      LOG.warn("{} cannot be read, and is written anew: {}", file, e.getMessage());
      return List.of();
    }
  }
}
