package org.lattice.domain.call;

import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.lattice.document.NoRoomException;
import org.lattice.domain.schedule.BackgroundWork;
import org.lattice.domain.schedule.ScopedLoop;
import org.lattice.platform.Loop;
import org.lattice.replication.ReplicatedLog;

/** The calls that a node has yet to answer. They all fail if its store is replaced. */
public final class PendingCalls {
  private static final long BARRIER_NANOS = 10 * SECOND;

  private final ScopedLoop scope;
  private final ReplicatedLog log;
  private final BackgroundWork background;
  private final Map<Object, CompletableFuture<?>> calls = new LinkedHashMap<>();
  private boolean closed;

  public PendingCalls(ScopedLoop scope, ReplicatedLog log, BackgroundWork background) {
    this.scope = scope;
    this.log = log;
    this.background = background;
  }

  /** Reads state that includes the domain's latest commit. */
  public <T> CompletableFuture<T> read(Supplier<T> reader) {
    CompletableFuture<T> result = start();
    Loop.Timer timeout = failWithoutLeader(result);
    log.barrier(
        loopOf(result)
            .guard(
                () -> {
                  timeout.cancel();
                  unlessMoved(result, () -> result.complete(reader.get()));
                }));
    return result;
  }

  /** As {@link #read}, for a call that has passed a barrier already. */
  public <T> CompletableFuture<T> readNow(Supplier<T> reader) {
    CompletableFuture<T> result = start();
    loopOf(result).guard(() -> unlessMoved(result, () -> result.complete(reader.get()))).run();
    return result;
  }

  /** Repeats a step of about a millisecond, between live traffic, until it completes the result. */
  public <T> CompletableFuture<T> inSteps(Consumer<CompletableFuture<T>> step) {
    return inSteps(_ -> true, step);
  }

  /** Before each step, {@code ready} may answer false, and later run the task that it was given. */
  public <T> CompletableFuture<T> inSteps(
      Predicate<Runnable> ready, Consumer<CompletableFuture<T>> step) {
    CompletableFuture<T> result = start();
    addSteps(ready, step, result);
    return result;
  }

  private <T> void addSteps(
      Predicate<Runnable> ready, Consumer<CompletableFuture<T>> step, CompletableFuture<T> result) {
    background.add(
        loopOf(result)
            .guardStep(
                () -> {
                  boolean[] stepped = {false};
                  unlessMoved(
                      result,
                      () -> {
                        stepped[0] = ready.test(() -> addSteps(ready, step, result));
                        if (stepped[0]) {
                          step.accept(result);
                        }
                      });
                  return stepped[0] && !result.isDone();
                }));
  }

  /** As {@link #inSteps}, starting from the domain's latest commit. */
  public <T> CompletableFuture<T> readInSteps(Consumer<CompletableFuture<T>> step) {
    return read(() -> true).thenCompose(_ -> inSteps(step));
  }

  /** A result that fails if the store is replaced first. */
  public <T> CompletableFuture<T> start() {
    CompletableFuture<T> result = new CompletableFuture<>();
    Object key = new Object();
    calls.put(key, result);
    var _ = result.whenComplete((_, _) -> calls.remove(key));
    if (closed) {
      fail(result);
    }
    return result;
  }

  /** Another's result, unless the store is replaced first. */
  public <T> CompletableFuture<T> follow(CompletableFuture<T> other) {
    CompletableFuture<T> result = start();
    var _ =
        other.whenComplete(
            (value, failure) -> {
              if (failure == null) {
                result.complete(value);
              } else {
                result.completeExceptionally(failure);
              }
            });
    return result;
  }

  /** For a call's later steps. One that throws fails the call, and nothing else. */
  public ScopedLoop loopOf(CompletableFuture<?> call) {
    return scope.attempting(
        () -> call.completeExceptionally(new IllegalStateException("a step of the call threw")));
  }

  /** Fails the call unless the timer is cancelled in time. */
  public Loop.Timer failWithoutLeader(CompletableFuture<?> call) {
    return scope.schedule(
        BARRIER_NANOS,
        () -> call.completeExceptionally(new UnavailableException("the domain has no leader")));
  }

  public void close() {
    closed = true;
    List.copyOf(calls.values()).forEach(PendingCalls::fail);
  }

  /** A call may find its conversation gone after a split, or no room for it. Neither is a fault. */
  private static void unlessMoved(CompletableFuture<?> call, Runnable step) {
    try {
      step.run();
    } catch (UnavailableException e) {
      call.completeExceptionally(e);
    } catch (NoRoomException e) {
      call.completeExceptionally(new UnavailableException(String.valueOf(e.getMessage())));
    }
  }

  private static void fail(CompletableFuture<?> call) {
    call.completeExceptionally(new UnavailableException("the server was interrupted; try again"));
  }
}
