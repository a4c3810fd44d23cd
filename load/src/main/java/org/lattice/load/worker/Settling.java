package org.lattice.load.worker;

import com.google.common.collect.Lists;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.lattice.load.audit.Audit;
import org.lattice.load.measure.CaughtUp;
import org.lattice.load.plan.ConversationPlan;
import org.lattice.load.support.Parallel;
import org.lattice.node.admin.Admin;
import org.lattice.node.admin.AdminClient;

/** Waits for a worker's share of the federation to converge: in set-up, in a phase, at the end. */
final class Settling {
  private static final long POLL_MILLIS = 20;

  private final WorkerContext context;
  private final List<ClientThread> threads;

  /** By conversation: the versions saved here that have not been seen on every member yet. */
  private final Int2LongMap unconfirmed = new Int2LongOpenHashMap();

  private Map<Integer, CaughtUp> caughtUpDomains = Map.of();

  Settling(WorkerContext context, List<ClientThread> threads) {
    this.context = context;
    this.threads = threads;
  }

  /** Waits for every node, so that no backlog from the set-up runs into the warm-up. */
  void afterSetUp() throws InterruptedException {
    try (Convergence convergence = expectSaved()) {
      convergence.watchEveryNode();
      Waiting.untilNone("copies to converge", convergence::left, context.problems());
    }
    unconfirmed.clear();
  }

  /** Whether all that was scheduled or filled before a time converged by the deadline. */
  boolean catchUp(long beforeMicros, long deadlineMicros) throws InterruptedException {
    caughtUpDomains = Map.of();
    if (!saved(beforeMicros, deadlineMicros)) {
      return false;
    }
    try (Convergence convergence = expectSaved()) {
      convergence.watchAnyNode();
      boolean inTime = await(convergence, deadlineMicros);
      caughtUpDomains = convergence.byDomain();
      if (!inTime) {
        return false;
      }
    }
    unconfirmed.clear();
    return true;
  }

  /** Those that the last {@link #catchUp} waited for. */
  Map<Integer, CaughtUp> caughtUpDomains() {
    return caughtUpDomains;
  }

  boolean saved(long beforeMicros, long deadlineMicros) throws InterruptedException {
    Predicate<ScenarioClient> unsaved =
        client -> client.group.typing().types() && !client.savedBefore(beforeMicros);
    return await("typists with unsaved actions", () -> count(unsaved), deadlineMicros);
  }

  /** Once every worker's actions are saved: all nodes and clients reach the hosts' versions. */
  boolean atEnd(long deadlineMicros) throws IOException, InterruptedException {
    List<ConversationPlan> compared = Audit.compared(context.plan(), context.share());
    Set<ConversationPlan> wanted = new HashSet<>(compared);
    threads.forEach(thread -> thread.visit(p -> p.views.forEach(view -> wanted.add(view.plan()))));
    Map<Integer, Long> heads = hostHeads(wanted, deadlineMicros);
    try (var convergence = new Convergence(context)) {
      compared.forEach(c -> convergence.expect(c, heads.getOrDefault(c.index(), Long.MAX_VALUE)));
      expectOnGuests(convergence, heads);
      convergence.watchEveryNode();
      Predicate<View> behind =
          view -> view.version() < heads.getOrDefault(view.plan().index(), Long.MAX_VALUE);
      return await(convergence, deadlineMicros)
          && await(
              "clients behind their hosts",
              () -> count(client -> client.views.stream().anyMatch(behind)),
              deadlineMicros);
    }
  }

  private Convergence expectSaved() {
    for (ClientThread thread : threads) {
      thread
          .loop
          .call(thread::takeSaved)
          .forEach((conversation, version) -> unconfirmed.merge(conversation, version, Math::max));
    }
    var convergence = new Convergence(context);
    List<ConversationPlan> all = context.plan().conversations();
    unconfirmed.forEach((index, version) -> convergence.expect(all.get(index), version));
    expectOnGuests(convergence, unconfirmed);
    return convergence;
  }

  private void expectOnGuests(Convergence convergence, Map<Integer, Long> versions) {
    for (ClientThread thread : threads) {
      thread.visit(
          client -> {
            if (client.group.typing().changesParticipants()) {
              for (View view : client.views) {
                long version = versions.getOrDefault(view.plan().index(), 0L);
                view.guestDomains().forEach(d -> convergence.expectOn(d, view.plan(), version));
              }
            }
          });
    }
  }

  /** The highest among a host's nodes, because some may not have applied the last commit yet. */
  private Map<Integer, Long> hostHeads(Set<ConversationPlan> wanted, long deadlineMicros)
      throws IOException, InterruptedException {
    var heads = new ConcurrentHashMap<Integer, Long>();
    Parallel.forEach(
        wanted.stream().collect(Collectors.groupingBy(ConversationPlan::host)).values(),
        hosted ->
            Parallel.forEach(
                context.federation().nodes(hosted.getFirst().host()),
                node -> {
                  List<Admin.Head> answers = heads(node, hosted, deadlineMicros);
                  for (int i = 0; i < answers.size(); i++) {
                    heads.merge(hosted.get(i).index(), answers.get(i).version(), Math::max);
                  }
                }));
    return heads;
  }

  /** Empty if the node is still starting at the deadline. */
  private List<Admin.Head> heads(AdminClient node, List<ConversationPlan> hosted, long deadline)
      throws InterruptedException {
    do {
      try {
        return node.heads(Lists.transform(hosted, ConversationPlan::id));
      } catch (IOException e) {
        Thread.sleep(10 * POLL_MILLIS);
      }
    } while (context.clock().micros() < deadline);
    return List.of();
  }

  private long count(Predicate<ScenarioClient> test) {
    var count = new AtomicLong();
    threads.forEach(thread -> thread.visit(client -> count.addAndGet(test.test(client) ? 1 : 0)));
    return count.get();
  }

  private boolean await(Convergence convergence, long deadlineMicros) throws InterruptedException {
    boolean converged = await("copies behind their hosts", convergence::left, deadlineMicros);
    if (!converged && !convergence.lastLag().isEmpty()) {
      context.problems().problem("for example: " + convergence.lastLag());
    }
    return converged;
  }

  private boolean await(String what, LongSupplier count, long deadlineMicros)
      throws InterruptedException {
    for (long left = count.getAsLong(); left > 0; left = count.getAsLong()) {
      if (context.clock().micros() >= deadlineMicros) {
        int phase = context.timeline().phaseAt(deadlineMicros);
        boolean atEnd = context.timeline().endMicros() <= deadlineMicros;
        String when = atEnd ? "settle_s" : context.plan().scenario().phases().get(phase).name();
        context.problems().problem("at the deadline of " + when + ": " + left + " " + what);
        return false;
      }
      Thread.sleep(POLL_MILLIS);
    }
    return true;
  }
}
