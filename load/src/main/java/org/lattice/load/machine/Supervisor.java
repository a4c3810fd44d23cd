package org.lattice.load.machine;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.lattice.domain.shard.ShardMap;
import org.lattice.load.fleet.RunFolder;
import org.lattice.load.measure.MachineResult;
import org.lattice.load.measure.MachineResult.AppliedFault;
import org.lattice.load.measure.ResultFile;
import org.lattice.load.pages.Pages;
import org.lattice.load.progress.Part;
import org.lattice.load.progress.Progress;
import org.lattice.load.progress.Timeline;
import org.lattice.load.recording.JsonLines;
import org.lattice.load.scenario.Fault;
import org.lattice.load.scenario.Scenario;
import org.lattice.load.support.Parallel;

/** A machine's part in the script: it starts its servers, applies their faults and meters them. */
final class Supervisor implements Part {
  private static final Duration WATCH_EVERY = Duration.ofMillis(250);

  private final Machine machine;
  private final Progress progress;
  private final Consumer<String> log;
  private final Scenario scenario;
  private final Processes processes;
  private final Pages pages;
  private final Faults faults;
  private final Meter meter;
  private final List<String> crashes = new CopyOnWriteArrayList<>();
  private final List<Integer> hits = new ArrayList<>();
  private volatile boolean measuring;

  Supervisor(
      Machine machine,
      Processes processes,
      Pages pages,
      Progress progress,
      Timeline timeline,
      Consumer<String> log) {
    this.progress = progress;
    this.log = log;
    this.machine = machine;
    this.processes = processes;
    this.pages = pages;
    scenario = machine.run().scenario();
    faults = new Faults(machine.run(), processes, progress.clock());
    meter = new Meter(processes, progress.clock(), timeline);
  }

  @Override
  public void perform(Step step) throws IOException, InterruptedException {
    switch (step) {
      case START -> start();
      case CONNECT -> pages.open(machine.work().resolve("chromium"));
      case COPY_DISKS -> faults.copyDisks();
      case IMPAIR -> {
        Parallel.forEach(processes.shards, shard -> shard.impair(scenario));
        processes.delays.forEach(SiblingDelay::impair);
        Parallel.forEach(profiled(), child -> child.startProfile(machine.out()));
        meter.start();
      }
      case HEAL -> {
        meter.stop();
        faults.healAll();
        Parallel.forEach(profiled(), Child::stopProfile);
      }
      case SETTLE -> Parallel.forEach(processes.nodes, Node::awaitReshaped);
      case CHECK -> {
        measuring = false;
        writeResult();
      }
      default -> {}
    }
  }

  @Override
  public void begin(int phase) throws IOException {
    measuring = true;
    pages.begin(phase);
    meter.mark();
  }

  @Override
  public Map<String, Long> observe(Fault.Hit fault) throws IOException, InterruptedException {
    return faults.observe(fault);
  }

  @Override
  public void apply(Fault fault, Map<String, Long> observed)
      throws IOException, InterruptedException {
    int before = faults.applied().size();
    faults.apply(fault, observed);
    hits.add(faults.applied().size() - before);
  }

  /**
   * Runs until interrupted. Any crash fails the run, but a node's crash under load does not end it:
   * its domain can carry on, and the figures are wanted.
   */
  void watch() {
    try {
      while (true) {
        for (Node node : processes.nodes) {
          node.child().crash().ifPresent(measuring ? this::carryOn : progress::fail);
        }
        processes.shards.forEach(shard -> shard.child().crash().ifPresent(progress::fail));
        processes.standIns.forEach(each -> each.child().crash().ifPresent(progress::fail));
        processes.workers.forEach(worker -> worker.crash().ifPresent(progress::fail));
        Thread.sleep(WATCH_EVERY);
      }
    } catch (InterruptedException _) {
      // The run is over.
    }
  }

  private void carryOn(String crash) {
    log.accept(crash);
    crashes.add(crash);
  }

  private void start() throws IOException, InterruptedException {
    for (SiblingDelay delay : processes.delays) {
      delay.start();
    }
    for (Shard shard : processes.shards) {
      shard.child().start();
    }
    Path earlier = machine.options().earlierRelease;
    if (earlier != null) {
      faults.beginWith(earlier);
    }
    for (Node node : processes.nodes) {
      node.child().start();
    }
    for (StandIns standIns : processes.standIns) {
      standIns.child().start();
    }
    for (Node node : processes.nodes) {
      if (node.local().index() == 0) {
        node.local().found();
      }
    }
    for (Node node : processes.nodes) {
      if (node.local().index() < ShardMap.SEATS) {
        node.local().awaitReady();
      }
    }
    for (StandIns standIns : processes.standIns) {
      standIns.awaitReady();
    }
  }

  private List<Child> profiled() {
    Pattern names = machine.options().profile;
    return processes.all().stream()
        .filter(child -> names != null && names.matcher(child.name()).find())
        .toList();
  }

  private void writeResult() throws IOException, InterruptedException {
    String part = RunFolder.machinePart(machine.host());
    ResultFile.write(
        machine.out(),
        part,
        new MachineResult(
            machine.run().id(),
            machine.host(),
            Cores.allowed().size(),
            machine.options().nodeCores,
            meter.uses(machine.work()),
            meter.ticks(),
            meter.clockError(),
            meter.relayUse(),
            pages.drawn(),
            faults.applied(),
            hits,
            crashes));
    Path recordDir = machine.options().recordDir;
    if (recordDir != null) {
      try (var file = new JsonLines(recordDir.resolve("faults-" + machine.host() + ".jsonl"))) {
        for (AppliedFault fault : faults.applied()) {
          file.write(
              "fault",
              out ->
                  out.writeNumberProperty("time_us", fault.timeUs())
                      .writeStringProperty("fault", fault.fault())
                      .writeStringProperty("target", fault.target()));
        }
      }
    }
  }
}
