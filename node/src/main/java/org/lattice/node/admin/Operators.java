package org.lattice.node.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.lattice.network.config.ConfigFile;
import org.lattice.node.Secrets;

/**
 * The file of those who may call the admin API under their own names. A line has a name and the
 * SHA-256 of a secret, so whoever reads the file cannot pass for them. It is read at each use.
 */
public record Operators(Path path) implements Guard.Keyholders {
  /** The bearers of the shared secrets. */
  static final Set<String> RESERVED = Set.of("admin", "metrics", "scim");

  private static final String NAME = "[a-z0-9][a-z0-9._+@-]{0,127}";
  private static final Pattern LINE = Pattern.compile("(" + NAME + ")\\s+([0-9a-f]{64})");

  /** By name. There are none without the file. */
  public SortedMap<String, String> read() throws IOException {
    SortedMap<String, String> digests = new TreeMap<>();
    int number = 0;
    for (String line : (Files.exists(path) ? ConfigFile.readText(path) : "").lines().toList()) {
      number++;
      if (line.isBlank() || line.strip().startsWith("#")) {
        continue;
      }
      Matcher parts = LINE.matcher(line.strip());
      if (!parts.matches()
          || RESERVED.contains(parts.group(1))
          || digests.put(parts.group(1), parts.group(2)) != null) {
        throw new IOException(
            "%s, line %d: must be a new name and a SHA-256, as lattice operators add writes"
                .formatted(path, number));
      }
    }
    return digests;
  }

  /** Makes the operator's secret, in a new file. */
  public void add(String name, Path secretFile) throws IOException {
    if (!name.matches(NAME) || RESERVED.contains(name)) {
      throw new IOException(
          "an operator's name has up to 128 of a-z 0-9 . _ + @ -, and is not admin, metrics or scim");
    }
    SortedMap<String, String> digests = read();
    if (digests.containsKey(name)) {
      throw new IOException(name + " is an operator already; remove them first for a new secret");
    }
    if (Files.exists(secretFile)) {
      throw new IOException(secretFile + " exists already; choose another name");
    }
    String secret = Secrets.generate(Secrets.UNGUESSABLE_LENGTH);
    Secrets.write(secretFile, secret);
    digests.put(name, digestOf(secret));
    write(digests);
  }

  public void remove(String name) throws IOException {
    SortedMap<String, String> digests = read();
    if (digests.remove(name) == null) {
      throw new IOException(path + " has no operator " + name);
    }
    write(digests);
  }

  @Override
  public @Nullable String nameOf(String secret) {
    byte[] given = digestOf(secret).getBytes(UTF_8);
    try {
      return read().entrySet().stream()
          .filter(one -> MessageDigest.isEqual(given, one.getValue().getBytes(UTF_8)))
          .map(Map.Entry::getKey)
          .findFirst()
          .orElse(null);
    } catch (IOException unusable) {
      return null;
    }
  }

  private void write(Map<String, String> digests) throws IOException {
    Secrets.write(
        path,
        digests.entrySet().stream()
            .map(one -> one.getKey() + " " + one.getValue())
            .collect(joining("\n")));
  }

  private static String digestOf(String secret) {
    return Hashing.sha256().hashString(secret, UTF_8).toString();
  }
}
