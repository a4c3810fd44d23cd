package org.lattice.node.session;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lattice.node.http.Worker;
import org.lattice.platform.Loop;
import org.lattice.trust.Passwords;

/** Hashes passwords off the loop, one at a time, because each takes 19 MiB. */
public final class PasswordHasher {
  private static final int MAX_WAITING = 100;

  private final Worker worker;

  public PasswordHasher(Loop loop) {
    worker = new Worker(loop, "passwords", MAX_WAITING);
  }

  public CompletableFuture<String> hash(String password) {
    return worker.run(() -> Passwords.hash(password));
  }

  CompletableFuture<Boolean> matches(String password, @Nullable String hash) {
    return worker.run(() -> Passwords.matches(password, hash));
  }
}
