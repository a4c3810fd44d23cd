package org.lattice.node.admin;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.network.monitor.Problem;
import org.lattice.node.NodeConfig;
import org.lattice.node.http.Worker;
import org.lattice.node.signon.SignOnConfig;
import org.lattice.platform.Loop;

/** Notices secrets' files that can no longer be used, since whoever needs one is only refused. */
final class SecretWatch {
  private final List<Secret> secrets = new ArrayList<>();
  private final Worker reader;
  private volatile List<Problem> problems = List.of();

  private interface Reading {
    Object read() throws IOException;
  }

  private record Secret(String name, Reading reading) {}

  SecretWatch(NodeConfig config, Loop loop) {
    reader = new Worker(loop, "secret-watch", 1);
    NodeConfig.Paths paths = config.paths();
    secrets.add(new Secret("the file of operators", new Operators(paths.operators())::read));
    SecretFile admin = new SecretFile(paths.adminSecret());
    secrets.add(
        new Secret("the admin secret", () -> Guard.needsAdminSecret(paths) ? admin.read() : ""));
    add("the metrics secret", config.paths().metricsSecret());
    add("the SCIM secret", config.scim().secret());
    SignOnConfig signOn = config.signOn();
    if (signOn != null) {
      secrets.add(new Secret("the client secret for sign-on", signOn.registration()::readSecret));
    }
  }

  /** Reads them again, off the loop. */
  void look() {
    var _ = reader.run(() -> problems = find());
  }

  /** As of the last look. */
  List<Problem> problems() {
    return problems;
  }

  private void add(String name, @Nullable Path file) {
    if (file != null) {
      secrets.add(new Secret(name, new SecretFile(file)::read));
    }
  }

  private List<Problem> find() {
    List<Problem> found = new ArrayList<>();
    for (Secret secret : secrets) {
      try {
        var _ = secret.reading().read();
      } catch (IOException e) {
        found.add(new Problem(secret.name() + " cannot be used", String.valueOf(e.getMessage())));
      }
    }
    return found;
  }
}
