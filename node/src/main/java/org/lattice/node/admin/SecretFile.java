package org.lattice.node.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import org.lattice.network.config.ConfigFile;

/** A secret that is read at each use, so that replacing or deleting its file ends it at once. */
record SecretFile(Path path) {
  private static final int LEAST_LENGTH = 20;

  String read() throws IOException {
    String secret = Files.exists(path) ? ConfigFile.readText(path).strip() : "";
    if (secret.length() < LEAST_LENGTH || !secret.matches("[!-~]+")) {
      throw new IOException(
          "%s must hold one word of at least %d random characters. Make one with: (umask 077; head -c 30 /dev/urandom | base64 > %s)"
              .formatted(path, LEAST_LENGTH, path));
    }
    return secret;
  }

  /** A file that cannot be used matches nothing. Call it off the loop. */
  boolean matches(String given) {
    try {
      return MessageDigest.isEqual(given.getBytes(UTF_8), read().getBytes(UTF_8));
    } catch (IOException unusable) {
      return false;
    }
  }
}
