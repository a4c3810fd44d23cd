package org.lattice.replication;

import java.util.random.RandomGenerator;
import org.lattice.platform.simulated.SimulatedStorage;
import org.lattice.replication.SimulatedDomain.Node;

/** Moves of seats and of the leadership, and faults of the guest, between a run's own faults. */
final class RandomMoves {
  private enum Step {
    CRASH,
    POWER_LOSS,
    COPY_DISK,
    OLD_DISK,
    DAMAGE,
    FULL_DISK,
    CUT,
    ABANDON,
    HAND_OVER,
    SEAT_NOW,
    SEAT_WHEN_READY,
    GET_READY
  }

  private final FaultRun run;
  private final SimulatedDomain domain;
  private final RandomGenerator random;
  private final Mover mover;

  /** A guest's or a holder's folder, as it once was. */
  private SimulatedStorage stale;

  RandomMoves(FaultRun run, SimulatedDomain domain) {
    this.run = run;
    this.domain = domain;
    random = domain.scheduler.random();
    mover = new Mover(domain);
    stale = domain.emptyDisk();
  }

  void step() {
    if (!mover.hasGuest()) {
      mover.start(random.nextBoolean() ? domain.emptyDisk() : stale.copy().withMemoryOf(stale));
      return;
    }
    SimulatedStorage disk = mover.disk;
    disk.setFull(false);
    int seat = random.nextInt(3);
    switch (Step.values()[random.nextInt(Step.values().length)]) {
      case CRASH -> mover.start(disk);
      case POWER_LOSS -> {
        mover.kill();
        disk.losePower();
        mover.start(disk);
      }
      case COPY_DISK -> stale = disk.copy();
      case OLD_DISK -> mover.start(stale.copy());
      case DAMAGE -> {
        disk.disk().damage(random);
        disk.store().damage(random);
        mover.start(disk);
      }
      case FULL_DISK -> disk.setFull(true);
      case CUT -> domain.network.cut(seat, Guest.ADDRESS);
      case ABANDON -> mover.abandon();
      case HAND_OVER -> domain.leader().ifPresent(leader -> leader.log().handOver(seat));
      case SEAT_NOW -> seat(seat);
      case SEAT_WHEN_READY -> {
        getReady();
        seat(seat);
      }
      case GET_READY -> getReady();
    }
  }

  private void getReady() {
    run.healAll();
    mover.awaitReady();
  }

  /** The old holder may run on meanwhile, and each sibling's map may go back and forth. */
  private void seat(int seat) {
    if (!run.mayBeBad(seat)) {
      return;
    }
    Node old = domain.node(seat);
    SimulatedStorage oldDisk = domain.disks.get(seat);
    Tap oldTap = domain.taps.get(seat);
    int oldMachine = domain.routes.holder(seat);
    stale = domain.snapshot(seat);
    if (random.nextBoolean()) {
      mover.stop();
    }
    if (random.nextBoolean()) {
      domain.kill(seat);
    }
    mover.seatBeside(seat);
    int newMachine = domain.routes.holder(seat);
    for (int steps = random.nextInt(8); steps > 0; steps--) {
      for (int sibling = 0; sibling < 3; sibling++) {
        domain.routes.setView(sibling, seat, random.nextInt(3) == 0 ? oldMachine : newMachine);
      }
      run.awaitMoment();
      if (old.isRunning()) {
        old.machine().propose(100);
        old.machine().barrier();
      }
      run.injectAny();
    }
    boolean abandoned = random.nextInt(4) == 0;
    if (abandoned) {
      domain.kill(seat);
      domain.routes.setHolder(seat, oldMachine);
      domain.nodes.set(seat, old);
      domain.disks.set(seat, oldDisk);
      domain.taps.set(seat, oldTap);
    } else {
      old.process().kill();
    }
    domain.routes.agreeOn(seat);
    if (abandoned) {
      run.expectRecovery();
    }
  }
}
