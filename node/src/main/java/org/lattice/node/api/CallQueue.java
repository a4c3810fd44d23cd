package org.lattice.node.api;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.budget.Budget;
import org.lattice.domain.budget.Loads;
import org.lattice.domain.budget.Pool;
import org.lattice.node.http.HttpException;
import org.lattice.node.http.Response;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;

/**
 * Starts each account's calls as its share of memory allows. The rest wait behind that account's
 * own, so that they hold up nobody else's, and get 503 if they wait too long or are too many.
 */
final class CallQueue {
  private static final long LONGEST_WAIT_NANOS = SECONDS.toNanos(10);
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(20);
  private static final int REQUEST_BYTES = 8 << 10;
  private static final Cost NOTHING = new Cost(0, 0);
  private static final String LOADING = "you are reading or writing large conversations too fast";

  /**
   * What a call takes.
   *
   * @param bytes the memory for answering it
   * @param loadBytes the weight of the document that it would bring into memory
   * @param followedBytes how much of the memory counts towards {@link Budget#followedReads}
   */
  record Cost(long bytes, long loadBytes, long followedBytes) {
    Cost(long bytes, long loadBytes) {
      this(bytes, loadBytes, 0);
    }
  }

  /** Begins a call, which either has waited or is still in the turn in which it came. */
  interface Start {
    CompletableFuture<Response> start(boolean waited);
  }

  private record Waiting(
      Supplier<Cost> cost, long sinceNanos, CompletableFuture<List<Pool.Claim>> turn) {}

  private final Loop loop;
  private final Pool running;
  private final Pool followed;
  private final Pool waiting;
  private final Loads loads;
  private final Alarm retry;
  private final Map<String, ArrayDeque<Waiting>> queues = new LinkedHashMap<>();

  CallQueue(Loop loop, Budget budget) {
    this.loop = loop;
    this.running = new Pool(loop::execute, budget.calls(), "calls");
    this.followed =
        new Pool(loop::execute, budget.followedReads(), "reads of other hosts' conversations");
    this.waiting = new Pool(loop::execute, budget.waitingCalls(), "waiting calls");
    this.loads = new Loads(loop);
    this.retry = new Alarm(loop, () -> List.copyOf(queues.keySet()).forEach(this::advance));
  }

  CompletableFuture<Response> run(String account, int bodyBytes, Supplier<Cost> cost, Start call) {
    String refusal = waiting.refusal(account, REQUEST_BYTES + bodyBytes);
    if (refusal != null) {
      throw HttpException.unavailable(refusal);
    }
    var turn = new CompletableFuture<List<Pool.Claim>>();
    Pool.Claim place =
        waiting.claim(
            account, reason -> turn.completeExceptionally(HttpException.unavailable(reason)));
    Waiting entry = new Waiting(cost, loop.nanos(), turn);
    place.set(REQUEST_BYTES + bodyBytes);
    queues.computeIfAbsent(account, _ -> new ArrayDeque<>(2)).add(entry);
    advance(account);
    boolean waited = !turn.isDone();
    return turn.whenComplete((_, _) -> place.set(0))
        .thenCompose(
            claims ->
                CompletableFuture.completedFuture(waited)
                    .thenCompose(call::start)
                    .whenComplete((_, _) -> finished(account, claims)));
  }

  private void finished(String account, List<Pool.Claim> claims) {
    claims.forEach(claim -> claim.set(0));
    if (queues.containsKey(account)) {
      loop.execute(() -> advance(account));
    }
  }

  private void advance(String account) {
    for (var queue = queues.get(account); queue != null; queue = queues.get(account)) {
      Waiting first = queue.getFirst();
      Cost cost = NOTHING;
      RuntimeException failure = null;
      try {
        cost = first.cost().get();
      } catch (RuntimeException e) {
        failure = e; // It may read the store. That fails this call, and the queue moves on.
      }
      String refusal = failure != null || first.turn().isDone() ? null : refusal(account, cost);
      if (refusal != null && loop.nanos() - first.sinceNanos() < LONGEST_WAIT_NANOS) {
        retry.within(RETRY_NANOS);
        return;
      }
      queue.removeFirst();
      if (queue.isEmpty()) {
        queues.remove(account);
      }
      if (failure != null) {
        first.turn().completeExceptionally(failure);
      } else if (refusal != null) {
        first.turn().completeExceptionally(HttpException.unavailable(refusal));
      } else if (!first.turn().isDone()) {
        Pool.Claim memory = claim(running, account, cost.bytes());
        first.turn().complete(List.of(memory, claim(followed, account, cost.followedBytes())));
      }
    }
  }

  /** A call that has begun cannot be taken back, and soon ends. */
  private static Pool.Claim claim(Pool pool, String account, long bytes) {
    Pool.Claim claim = pool.claim(account, _ -> {});
    claim.set(bytes);
    return claim;
  }

  private @Nullable String refusal(String account, Cost cost) {
    String refusal = running.refusal(account, cost.bytes());
    if (refusal == null && cost.followedBytes() > 0) {
      refusal = followed.refusal(account, cost.followedBytes());
    }
    return refusal != null || loads.take(account, cost.loadBytes()) ? refusal : LOADING;
  }
}
