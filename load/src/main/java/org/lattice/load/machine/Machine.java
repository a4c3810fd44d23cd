package org.lattice.load.machine;

import com.google.common.io.Closer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;
import org.lattice.load.fleet.RunFolder;
import org.lattice.load.pages.Pages;
import org.lattice.load.progress.Board;
import org.lattice.load.progress.Progress;
import org.lattice.load.progress.Script;
import org.lattice.load.progress.Timeline;
import org.lattice.load.support.BenchException;
import org.lattice.load.support.Folders;
import org.lattice.load.support.Parallel;
import org.lattice.network.config.ConfigException;

/**
 * Plays one machine's share of a run. However that ends, it leaves no process and no data, only
 * results and logs.
 *
 * @param work a folder for data, deleted afterwards
 * @param out a folder for results and logs
 */
public record Machine(RunFolder run, String host, Path work, Path out, MachineOptions options) {
  private static final Duration CLOCK_EVERY = Duration.ofMillis(200);

  public void play(Consumer<String> log) throws IOException, InterruptedException {
    if (!run.inventory().machines().contains(host)) {
      throw new BenchException(host + " is not in the run's inventory");
    }
    Folders.createEmpty(out);
    if (options.recordDir != null) {
      options.recordDir = Folders.createEmpty(options.recordDir);
    }
    Folders.createEmpty(work);
    try (Closer closer = Closer.create()) {
      closer.register(() -> Folders.delete(work));
      var processes = new Processes(this);
      closer.register(() -> stop(processes));
      var pages = closer.register(new Pages(run, options.pages));
      if (host.equals(run.board().getHostString())) {
        closer.register(new Board(boardListenAddress(), run.id(), run.parts()));
      }
      for (Child worker : processes.workers) {
        worker.start();
      }
      String part = RunFolder.machinePart(host);
      follow(
          closer.register(Progress.join(run.board(), run.id(), part, CLOCK_EVERY)),
          processes,
          pages,
          log);
    } catch (ConfigException e) {
      throw new BenchException("" + e.getMessage(), e);
    }
  }

  private void follow(Progress progress, Processes processes, Pages pages, Consumer<String> log)
      throws IOException, InterruptedException {
    var timeline = new Timeline(run.scenario().phases().size());
    var script = new Script(run.scenario(), progress, timeline, log);
    var supervisor = new Supervisor(this, processes, pages, progress, timeline, log);
    Thread watchdog = Thread.startVirtualThread(supervisor::watch);
    try {
      script.play(supervisor);
    } finally {
      watchdog.interrupt();
    }
  }

  private void stop(Processes processes) throws IOException {
    processes.shards.forEach(Shard::hangUp);
    try {
      if (!options.nodeFlags.isEmpty()) {
        Parallel.forEach(processes.nodes, node -> node.child().stop());
      }
    } catch (InterruptedException _) {
      // Then they are killed at once.
    }
    processes.all().parallelStream().forEach(Child::kill);
    for (SiblingDelay delay : processes.delays) {
      delay.close();
    }
    for (Child child : processes.all()) {
      if (Files.exists(child.process().log())) {
        Files.move(child.process().log(), out.resolve(child.name() + ".log"));
      }
    }
  }

  private InetSocketAddress boardListenAddress() throws IOException {
    InetAddress address = InetAddress.getByName(host);
    return new InetSocketAddress(
        address.isLoopbackAddress() ? address : null, run.board().getPort());
  }
}
