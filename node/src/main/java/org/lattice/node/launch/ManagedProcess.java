package org.lattice.node.launch;

import com.google.common.base.CharMatcher;
import com.google.common.base.Joiner;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A node or relay shard as a child JVM, which can be started again and never outlives this one. */
public final class ManagedProcess implements AutoCloseable {
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(40);

  private final String mainClass;
  private final Path config;
  private final Path log;
  private final List<String> jvmOptions;

  private @Nullable Process process;
  private List<Integer> cores = List.of();
  private List<String> otherRelease = List.of();
  private boolean paused;
  private long earlierCpuNanos;
  private long cpuNanos;
  private long peakRssBytes;

  private ManagedProcess(String mainClass, Path config, List<String> jvmOptions) {
    this.mainClass = mainClass;
    this.config = config.toAbsolutePath();
    this.log = Path.of(this.config.toString().replaceFirst("(\\.toml)?$", ".log"));
    this.jvmOptions = List.copyOf(jvmOptions);
  }

  /** Not yet started. The options come after the standard ones and so override them. */
  public static ManagedProcess node(Path config, List<String> jvmOptions) {
    return new ManagedProcess(
        "org.lattice.node.NodeMain", config, JvmOptions.forServer("node", jvmOptions));
  }

  /** A node that another class starts. */
  public static ManagedProcess node(Class<?> main, Path config, List<String> jvmOptions) {
    return new ManagedProcess(main.getName(), config, JvmOptions.forServer("node", jvmOptions));
  }

  public static ManagedProcess relay(Path config, List<String> jvmOptions) {
    return new ManagedProcess(
        "org.lattice.relay.RelayMain", config, JvmOptions.forServer("relay", jvmOptions));
  }

  /** Not a server, so it gets the given JVM options and no others. */
  public static ManagedProcess tool(Class<?> main, Path config, List<String> jvmOptions) {
    return new ManagedProcess(main.getName(), config, jvmOptions);
  }

  /** Not a JVM. Its log is named after {@code folder}. */
  public static ManagedProcess program(Path folder, List<String> command) {
    var program = new ManagedProcess("", folder, List.of());
    program.runAs(command);
    return program;
  }

  /** Keeps its later lives on these cores. Empty means any. */
  public synchronized void pinTo(List<Integer> allowed) {
    cores = List.copyOf(allowed);
  }

  /** Its later lives run this command of another release's launcher. Empty means this release. */
  public synchronized void runAs(List<String> command) {
    otherRelease = List.copyOf(command);
  }

  public Path config() {
    return config;
  }

  /** The output of all its lives, beside the configuration file. */
  public Path log() {
    return log;
  }

  public synchronized void start() throws IOException {
    if (isRunning()) {
      throw new IllegalStateException(config + " is already running");
    }
    ProcessBuilder builder =
        new ProcessBuilder(command())
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(log.toFile()));
    // Otherwise each thread that calls RocksDB keeps its own pool of freed memory.
    builder.environment().put("MALLOC_ARENA_MAX", "2");
    if (!otherRelease.isEmpty()) {
      var sizes = jvmOptions.stream().filter(option -> option.startsWith("-X")).toList();
      builder.environment().put("LATTICE_JAVA_OPTS", String.join(" ", sizes));
    }
    process = builder.start();
    paused = false;
    earlierCpuNanos += cpuNanos;
    cpuNanos = 0;
    Reaper.watch(process);
  }

  public synchronized boolean isRunning() {
    return process != null && process.isAlive();
  }

  public synchronized boolean isPaused() {
    return paused && isRunning();
  }

  public synchronized long pid() {
    return started().pid();
  }

  /** Runs a task, on another thread, when the present life ends. */
  public synchronized void whenEnded(Runnable task) {
    var _ = started().onExit().thenRun(task);
  }

  /** SIGKILL. Returns once the process is gone. */
  public synchronized void kill() {
    if (isRunning()) {
      sendKill();
      started().onExit().join();
    }
  }

  /** The same, for one whose children would otherwise go on writing for a moment. */
  public synchronized void killWithDescendants() {
    List<ProcessHandle> descendants = isRunning() ? started().descendants().toList() : List.of();
    kill();
    descendants.forEach(ProcessHandle::destroyForcibly);
  }

  /** Does not wait. On a busy machine the process may take seconds to go. */
  synchronized void sendKill() {
    if (isRunning()) {
      sample();
      started().destroyForcibly();
    }
  }

  /** SIGTERM, and SIGKILL if that is not enough. Returns once the process is gone. */
  public synchronized void stop() throws InterruptedException {
    if (isRunning() && !paused) {
      sample();
      started().destroy();
      started().waitFor(STOP_TIMEOUT);
    }
    kill();
  }

  public synchronized void pause() throws IOException {
    signal("STOP");
    paused = true;
  }

  public synchronized void resume() throws IOException {
    signal("CONT");
    paused = false;
  }

  /** User plus system time, over all its lives. */
  public synchronized long cpuNanos() {
    sample();
    return earlierCpuNanos + cpuNanos;
  }

  /** The most that any of its lives held. */
  public synchronized long peakRssBytes() {
    sample();
    return peakRssBytes;
  }

  /** Fails with the end of the log if the process has ended. */
  public void checkRunning() throws IOException {
    if (!isRunning()) {
      List<String> lines = Files.readAllLines(log);
      List<String> last = lines.subList(Math.max(0, lines.size() - 20), lines.size());
      throw new IOException(
          "A process has stopped. " + log + " ends with:\n" + String.join("\n", last));
    }
  }

  @Override
  public void close() {
    kill();
  }

  private List<String> command() {
    List<String> command = new ArrayList<>();
    if (!cores.isEmpty()) {
      command.addAll(List.of("taskset", "--cpu-list", Joiner.on(',').join(cores)));
    }
    if (!otherRelease.isEmpty()) {
      command.addAll(otherRelease);
      return command;
    }
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(jvmOptions);
    command.addAll(
        List.of("-cp", System.getProperty("java.class.path"), mainClass, config.toString()));
    return command;
  }

  private void sample() {
    if (!isRunning()) {
      return;
    }
    started().info().totalCpuDuration().ifPresent(total -> cpuNanos = total.toNanos());
    try {
      for (String line : Files.readAllLines(Path.of("/proc/" + pid() + "/status"))) {
        if (line.startsWith("VmHWM:")) {
          long kib = Long.parseLong(CharMatcher.inRange('0', '9').retainFrom(line));
          peakRssBytes = Math.max(peakRssBytes, kib * 1024);
        }
      }
    } catch (IOException e) {
      // It has just ended; the last sample stands.
    }
  }

  private void signal(String name) throws IOException {
    if (!isRunning()) {
      throw new IOException(config + " is not running");
    }
    Process kill = new ProcessBuilder("sh", "-c", "kill -" + name + " " + pid()).start();
    if (kill.onExit().join().exitValue() != 0) {
      throw new IOException("Could not send SIG" + name + " to " + pid());
    }
  }

  private Process started() {
    if (process == null) {
      throw new IllegalStateException(config + " was never started");
    }
    return process;
  }
}
