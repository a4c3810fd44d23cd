package org.lattice.replication;

import static java.util.Objects.requireNonNull;

import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.lattice.platform.simulated.SimulatedProcess;
import org.lattice.platform.simulated.SimulatedStorage;

/** The layer above, which runs a guest and gives it a seat. */
final class Mover {
  private final SimulatedDomain domain;
  private @Nullable SimulatedProcess process;
  private @Nullable Guest guest;
  private int machines;
  SimulatedStorage disk;

  Mover(SimulatedDomain domain) {
    this.domain = domain;
    disk = domain.emptyDisk();
  }

  boolean hasGuest() {
    return guest != null;
  }

  /** In place of any earlier process. */
  void start(SimulatedStorage folder) {
    kill();
    disk = folder;
    domain.expectGuest(true);
    process = domain.scheduler.newProcess("guest");
    guest =
        new Guest(
            domain.settings.apply(ReplicaSettings.small(0, 3)),
            process,
            domain.routes.attach(Guest.ADDRESS, process),
            disk.mount(process));
    guest.start();
  }

  Guest.Progress progress() {
    return requireNonNull(guest).progress();
  }

  /** With all that is committed now. */
  void awaitReady() {
    domain.runFor(1000);
    domain.await("the guest", () -> progress().ready());
  }

  void stop() {
    AtomicBoolean closed = new AtomicBoolean();
    requireNonNull(guest).stop(() -> closed.set(true));
    domain.await("the guest's stop", closed::get);
  }

  void kill() {
    if (process != null) {
      process.kill();
    }
    guest = null;
  }

  void abandon() {
    kill();
    domain.expectGuest(false);
  }

  /** Starts the guest's folder as the seat, and tells neither its old holder nor its siblings. */
  void seatBeside(int seat) {
    kill();
    domain.routes.setHolder(seat, ++machines);
    domain.bootBeside(seat, disk);
  }

  void seat(int seat) {
    domain.kill(seat);
    seatBeside(seat);
    domain.routes.agreeOn(seat);
  }
}
