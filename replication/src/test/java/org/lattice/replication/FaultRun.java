package org.lattice.replication;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.lattice.platform.simulated.SimulatedStorage;
import org.lattice.replication.SimulatedDomain.Node;

/**
 * One seed: proposals and barriers under random faults, and then healing. {@link History} and
 * {@link CheckedMachine} judge every step. At most one disk is bad at a time, and it counts as bad
 * until its node serves again.
 */
final class FaultRun {
  private static final int FAULTS = 60;
  private static final int NOBODY = -1;

  private enum Fault {
    KILL,
    POWER_LOSS,
    POWER_LOSS_EVERYWHERE,
    BOUNCE,
    PAUSE,
    ONE_WAY_CUT,
    ISOLATION,
    BAD_NETWORK,
    FULL_DISK,
    SLOW_DISK,
    STEP_DOWN,
    COPY_DISK,
    OLD_DISK,
    EMPTY_DISK,
    DAMAGED_LOG,
    DAMAGED_STORE
  }

  record Outcome(long entries, long barriers, long badDisks, long events) {
    Outcome plus(Outcome other) {
      return new Outcome(
          entries + other.entries,
          barriers + other.barriers,
          badDisks + other.badDisks,
          events + other.events);
    }
  }

  private final SimulatedDomain domain;
  private final RandomGenerator random;
  private final int nodeCount;
  private final List<SimulatedStorage> copies = new ArrayList<>();

  /** Each seed uses some of the faults, so that those few meet often. */
  private final List<Fault> faults = new ArrayList<>();

  private int bad = NOBODY;
  private long badDisks;
  private long barriers;

  FaultRun(long seed, int nodeCount) {
    this.nodeCount = nodeCount;
    domain = new SimulatedDomain(seed, nodeCount);
    random = domain.scheduler.random();
    domain.disks.forEach(disk -> copies.add(disk.copy()));
    while (faults.size() < 6) {
      faults.add(Fault.values()[random.nextInt(Fault.values().length)]);
    }
  }

  Outcome run() {
    work();
    for (int i = 0; i < FAULTS; i++) {
      domain.scheduler.runFor(Duration.ofNanos(random.nextLong(1L << random.nextInt(20, 32))));
      if (bad != NOBODY && domain.node(bad).machine().isServing()) {
        bad = NOBODY;
      }
      int node =
          random.nextBoolean()
              ? random.nextInt(nodeCount)
              : domain.leader().map(Node::number).orElse(random.nextInt(nodeCount));
      inject(faults.get(random.nextInt(faults.size())), node);
      if (random.nextInt(3) == 0) {
        mend(random.nextInt(nodeCount));
      }
      if (random.nextInt(5) == 0) {
        healAll();
      }
    }
    healAll();
    // Delayed messages and slow jobs are still on their way.
    domain.runFor(5000);
    int size = domain.history.size();
    domain.await("progress", () -> domain.history.size() > size);
    for (Node node : domain.nodes) {
      long committed = domain.history.lastIndex();
      CheckedMachine machine = node.machine();
      domain.await("a node", () -> machine.isServing() && machine.applied() >= committed);
      int passed = machine.barriersRun;
      domain.await("a barrier", () -> machine.barriersRun > passed);
      barriers += machine.barriersRun;
    }
    return new Outcome(domain.history.size(), barriers, badDisks, domain.scheduler.eventsRun());
  }

  private void work() {
    for (Node node : domain.nodes) {
      if (node.isRunning()) {
        for (int i = random.nextInt(3); i > 0; i--) {
          node.machine().propose(random.nextInt(1 << random.nextInt(4, 13)));
        }
        if (random.nextInt(4) == 0) {
          node.machine().barrier();
        }
      }
    }
    long micros = random.nextLong(1 << random.nextInt(8, 18));
    domain.scheduler.schedule(MICROSECONDS.toNanos(micros), this::work);
  }

  private void inject(Fault fault, int node) {
    SimulatedStorage disk = domain.disks.get(node);
    switch (fault) {
      case KILL -> domain.kill(node);
      case POWER_LOSS -> domain.losePower(node);
      case POWER_LOSS_EVERYWHERE -> {
        for (int each = 0; each < nodeCount; each++) {
          domain.losePower(each);
          restart(each, domain.disks.get(each));
        }
      }
      case BOUNCE -> {
        domain.losePower(node);
        restart(node, disk);
      }
      case PAUSE -> domain.node(node).process().pause();
      case ONE_WAY_CUT -> domain.network.cut(random.nextInt(nodeCount), node);
      case ISOLATION -> domain.network.isolate(node);
      case BAD_NETWORK -> {
        domain.network.setLoss(random.nextDouble(0.3));
        domain.network.setStrays(random.nextDouble(0.3), Duration.ofMillis(random.nextInt(4000)));
        domain.network.setDelay(Duration.ZERO, Duration.ofMillis(random.nextInt(50)));
      }
      case FULL_DISK -> disk.setFull(true);
      case SLOW_DISK -> disk.setLatency(Duration.ofMillis(random.nextInt(400)));
      case STEP_DOWN -> domain.node(node).process().execute(domain.node(node).log()::stepDown);
      case COPY_DISK -> copies.set(node, disk.copy());
      case OLD_DISK, EMPTY_DISK, DAMAGED_LOG, DAMAGED_STORE -> spoil(fault, node);
    }
  }

  private void spoil(Fault fault, int node) {
    if (nodeCount == 1 || (bad != NOBODY && bad != node)) {
      return;
    }
    bad = node;
    badDisks++;
    domain.losePower(node);
    SimulatedStorage disk = domain.disks.get(node).copy();
    switch (fault) {
      case OLD_DISK -> disk = copies.get(node).copy();
      case EMPTY_DISK -> disk = domain.emptyDisk();
      case DAMAGED_LOG -> disk.disk().damage(random);
      default -> disk.store().damage(random);
    }
    restart(node, disk);
  }

  private void restart(int node, SimulatedStorage disk) {
    barriers += domain.node(node).machine().barriersRun;
    domain.restart(node, disk);
  }

  private void mend(int node) {
    SimulatedStorage disk = domain.disks.get(node);
    disk.setFull(false);
    disk.setLatency(Duration.ofMillis(1));
    domain.node(node).process().resume();
    if (!domain.node(node).process().isAlive()) {
      restart(node, disk);
    }
  }

  private void healAll() {
    domain.network.heal();
    domain.network.setLoss(0);
    domain.network.setStrays(0, Duration.ZERO);
    domain.network.setDelay(Duration.ZERO, Duration.ofMillis(1));
    for (int node = 0; node < nodeCount; node++) {
      mend(node);
    }
  }
}
