package org.lattice.load.machine;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.lattice.node.launch.ManagedProcess;

/**
 * One of a machine's processes. Unless it was stopped through this class, its end fails the run.
 */
final class Child {
  private final String name;
  private final ManagedProcess process;
  private boolean meantToRun;
  private int lives;

  Child(String name, ManagedProcess process) {
    this.name = name;
    this.process = process;
  }

  String name() {
    return name;
  }

  ManagedProcess process() {
    return process;
  }

  boolean isAwake() {
    return process.isRunning() && !process.isPaused();
  }

  synchronized void start() throws IOException {
    process.start();
    lives++;
    meantToRun = true;
  }

  /** How often it has been started. */
  synchronized int lives() {
    return lives;
  }

  synchronized void kill() {
    meantToRun = false;
    process.kill();
  }

  /** Lets it write what its JVM flags ask for at exit. */
  synchronized void stop() throws InterruptedException {
    meantToRun = false;
    process.stop();
  }

  /** If it has ended by itself since the last call, says so with the end of its log. */
  synchronized Optional<String> crash() {
    try {
      if (meantToRun) {
        process.checkRunning();
      }
      return Optional.empty();
    } catch (IOException e) {
      meantToRun = false;
      return Optional.of(name + ": " + e.getMessage());
    }
  }

  void startProfile(Path folder) throws IOException, InterruptedException {
    jcmd("JFR.start", "settings=profile", "filename=" + folder.resolve(name + ".jfr"));
  }

  /** A process that was started again since has no recording, and leaves none. */
  void stopProfile() throws IOException, InterruptedException {
    jcmd("JFR.stop");
  }

  private void jcmd(String action, String... settings) throws IOException, InterruptedException {
    if (isAwake()) {
      String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
      String command = action + " name=bench " + String.join(" ", settings);
      new ProcessBuilder(jcmd, Long.toString(process.pid()), command)
          .redirectErrorStream(true)
          .redirectOutput(ProcessBuilder.Redirect.appendTo(process.log().toFile()))
          .start()
          .waitFor();
    }
  }
}
