package org.lattice.replication;

import static com.google.common.base.Verify.verify;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.lattice.platform.Siblings;
import org.lattice.platform.Storage;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.platform.simulated.SimulatedNetwork;
import org.lattice.platform.simulated.SimulatedProcess;
import org.lattice.platform.simulated.SimulatedStorage;

/** A domain's nodes in a simulation, and the words that tests tell their stories in. */
final class SimulatedDomain {
  record Node(int number, SimulatedProcess process, Replica log, CheckedMachine machine) {
    boolean isRunning() {
      return process.isAlive() && !process.isPaused();
    }
  }

  final Scheduler scheduler;
  final SimulatedNetwork network;
  final Routes routes;
  final UnaryOperator<ReplicaSettings> settings;
  final History history = new History();
  final List<SimulatedStorage> disks = new ArrayList<>();
  final List<Node> nodes = new ArrayList<>();

  final List<Tap> taps = new ArrayList<>();
  private boolean expectsGuest;

  SimulatedDomain(long seed, int nodeCount) {
    this(seed, nodeCount, UnaryOperator.identity());
  }

  SimulatedDomain(long seed, int nodeCount, UnaryOperator<ReplicaSettings> settings) {
    this.settings = settings;
    scheduler = new Scheduler(seed);
    network = new SimulatedNetwork(scheduler, nodeCount == 1 ? 1 : Guest.ADDRESS + 1);
    routes = new Routes(network);
    for (int node = 0; node < nodeCount; node++) {
      disks.add(new SimulatedStorage(scheduler));
      taps.add(new Tap());
    }
    for (int node = 0; node < nodeCount; node++) {
      nodes.add(boot(node, history));
    }
  }

  private Node boot(int node, History history) {
    SimulatedProcess process = scheduler.newProcess("node " + node);
    Storage storage = disks.get(node).mount(process);
    Siblings siblings =
        taps.get(node).watch(routes.attach(node, process), process, storage.memory());
    Replica log =
        new Replica(
            settings.apply(ReplicaSettings.small(node, disks.size())), process, siblings, storage);
    CheckedMachine machine = new CheckedMachine(node, history, log, storage.store(), process);
    log.expectGuest(expectsGuest);
    log.start(machine);
    return new Node(node, process, log, machine);
  }

  Node node(int number) {
    return nodes.get(number);
  }

  void expectGuest(boolean expected) {
    expectsGuest = expected;
    nodes.forEach(node -> node.log.expectGuest(expected));
  }

  void kill(int node) {
    node(node).process.kill();
  }

  void losePower(int node) {
    node(node).process.vanish();
    disks.get(node).losePower();
  }

  /** Without its memory, though the disk loses nothing. */
  void reboot(int node) {
    kill(node);
    disks.get(node).withMemoryOf(emptyDisk());
    restart(node);
  }

  /** The process restarts on another disk, in a machine that stays up. */
  void swapDisk(int node, SimulatedStorage disk) {
    kill(node);
    disks.set(node, disk.withMemoryOf(disks.get(node)));
    taps.set(node, taps.get(node).afterSwap());
    restart(node);
  }

  /** The disk and the memory of a node's machine, as they are now. */
  SimulatedStorage snapshot(int node) {
    return disks.get(node).copy().withMemoryOf(disks.get(node));
  }

  /** The process alone, on a machine that stays up. */
  void restart(int node) {
    kill(node);
    nodes.set(node, boot(node, history));
  }

  void restart(int node, SimulatedStorage disk) {
    if (!disk.equals(disks.set(node, disk))) {
      taps.set(node, new Tap());
    }
    restart(node);
  }

  /** Starts a dead node on a disk whose history is not the domain's. */
  void startStranger(int node, SimulatedStorage disk, History own) {
    disks.set(node, disk);
    nodes.set(node, boot(node, own));
  }

  /** Starts a second machine as a node, and leaves the first as it is. */
  void bootBeside(int node, SimulatedStorage disk) {
    taps.set(node, new Tap());
    startStranger(node, disk, history);
  }

  /** Tells the others that a node's connections closed, though it lives. */
  void fakeDeath(int node) {
    for (int other = 0; other < taps.size(); other++) {
      if (other != node) {
        taps.get(other).disconnect(node);
      }
    }
  }

  SimulatedStorage emptyDisk() {
    return new SimulatedStorage(scheduler);
  }

  /** A backup of all that a serving node has applied. */
  byte[] backUp(int node) {
    node(node).machine.writeAll();
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    try (Backup backup = node(node).log.backup()) {
      backup.writeTo(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return file.toByteArray();
  }

  SimulatedStorage restoredDisk(byte[] backup) {
    SimulatedStorage disk = emptyDisk();
    try {
      Backup.restore(
          new ByteArrayInputStream(backup), disk.mount(scheduler.newProcess("restore")), _ -> {});
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return disk;
  }

  String state(int node) {
    return node(node).log.status().state();
  }

  Optional<Node> leader() {
    return nodes.stream()
        .filter(node -> node.isRunning() && node.log.status().leading())
        .max((a, b) -> Long.compare(a.log.status().term(), b.log.status().term()));
  }

  int awaitLeader() {
    await("a leader", () -> leader().isPresent());
    return leader().orElseThrow().number;
  }

  /** Commits entries one after another. */
  void commit(int count, int paddingBytes) {
    for (int i = 0; i < count; i++) {
      int size = history.size();
      await("a proposal", () -> leader().map(l -> l.machine.propose(paddingBytes)).orElse(false));
      await("a commit", () -> history.size() > size);
    }
  }

  /** Commits small entries, and lets every running node store them. */
  void commitEverywhere(int count) {
    commit(count, 100);
    converge();
    runFor(500);
  }

  /** Waits until every running node serves, and has applied everything. */
  void converge() {
    await(
        "convergence",
        () ->
            leader().isPresent()
                && nodes.stream()
                    .filter(Node::isRunning)
                    .allMatch(
                        node ->
                            node.log.status().serving()
                                && node.machine.applied() >= history.lastIndex()));
  }

  void await(String what, BooleanSupplier condition) {
    boolean reached = scheduler.runUntil(condition, Duration.ofSeconds(60));
    verify(reached, "waited in vain for %s: %s", what, this);
  }

  void runFor(long millis) {
    scheduler.runFor(Duration.ofMillis(millis));
  }

  @Override
  public String toString() {
    return nodes.stream()
        .map(node -> "\n" + node.log.status() + " " + node.log.figures())
        .collect(Collectors.joining());
  }
}
