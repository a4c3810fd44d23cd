package org.lattice.simulation;

import static java.util.Objects.requireNonNull;

import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.lucene.store.AlreadyClosedException;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.NoLockFactory;
import org.lattice.domain.Domain;
import org.lattice.domain.Shards;
import org.lattice.domain.gateway.ClientInput;
import org.lattice.domain.gateway.ClientLink;
import org.lattice.domain.gateway.Gateway;
import org.lattice.domain.proto.ShardProto.Member;
import org.lattice.domain.setup.IndexMeans;
import org.lattice.domain.setup.Machine;
import org.lattice.domain.setup.Pushes;
import org.lattice.domain.setup.Settings;
import org.lattice.domain.setup.Way;
import org.lattice.domain.shard.ShardKey;
import org.lattice.domain.shard.SplitLimits;
import org.lattice.platform.Loop;
import org.lattice.platform.Mesh;
import org.lattice.platform.Storage;
import org.lattice.platform.StorageException;
import org.lattice.platform.Worker;
import org.lattice.platform.simulated.SimulatedProcess;
import org.lattice.platform.simulated.SimulatedStorage;
import org.lattice.replication.Replica;
import org.lattice.trust.Keyring;

/** One node of a simulated domain, through all its lives. */
public final class SimulatedNode {
  private static final long SPARE_CORE_NANOS = 100_000;

  /** Indexing their large pastes would take two thirds of the time of random runs. */
  private static final long MOST_INDEXED_WEIGHT = 32 << 10;

  private final Federation federation;
  private Pushes pushes = (push, _) -> CompletableFuture.completedFuture(push);
  private final SimulatedDomain owner;
  private final Settings settings;
  private final Map<Integer, Directory> indexes = new HashMap<>();
  private SimulatedStorage storage;
  private Keyring keyring;
  private Life life;
  private long clockErrorMillis;
  private int connections;
  private String zone = "";
  private int cores = 1;
  private long freeBytes = 1L << 40;
  private List<String> oldData = List.of();
  private SplitLimits splitLimits = SplitLimits.NEVER;

  private record Life(SimulatedProcess process, Shards shards) {}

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

  public Shards shards() {
    return life.shards();
  }

  /** The root's. */
  public Replica replica() {
    return shards().root().log();
  }

  /** The root. */
  public Domain domain() {
    return shards().root().domain();
  }

  /** The copy here that holds a conversation by this node's map, or the root until that runs. */
  public Domain domainOf(String conversation) {
    long key = ShardKey.of(conversation, settings.domain());
    Shards.Copy copy = shards().copy(shards().map().holding(key).number());
    return copy == null ? domain() : copy.domain();
  }

  /** As a client's socket does. The node's gateways take turns. */
  public ClientInput connect(ClientLink link) {
    List<Gateway> gateways = shards().gateways();
    return gateways.get(connections++ % gateways.size()).connect(link);
  }

  public SimulatedStorage storage() {
    return storage;
  }

  /** A shard's search index. It stays when the disk is replaced, so it meets every other store. */
  public Directory index(int shard) {
    return indexes.computeIfAbsent(shard, _ -> new ByteBuffersDirectory(NoLockFactory.INSTANCE));
  }

  public boolean isServing() {
    return process().isAlive() && !process().isPaused() && domain().logStatus().serving();
  }

  /** Of those that its map gives it. */
  public boolean servesEveryShard() {
    return process().isAlive()
        && !process().isPaused()
        && shards().map().shards().stream()
            .filter(shard -> shard.nodes().contains(number()))
            .map(shard -> shards().copy(shard.number()))
            .allMatch(copy -> copy != null && copy.domain().logStatus().serving());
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

  public void setZone(String other) {
    zone = other;
  }

  public void claimFreeBytes(long bytes) {
    freeBytes = bytes;
  }

  /** The folders that it says it has set aside. */
  public void setOldData(String... folders) {
    oldData = List.of(folders);
  }

  /** Takes effect at the next start. */
  public void setSplitLimits(SplitLimits limits) {
    splitLimits = limits;
  }

  /** Its shards still share its one loop. */
  public void claimCores(int count) {
    cores = count;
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

  private Life boot() {
    SimulatedProcess process = federation.scheduler().newProcess(toString());
    process.jumpWallClock(clockErrorMillis);
    storage.prune();
    // Its shards share memory and rates through these, which no life may inherit.
    Settings own =
        federation
            .options()
            .settings()
            .apply(Settings.of(settings.domain(), number(), settings.nodeUrls()));
    Shards shards =
        new Shards(own, federation.options().replica(), keyring, new Hardware(process, storage));
    process.execute(shards::start);
    return new Life(process, shards);
  }

  private static Worker spareCore(SimulatedProcess process) {
    return (job, done, _) -> {
      job.run();
      process.schedule(SPARE_CORE_NANOS, done);
    };
  }

  /** The loop goes on both before a job runs and before its result is back. */
  private static Worker indexThread(SimulatedProcess process) {
    return (job, done, failed) ->
        process.schedule(
            SPARE_CORE_NANOS,
            () -> {
              try {
                job.run();
                process.schedule(SPARE_CORE_NANOS, done);
              } catch (StorageException | UncheckedIOException | AlreadyClosedException e) {
                process.schedule(SPARE_CORE_NANOS, () -> failed.accept(e));
              }
            });
  }

  /** Until then, pushes go nowhere. */
  public void pushThrough(Pushes service) {
    pushes = service;
  }

  /** All shards share the process's one loop. */
  private final class Hardware implements Machine {
    private final SimulatedProcess process;
    private final SimulatedStorage disk;

    Hardware(SimulatedProcess process, SimulatedStorage disk) {
      this.process = process;
      this.disk = disk;
    }

    @Override
    public Member self() {
      return owner.member(number()).toBuilder().setZone(zone).setCores(cores).build();
    }

    @Override
    public long busyNanos() {
      return process.busyNanos() / cores;
    }

    @Override
    public List<String> oldData() {
      return oldData;
    }

    @Override
    public long freeBytes() {
      return freeBytes;
    }

    @Override
    public SplitLimits splitLimits() {
      return splitLimits;
    }

    @Override
    public List<Member> configured() {
      return IntStream.concat(IntStream.range(0, SimulatedDomain.NODES), IntStream.of(number()))
          .distinct()
          .mapToObj(owner::member)
          .toList();
    }

    @Override
    public Pushes pushes() {
      return (push, check) -> pushes.send(push, check);
    }

    @Override
    public Set<Integer> storedShards() {
      return disk.shards();
    }

    @Override
    public Equipment equip(int shard) {
      Storage mounted = disk.shard(shard).mount(process);
      Worker indexing = indexThread(process);
      return new Equipment(
          process,
          mounted,
          mounted.background(),
          mesh(shard, process),
          federation.attach(settings.domain(), process),
          // So that a domain has nodes of both kinds.
          number() == 1 ? List.of(spareCore(process), spareCore(process)) : List.of(),
          new IndexMeans(
              () -> index(shard),
              indexing,
              indexing,
              indexing,
              Math.min(MOST_INDEXED_WEIGHT, settings.cacheBytes() / 8)));
    }

    @Override
    public boolean fork(int parent, int child, Consumer<Storage> prepare) {
      return disk.fork(parent, child, process, prepare);
    }

    /** One node has two socket threads, as it were, and the others call their shards directly. */
    @Override
    public List<Loop> socketLoops() {
      return number() == 1 ? List.of(process, process) : List.of();
    }

    @Override
    public Mesh mesh(int part, Loop loop) {
      return channel -> owner.network().attach(Mesh.address(number(), part), channel, process);
    }

    @Override
    public Way inward(Loop socketLoop, Loop shardLoop) {
      return new DelayedWay(process);
    }

    @Override
    public Way outward(Loop shardLoop, Loop socketLoop) {
      return new DelayedWay(process);
    }

    @Override
    public void opened(int shard) {
      Domain domain = requireNonNull(shards().copy(shard)).domain();
      federation.observer().opened(SimulatedNode.this, requireNonNull(domain.services()).ledger());
    }
  }
}
