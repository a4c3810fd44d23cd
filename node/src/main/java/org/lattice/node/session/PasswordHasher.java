package org.lattice.node.session;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lattice.node.http.HttpException;
import org.lattice.node.http.Worker;
import org.lattice.platform.Loop;
import org.lattice.trust.Passwords;

/** Hashes passwords off the loop, one at a time, because each takes 19 MiB. */
public final class PasswordHasher {
  private static final int MAX_WAITING = 100;
  private static final int LEAST_LENGTH = 8;

  private final Worker worker;

  public PasswordHasher(Loop loop) {
    worker = new Worker(loop, "passwords", MAX_WAITING);
  }

  /** Throws 400, with a sentence about {@code subject}, if the password may not be set. */
  public static void checkLength(String password, String subject) {
    if (password.length() < LEAST_LENGTH) {
      throw HttpException.badRequest(subject + " needs at least " + LEAST_LENGTH + " characters.");
    }
  }

  public CompletableFuture<String> hash(String password) {
    return worker.run(() -> Passwords.hash(password));
  }

  CompletableFuture<Boolean> matches(String password, @Nullable String hash) {
    return worker.run(() -> Passwords.matches(password, hash));
  }
}
