package org.lattice.platform.simulated;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.platform.Disk;
import org.lattice.platform.Storage;
import org.lattice.platform.StorageException;
import org.lattice.platform.Worker;

/**
 * A node's disk and store, which outlive its processes. A new one is an empty disk. Those of shards
 * other than the first lie within it, and share its fate.
 */
public final class SimulatedStorage {
  private final Scheduler scheduler;
  private final MemoryDisk disk;
  private final MemoryDisk beside;
  private final MemoryStore store;
  private final SortedMap<Integer, SimulatedStorage> shards = new TreeMap<>();
  private final List<SimulatedStorage> leftBehind = new ArrayList<>();
  private boolean setAside;
  private byte[] memory = new byte[Storage.MEMORY_BYTES];
  private long maxJobNanos = 600_000;
  private long syncNanos;
  private long backgroundNanos;
  private long readNanos;
  private boolean full;
  private boolean large;
  private @Nullable Worker readers;

  /** While a worker's job runs, the files that it has asked to sync. */
  private final List<Disk.File> syncing = new ArrayList<>();

  private boolean inUrgentJob;

  public SimulatedStorage(Scheduler scheduler) {
    this(scheduler, new MemoryDisk(), new MemoryDisk(), new MemoryStore());
  }

  private SimulatedStorage(
      Scheduler scheduler, MemoryDisk disk, MemoryDisk beside, MemoryStore store) {
    this.scheduler = scheduler;
    this.disk = disk;
    this.beside = beside;
    this.store = store;
  }

  /** Gives the storage to a new process. The store forgets what the last one had not flushed. */
  public Storage mount(SimulatedProcess process) {
    store.crash(scheduler.random());
    // Each job has a thread of its own, as it were.
    readers =
        (job, done, failed) -> {
          SlowWorker thread = new SlowWorker(process, false);
          thread.freeAtNanos = scheduler.nanos() + readNanos;
          thread.submit(job, done, failed);
        };
    store.setReaders(large ? readers : null);
    return new Storage(
        new CustomSyncDisk(disk, this::sync),
        beside,
        store,
        ByteBuffer.wrap(memory),
        new SlowWorker(process, true),
        new SlowWorker(process, false),
        this::setAside);
  }

  /** The shards that have storage here, apart from the first. */
  public Set<Integer> shards() {
    return Collections.unmodifiableSet(shards.keySet());
  }

  /** It is made empty if it is missing. */
  public SimulatedStorage shard(int shard) {
    if (shard != 0 && !shards.containsKey(shard)) {
      add(shard, new SimulatedStorage(scheduler));
    }
    return shards.getOrDefault(shard, this);
  }

  /** As if its folder were deleted. End the process first. */
  public void lose(int shard) {
    shards.remove(shard);
  }

  private void setAside() {
    leftBehind.add(copy());
    disk.list().forEach(disk::delete);
    store.erase();
    setAside = true;
  }

  /** What has been set aside, of any shard. */
  public List<SimulatedStorage> leftBehind() {
    return Stream.concat(
            leftBehind.stream(),
            shards.values().stream().flatMap(shard -> shard.leftBehind.stream()))
        .toList();
  }

  /** Drops the shards that were set aside, and have stayed empty. End the process first. */
  public void prune() {
    shards
        .values()
        .forEach(
            shard -> {
              leftBehind.addAll(shard.leftBehind);
              shard.leftBehind.clear();
            });
    shards.values().removeIf(shard -> shard.setAside && shard.disk.list().isEmpty());
  }

  /** Gives a shard that has no storage a copy of another's store. Returns whether it did. */
  public boolean fork(int parent, int child, SimulatedProcess process, Consumer<Storage> prepare) {
    if (shards.containsKey(child)) {
      return false;
    }
    MemoryStore rows = shard(parent).store.checkpoint();
    var made = new SimulatedStorage(scheduler, new MemoryDisk(), new MemoryDisk(), rows);
    prepare.accept(made.mount(process));
    add(child, made);
    return true;
  }

  private void add(int shard, SimulatedStorage storage) {
    storage.maxJobNanos = maxJobNanos;
    storage.syncNanos = syncNanos;
    storage.readNanos = readNanos;
    storage.large = large;
    storage.setFull(full);
    shards.put(shard, storage);
  }

  /** Loses the memory, and loses or tears unsynced writes. End the process first. */
  public void losePower() {
    memory = new byte[Storage.MEMORY_BYTES];
    disk.losePower(scheduler.random());
    beside.losePower(scheduler.random());
    shards.values().forEach(SimulatedStorage::losePower);
  }

  /** Puts this disk into the other's machine, as that is now. Returns this. */
  public SimulatedStorage withMemoryOf(SimulatedStorage other) {
    memory = other.memory.clone();
    shards.forEach(
        (number, shard) -> {
          SimulatedStorage its = other.shards.get(number);
          if (its != null) {
            shard.withMemoryOf(its);
          }
        });
    return this;
  }

  public void setFull(boolean full) {
    disk.setFull(full);
    beside.setFull(full);
    store.setFull(full);
    this.full = full;
    shards.values().forEach(shard -> shard.setFull(full));
  }

  /** From now on its stores count as larger than memory, and so are read ahead. */
  public void outgrowMemory() {
    large = true;
    store.setReaders(readers);
    shards.values().forEach(SimulatedStorage::outgrowMemory);
  }

  /** Every read ahead takes this much longer than {@link #setLatency} says. */
  public void setReadTime(Duration time) {
    readNanos = time.toNanos();
    shards.values().forEach(shard -> shard.setReadTime(time));
  }

  /** Every log write takes this much longer than {@link #setLatency} says. */
  public void setSyncTime(Duration time) {
    syncNanos = time.toNanos();
    shards.values().forEach(shard -> shard.setSyncTime(time));
  }

  /** Every background job takes this much longer than {@link #setLatency} says. */
  public void setBackgroundTime(Duration time) {
    backgroundNanos = time.toNanos();
  }

  /** The longest that a log write takes. Background jobs take up to ten times as long. */
  public void setLatency(Duration max) {
    maxJobNanos = max.toNanos();
    shards.values().forEach(shard -> shard.setLatency(max));
  }

  /** A copy without the memory, to be mounted later as an old disk. */
  public SimulatedStorage copy() {
    return copy(scheduler);
  }

  /** A copy in which one shard's folder is that of another disk. */
  public SimulatedStorage copyWith(int shard, SimulatedStorage other) {
    SimulatedStorage mixed = (shard == 0 ? other : this).copy();
    mixed.shards.clear();
    shards.forEach(
        (number, own) ->
            mixed.shards.put(number, (number == shard ? other.shard(shard) : own).copy()));
    return mixed;
  }

  /** A copy for another simulation. */
  public SimulatedStorage copy(Scheduler other) {
    var copy =
        new SimulatedStorage(other, disk.copy(), beside.copy(), store.copy(scheduler.random()));
    shards.forEach((number, shard) -> copy.shards.put(number, shard.copy(other)));
    return copy;
  }

  public MemoryDisk disk() {
    return disk;
  }

  public MemoryDisk beside() {
    return beside;
  }

  public MemoryStore store() {
    return store;
  }

  private void sync(Disk.File file) {
    if (inUrgentJob) {
      syncing.add(file);
    } else {
      file.sync();
    }
  }

  /**
   * A job runs at one instant, but an urgent job's syncs take effect only at a later one. A power
   * loss in between tears its writes.
   */
  private final class SlowWorker implements Worker {
    private final SimulatedProcess process;
    private final boolean urgent;
    private long freeAtNanos;

    SlowWorker(SimulatedProcess process, boolean urgent) {
      this.process = process;
      this.urgent = urgent;
    }

    @Override
    public void submit(Runnable job, Runnable done, Consumer<RuntimeException> failed) {
      long now = scheduler.nanos();
      long nanos = scheduler.random().nextLong(maxJobNanos * (urgent ? 1 : 10) + 1);
      nanos += urgent ? syncNanos : backgroundNanos;
      long startNanos = Math.max(now, freeAtNanos) + nanos / 4;
      freeAtNanos = Math.max(now, freeAtNanos) + nanos + 1;
      Run run = new Run(job, done, failed);
      process.schedule(startNanos - now, () -> run.start(urgent));
      process.schedule(freeAtNanos - 1 - now, run::finish);
    }
  }

  private final class Run {
    private final Runnable job;
    private final Consumer<RuntimeException> failed;
    private Runnable outcome;
    private List<Disk.File> toSync = List.of();

    Run(Runnable job, Runnable done, Consumer<RuntimeException> failed) {
      this.job = job;
      this.outcome = done;
      this.failed = failed;
    }

    void start(boolean urgent) {
      inUrgentJob = urgent;
      try {
        job.run();
      } catch (RuntimeException e) {
        outcome = () -> failed.accept(e);
      } finally {
        inUrgentJob = false;
        toSync = List.copyOf(syncing);
        syncing.clear();
      }
    }

    void finish() {
      try {
        toSync.forEach(Disk.File::sync);
      } catch (StorageException e) {
        outcome = () -> failed.accept(e);
      }
      outcome.run();
    }
  }
}
