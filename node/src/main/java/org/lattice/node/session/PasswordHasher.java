package org.lattice.node.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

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

  /** So that two fit in a sign-in's body, however they are escaped. */
  private static final int MOST_LENGTH = 4096;

  private final Worker worker;

  public PasswordHasher(Loop loop) {
    worker = new Worker(loop, "passwords", MAX_WAITING);
  }

  /** Throws 400, with a sentence about {@code subject}, if the password may not be set. */
  public static void checkNew(String password, String subject) {
    if (password.length() < LEAST_LENGTH) {
      throw HttpException.badRequest(subject + " needs at least " + LEAST_LENGTH + " characters.");
    }
    if (password.length() > MOST_LENGTH) {
      throw HttpException.badRequest(subject + " has at most " + MOST_LENGTH + " characters.");
    }
    if (!Passwords.isUsable(password) || !UTF_8.newEncoder().canEncode(password)) {
      throw HttpException.badRequest(
          subject + " has a lone surrogate, or hundreds of combining marks in a row.");
    }
  }

  public CompletableFuture<String> hash(String password) {
    return worker.run(() -> Passwords.hash(password));
  }

  /** The present hash if that is of this password, and otherwise a new one. */
  public CompletableFuture<String> hashUnlessSame(String password, @Nullable String present) {
    return present == null
        ? hash(password)
        : matches(password, present)
            .thenCompose(same -> same ? completedFuture(present) : hash(password));
  }

  CompletableFuture<Boolean> matches(String password, @Nullable String hash) {
    return worker.run(() -> Passwords.matches(password, hash));
  }
}
