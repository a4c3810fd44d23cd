package org.lattice.simulation;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.lattice.domain.Domain;
import org.lattice.domain.setup.Environment;
import org.lattice.domain.setup.Settings;
import org.lattice.platform.Storage;
import org.lattice.platform.Worker;
import org.lattice.platform.simulated.SimulatedProcess;
import org.lattice.platform.simulated.SimulatedStorage;
import org.lattice.replication.Replica;
import org.lattice.trust.Keyring;

/** One node of a simulated domain, through all its lives. */
public final class SimulatedNode {
  private static final long SPARE_CORE_NANOS = 100_000;
  private static final int LOG_CHANNEL = 0;
  private static final int DOMAIN_CHANNEL = 1;

  private final Federation federation;
  private final SimulatedDomain owner;
  private final Settings settings;
  private SimulatedStorage storage;
  private Keyring keyring;
  private Life life;
  private long clockErrorMillis;

  private record Life(SimulatedProcess process, Replica replica, Domain domain) {}

  SimulatedNode(Federation federation, SimulatedDomain owner, Settings settings) {
    this.federation = federation;
    this.owner = owner;
    this.settings = settings;
    this.storage = new SimulatedStorage(federation.scheduler());
    this.keyring = federation.trust().keyring(settings.domain());
    this.life = boot();
  }

  public int number() {
    return settings.node();
  }

  public SimulatedProcess process() {
    return life.process();
  }

  public Replica replica() {
    return life.replica();
  }

  public Domain domain() {
    return life.domain();
  }

  public SimulatedStorage storage() {
    return storage;
  }

  public boolean isServing() {
    return process().isAlive() && !process().isPaused() && domain().logStatus().serving();
  }

  public boolean isLeading() {
    return isServing() && replica().status().leading();
  }

  /** Moves the machine's clock, which outlasts a restart. */
  public void moveClock(long byMillis) {
    clockErrorMillis += byMillis;
    process().jumpWallClock(byMillis);
  }

  /** Takes effect at the next start. */
  public void setKeyring(Keyring other) {
    keyring = other;
  }

  public void kill() {
    process().kill();
  }

  /** Unsynced writes are lost or torn, and nobody is told. */
  public void losePower() {
    process().vanish();
    storage.losePower();
  }

  public void restart() {
    restart(storage);
  }

  /** Starts on another disk: a new one is empty, an earlier copy is old. */
  public void restart(SimulatedStorage disk) {
    if (process().isAlive()) {
      kill();
    }
    storage = disk;
    life = boot();
  }

  @Override
  public String toString() {
    return settings.domain() + "/" + settings.node();
  }

  private void opened() {
    federation.observer().opened(this, requireNonNull(domain().services()).ledger());
  }

  private Life boot() {
    int node = settings.node();
    SimulatedProcess process = federation.scheduler().newProcess(toString());
    process.jumpWallClock(clockErrorMillis);
    Storage mounted = storage.mount(process);
    Replica replica =
        new Replica(
            federation.options().replica().apply(node),
            process,
            owner.network().attach(node, LOG_CHANNEL, process),
            mounted);
    Domain domain =
        new Domain(
            settings,
            new Environment(
                process,
                mounted.background(),
                mounted.store(),
                new WatchedLog(replica, this::opened),
                owner.network().attach(node, DOMAIN_CHANNEL, process),
                federation.relay().attach(settings.domain(), process),
                keyring,
                // So that a domain has nodes of both kinds.
                node == 1 ? List.of(spareCore(process), spareCore(process)) : List.of()));
    process.execute(domain::start);
    return new Life(process, replica, domain);
  }

  private static Worker spareCore(SimulatedProcess process) {
    return (job, done, _) -> {
      job.run();
      process.schedule(SPARE_CORE_NANOS, done);
    };
  }
}
