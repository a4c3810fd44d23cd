package org.lattice.load.machine;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.lattice.load.fleet.Sharding;
import org.lattice.load.measure.NodeMetrics;
import org.lattice.load.plan.Naming;
import org.lattice.load.scenario.Fault;
import org.lattice.load.support.Folders;
import org.lattice.node.NodeConfig;
import org.lattice.node.admin.NodeStatus;
import org.lattice.node.launch.LocalNode;

/** A node on this machine, and what can be done to it. */
final class Node {
  private final int domain;
  private final LocalNode local;
  private final Child child;
  private final Path oldDisk;
  private final Sharding sharding;
  private List<String> earlierRelease = List.of();
  private @Nullable Starvation starvation;
  private boolean cut;
  private boolean reshaped;
  private boolean drained;

  Node(int domain, LocalNode local) {
    this.domain = domain;
    this.local = local;
    child = new Child(name(domain, local.index()), local.process());
    sharding = new Sharding(Naming.domain(domain), List.of(local.admin()));
    oldDisk = Path.of(local.dataDir() + ".old");
  }

  static String name(int domain, int index) {
    return "d" + domain + "-node" + index;
  }

  int domain() {
    return domain;
  }

  LocalNode local() {
    return local;
  }

  Child child() {
    return child;
  }

  /** The term in which it believes that it leads, 0 if it does not; empty if it is not running. */
  OptionalLong leadingTerm() {
    if (!child.isAwake() || drained) {
      return OptionalLong.empty();
    }
    try {
      NodeStatus status = local.admin().status();
      return OptionalLong.of(status.leading() ? status.term() : 0);
    } catch (IOException stillStarting) {
      return OptionalLong.of(0);
    }
  }

  /** Empty if it is not running, or does not answer. */
  Optional<NodeMetrics> metrics() {
    try {
      return child.isAwake()
          ? Optional.of(NodeMetrics.parse(local.admin().metrics()))
          : Optional.empty();
    } catch (IOException stillStarting) {
      return Optional.empty();
    }
  }

  void copyDisk() throws IOException {
    local.process().pause();
    Folders.copy(local.dataDir(), oldDisk);
    local.process().resume();
  }

  /** Before it starts. Release 0.3.0 takes one relay, so it is given the last, which stays up. */
  void beginWith(Path launcher) throws IOException {
    Path config = local.process().config();
    Path earlier = config.resolveSibling("earlier-" + config.getFileName());
    Files.writeString(
        earlier,
        Files.readString(config).replaceFirst("relays = \\[.*(\"[^\"]+\")]", "relay = $1"));
    earlierRelease = List.of(launcher.toAbsolutePath().toString(), "node", earlier.toString());
    local.process().runAs(earlierRelease);
  }

  /** Returns false if the node is in no state to be hit. */
  boolean hit(Fault.Blow blow, LocalNode.Call<NodeConfig> newcomer)
      throws IOException, InterruptedException {
    endStarvation();
    if (blow == Fault.Blow.KILL ? !local.process().isRunning() : !child.isAwake()) {
      return false;
    }
    switch (blow) {
      case KILL -> {
        child.kill();
        cut = false;
      }
      case STOP -> stop();
      case STARVE -> starvation = Starvation.severe(local.process());
      case HALF_SPEED -> starvation = Starvation.byHalf(local.process());
      case STEP_DOWN -> local.admin().stepDown();
      case UPGRADE, GO_BACK -> {
        stop();
        local.process().runAs(blow == Fault.Blow.UPGRADE ? List.of() : earlierRelease);
        child.start();
      }
      case FINISH_UPGRADE -> local.admin().finishUpgrade();
      case PAUSE -> local.process().pause();
      case CUT -> {
        local.admin().cut();
        cut = true;
      }
      case SPLIT -> {
        sharding.beginSplit();
        reshaped = true;
      }
      case ADD -> {
        sharding.add(newcomer.make());
        reshaped = true;
      }
      case DRAIN -> {
        sharding.beginDrain(local.index());
        drained = true;
      }
    }
    return true;
  }

  private void stop() throws InterruptedException {
    child.stop();
    cut = false;
  }

  private void endStarvation() throws InterruptedException {
    if (starvation != null) {
      starvation.end();
      starvation = null;
    }
  }

  /** Fails unless the splits and moves that it began come to an end. */
  void awaitReshaped() throws InterruptedException {
    if (drained) {
      sharding.awaitRemoval(local.index());
    } else if (reshaped) {
      sharding.awaitServing();
    }
  }

  /** Returns false if there was nothing to heal. */
  boolean heal() throws IOException, InterruptedException {
    boolean hurt = cut || starvation != null || local.process().isPaused();
    endStarvation();
    if (local.process().isPaused()) {
      local.process().resume();
    }
    if (cut) {
      local.admin().heal();
      cut = false;
    }
    return hurt;
  }

  /** Returns false if the node had not been killed. */
  boolean restart(Fault.Disk disk) throws IOException {
    if (local.process().isRunning()) {
      return false;
    }
    if (disk != Fault.Disk.SAME) {
      Folders.delete(local.dataDir());
    }
    if (disk == Fault.Disk.OLD) {
      Folders.copy(oldDisk, local.dataDir());
    }
    child.start();
    return true;
  }
}
