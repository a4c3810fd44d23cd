package org.lattice.replication;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.lattice.platform.Agenda;
import org.lattice.platform.Loop;
import org.lattice.platform.Siblings;
import org.lattice.platform.StorageException;
import org.lattice.platform.local.DataFolder;
import org.lattice.platform.meter.Meters;

/** A node on real threads, files and RocksDB, which reaches its siblings through a map. */
final class LocalNode implements Loop, Siblings, AutoCloseable {
  private final Agenda agenda = new Agenda(this);
  private final Meters meters = new Meters(System::nanoTime);
  final Replica log;
  final CheckedMachine machine;

  private final int number;
  private final Map<Integer, LocalNode> nodes;
  private final ScheduledThreadPoolExecutor thread =
      new ScheduledThreadPoolExecutor(1, new ThreadPoolExecutor.DiscardPolicy());
  private final RandomGenerator random = new Random();
  private final CompletableFuture<Boolean> crash = new CompletableFuture<>();
  private final DataFolder folder;
  private @Nullable Receiver receiver;

  LocalNode(int number, Path path, Map<Integer, LocalNode> nodes, History history)
      throws IOException {
    this.number = number;
    this.nodes = nodes;
    thread.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    folder = DataFolder.open(path, this::execute);
    log = new Replica(ReplicaSettings.small(number, 3), this, this, folder.storage());
    machine = new CheckedMachine(number, history, log, folder.storage().store(), this);
    execute(() -> log.start(machine));
  }

  /** Runs on the loop, and throws whatever has crashed the node. */
  <T> T call(Callable<T> task) throws InterruptedException, ExecutionException {
    crash.getNow(false);
    return thread.submit(task).get();
  }

  @Override
  public long nanos() {
    return System.nanoTime();
  }

  @Override
  public long wallMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    Future<?> timer = thread.schedule(() -> run(task), delayNanos, TimeUnit.NANOSECONDS);
    return () -> timer.cancel(false);
  }

  private void run(Runnable task) {
    try {
      task.run();
    } catch (StorageException _) {
      // The store has told the log.
    } catch (RuntimeException | Error e) {
      crash.completeExceptionally(e);
    }
  }

  @Override
  public Agenda agenda() {
    return agenda;
  }

  @Override
  public Meters meters() {
    return meters;
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public void send(int node, byte[] message) {
    LocalNode target = nodes.get(node);
    if (target != null) {
      target.execute(
          () -> {
            if (target.receiver != null) {
              target.receiver.receive(number, message);
            }
          });
    }
  }

  @Override
  public void listen(Receiver receiver) {
    this.receiver = receiver;
  }

  @Override
  public void close() throws IOException {
    thread.close();
    folder.close();
  }
}
