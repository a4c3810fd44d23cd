package org.lattice.node.launch;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.ProcessBuilder.Redirect;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Kills this JVM's children when it ends, however it ends. A shutdown hook would miss SIGKILL, and
 * a paused child cannot watch its parent, so a shell holds the list and waits for our pipe to
 * close.
 */
final class Reaper {
  private static final String SCRIPT =
      "trap '' INT TERM HUP; while read -r line; do pids=$line; done; kill -9 $pids";

  private static final Set<String> pids = new TreeSet<>();
  private static @Nullable Process shell;

  private Reaper() {}

  static synchronized void watch(Process child) throws IOException {
    pids.add(Long.toString(child.pid()));
    report();
    var _ = child.onExit().thenRun(() -> forget(child));
  }

  /** Another process may be given the id from now on. */
  private static synchronized void forget(Process child) {
    pids.remove(Long.toString(child.pid()));
    try {
      report();
    } catch (IOException e) {
      // The shell is gone, and its list with it.
    }
  }

  private static void report() throws IOException {
    if (shell == null) {
      shell =
          new ProcessBuilder("sh", "-c", SCRIPT)
              .redirectOutput(Redirect.DISCARD)
              .redirectError(Redirect.DISCARD)
              .start();
    }
    OutputStream pipe = shell.getOutputStream();
    pipe.write((String.join(" ", pids) + "\n").getBytes(US_ASCII));
    pipe.flush();
  }
}
