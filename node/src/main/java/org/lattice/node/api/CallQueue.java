package org.lattice.node.api;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Iterables;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.budget.Budget;
import org.lattice.domain.budget.Commons;
import org.lattice.domain.budget.Loads;
import org.lattice.domain.budget.Pool;
import org.lattice.domain.budget.Tally;
import org.lattice.node.http.HttpException;
import org.lattice.node.http.Response;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;

/**
 * Starts each account's calls as its share of memory allows. The rest wait behind that account's
 * own, so that they hold up nobody else's, and get 503 if they wait too long or are too many.
 *
 * <p>A read takes the memory for its answer only when it has nothing more to wait for. What must
 * keep memory while it waits or walks has a part of the whole, and hurries when that is crowded.
 */
final class CallQueue {
  private static final long LONGEST_WAIT_NANOS = SECONDS.toNanos(10);
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(20);
  private static final long WAKE_NANOS = MILLISECONDS.toNanos(1);

  /** A crowd's lines are all tried so much more rarely for each, or that would fill the loop. */
  private static final long RETRY_NANOS_PER_LINE = MICROSECONDS.toNanos(50);

  /** The room that one call has left is gone by the time that so many are refused. */
  private static final int MOST_REFUSED_AT_A_WAKE = 16;

  private static final int REQUEST_BYTES = 8 << 10;
  private static final int MOST_READS = 16;
  private static final String LOADING = "you are reading or writing large conversations too fast";
  private static final String CROWDED = "too many reads wait for this node";
  private static final String READING = "you have " + MOST_READS + " reads under way";

  /**
   * What a call takes.
   *
   * @param bytes the memory for answering it
   * @param loadBytes the weight of the document that it would bring into memory
   * @param lasting whether it may keep the memory for seconds, which {@link Budget#longCalls}
   *     bounds
   */
  record Cost(long bytes, long loadBytes, boolean lasting) {
    Cost(long bytes, long loadBytes) {
      this(bytes, loadBytes, false);
    }
  }

  /** Begins a call, which either has waited or is still in the turn in which it came. */
  interface Start {
    CompletableFuture<Response> start(boolean waited);
  }

  /** The attempt says why the call cannot go on, or lets it and returns null. */
  private record Waiting(
      Supplier<@Nullable String> attempt, long sinceNanos, CompletableFuture<Void> done) {}

  private final Loop loop;
  private final Pool running;
  private final Pool lasting;
  private final Pool waiting;
  private final Loads loads;
  private final Tally reading;
  private final ReadTurns turns;
  private final Lines toBegin = new Lines();

  /** Apart from the others, which may be waiting for these to end. */
  private final Lines toAnswer = new Lines();

  private final Alarm retry;
  private final Alarm wake;

  CallQueue(Loop loop, Budget budget, Commons commons) {
    this.loop = loop;
    this.running = new Pool(loop, commons, budget.calls(), "calls");
    this.lasting = new Pool(loop, commons, budget.longCalls(), "long calls");
    this.waiting = new Pool(loop, commons, budget.waitingCalls(), "waiting calls");
    this.loads = new Loads(loop, commons, "calls");
    this.reading = new Tally(loop, commons, "reads", MOST_READS);
    this.turns = new ReadTurns(loop);
    this.retry = new Alarm(loop, this::advance);
    this.wake = new Alarm(loop, this::advanceOldest);
  }

  /** Whether long calls should end as soon as they have a true answer. */
  boolean isCrowded() {
    return lasting.isHalfFull();
  }

  private void advance() {
    toAnswer.advance();
    toBegin.advance();
    if (!toAnswer.isEmpty() || !toBegin.isEmpty()) {
      retry.after(RETRY_NANOS + crowdNanos());
    }
  }

  private long crowdNanos() {
    return RETRY_NANOS_PER_LINE * (toAnswer.lines.size() + toBegin.lines.size());
  }

  private void advanceOldest() {
    toAnswer.advanceOldest();
    toBegin.advanceOldest();
  }

  /** One call's place in the queue, and the memory that it has. */
  final class Ticket {
    private final String account;
    private final boolean reads;
    private final Pool.Claim memory;
    private final Pool.Claim lastingMemory;
    private long claimedBytes;
    private boolean finished;

    Ticket(String account, boolean reads) {
      this.account = account;
      this.reads = reads;
      // A call that has begun cannot be taken back.
      this.memory = running.claim(account, _ -> {});
      this.lastingMemory = lasting.claim(account, _ -> {});
    }

    CompletableFuture<Response> run(int bodyBytes, Supplier<Cost> cost, Start call) {
      String refusal = waiting.refusal(account, REQUEST_BYTES + bodyBytes);
      if (refusal != null) {
        throw HttpException.unavailable(refusal);
      }
      Waiting entry = new Waiting(() -> begin(cost), loop.nanos(), new CompletableFuture<>());
      CompletableFuture<Void> turn = entry.done();
      Runnable leave = queue(entry);
      Pool.Claim request =
          waiting.claim(
              account, reason -> turn.completeExceptionally(HttpException.unavailable(reason)));
      request.set(REQUEST_BYTES + bodyBytes);
      boolean waited = !turn.isDone();
      return turn.thenCompose(
              _ -> {
                if (!reads) {
                  request.set(0); // Its cost covers that.
                }
                return CompletableFuture.completedFuture(waited)
                    .thenCompose(call::start)
                    .whenComplete((_, _) -> finish());
              })
          .whenComplete(
              (_, _) -> {
                request.set(0);
                leave.run();
              });
    }

    /** Returns what to run when the call has ended. */
    private Runnable queue(Waiting entry) {
      if (!reads) {
        toBegin.join(account, entry);
        return () -> {};
      }
      Runnable start =
          () -> {
            if (loop.nanos() - entry.sinceNanos() < LONGEST_WAIT_NANOS) {
              toBegin.join(account, entry);
            } else {
              entry.done().completeExceptionally(HttpException.unavailable(CROWDED));
            }
          };
      return turns.take(account, start)::leave;
    }

    /** For a call that began without memory. It is complete already if there was room. */
    CompletableFuture<Void> take(Supplier<Cost> cost) {
      Supplier<@Nullable String> attempt =
          () -> finished ? "the call has ended" : claim(cost.get());
      Waiting entry = new Waiting(attempt, loop.nanos(), new CompletableFuture<>());
      toAnswer.join(account, entry);
      return entry.done();
    }

    /** For a call that turns out to need far more than it took. It gets that now, or 503. */
    void raiseTo(long bytes) {
      if (!finished && bytes > 2 * claimedBytes) {
        memory.set(0);
        String refusal = claim(new Cost(bytes, 0));
        if (refusal != null) {
          throw HttpException.unavailable(refusal);
        }
      }
    }

    private @Nullable String begin(Supplier<Cost> cost) {
      Cost due = cost.get();
      if (reads && !reading.take(account)) {
        return READING;
      }
      String refusal = claim(due);
      if (refusal != null && reads) {
        reading.release(account);
      }
      return refusal;
    }

    private @Nullable String claim(Cost cost) {
      String refusal = cost.bytes() == 0 ? null : running.refusal(account, cost.bytes());
      if (refusal == null && cost.lasting()) {
        refusal = lasting.refusal(account, cost.bytes());
      }
      if (refusal == null && !loads.take(account, cost.loadBytes())) {
        refusal = LOADING;
      }
      if (refusal == null) {
        claimedBytes = cost.bytes();
        memory.set(claimedBytes);
        lastingMemory.set(cost.lasting() ? cost.bytes() : 0);
      }
      return refusal;
    }

    private void finish() {
      finished = true;
      memory.set(0);
      lastingMemory.set(0);
      if (reads) {
        reading.release(account);
      }
      if (toAnswer.has(account) || toBegin.has(account)) {
        loop.execute(
            () -> {
              toAnswer.advance(account);
              toBegin.advance(account);
            });
      } else if (!toAnswer.isEmpty() || !toBegin.isEmpty()) {
        wake.within(WAKE_NANOS); // Before this account's next call can take the room again.
      }
    }
  }

  /** A line for each account. */
  private final class Lines {
    private final Map<String, ArrayDeque<Waiting>> lines = new LinkedHashMap<>();

    void join(String account, Waiting entry) {
      lines.computeIfAbsent(account, _ -> new ArrayDeque<>(2)).add(entry);
      advance(account);
    }

    boolean has(String account) {
      return lines.containsKey(account);
    }

    boolean isEmpty() {
      return lines.isEmpty();
    }

    void advance() {
      List.copyOf(lines.keySet()).forEach(this::advance);
    }

    void advanceOldest() {
      for (int refused = 0; refused < MOST_REFUSED_AT_A_WAKE; ) {
        String account = Iterables.get(lines.keySet(), refused, null);
        if (account == null) {
          return;
        }
        advance(account);
        refused += lines.containsKey(account) ? 1 : 0;
      }
    }

    void advance(String account) {
      for (var line = lines.get(account); line != null; line = lines.get(account)) {
        Waiting first = line.getFirst();
        RuntimeException failure = null;
        try {
          String refusal = first.done().isDone() ? null : first.attempt().get();
          if (refusal != null && loop.nanos() - first.sinceNanos() < LONGEST_WAIT_NANOS) {
            retry.within(RETRY_NANOS + crowdNanos());
            return;
          }
          failure = refusal == null ? null : HttpException.unavailable(refusal);
        } catch (RuntimeException e) {
          failure = e; // A cost may read the store. That fails this call, and the line moves on.
        }
        line.removeFirst();
        if (line.isEmpty()) {
          lines.remove(account);
        }
        if (failure != null) {
          first.done().completeExceptionally(failure);
        } else {
          first.done().complete(null);
        }
      }
    }
  }
}
