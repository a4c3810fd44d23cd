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
import org.lattice.load.Parallel;
import org.lattice.load.audit.Audit;
import org.lattice.load.plan.ConversationPlan;
import org.lattice.node.admin.Admin;
import org.lattice.node.admin.AdminClient;

/** Waits for a worker's share of the federation to converge: in set-up, in a phase, at the end. */
final class Settling {
  private static final long POLL_MILLIS = 20;

  private final Stage stage;
  private final List<Lane> lanes;

  /** By conversation: the versions saved here that have not been seen on every member yet. */
  private final Int2LongMap unconfirmed = new Int2LongOpenHashMap();

  Settling(Stage stage, List<Lane> lanes) {
    this.stage = stage;
    this.lanes = lanes;
  }

  /** Waits for every node, so that no backlog from the set-up runs into the warm-up. */
  void afterSetUp() throws InterruptedException {
    try (Convergence convergence = expectSaved()) {
      convergence.watchEveryNode();
      Waiting.untilNone("copies to converge", convergence::left, stage.troubles());
    }
    unconfirmed.clear();
  }

  /** Whether all that was scheduled or filled before a time converged by the deadline. */
  boolean catchUp(long beforeMicros, long deadlineMicros) throws InterruptedException {
    if (!saved(beforeMicros, deadlineMicros)) {
      return false;
    }
    try (Convergence convergence = expectSaved()) {
      convergence.watchAnyNode();
      if (!await(convergence, deadlineMicros)) {
        return false;
      }
    }
    unconfirmed.clear();
    return true;
  }

  boolean saved(long beforeMicros, long deadlineMicros) throws InterruptedException {
    Predicate<Player> unsaved =
        player -> player.group.typing().types() && !player.savedBefore(beforeMicros);
    return await("typists with unsaved actions", () -> count(unsaved), deadlineMicros);
  }

  /** Once every worker's actions are saved: all nodes and clients reach the hosts' versions. */
  boolean atEnd(long deadlineMicros) throws IOException, InterruptedException {
    List<ConversationPlan> compared = Audit.compared(stage.plan(), stage.share());
    Set<ConversationPlan> wanted = new HashSet<>(compared);
    lanes.forEach(lane -> lane.visit(p -> p.views.forEach(view -> wanted.add(view.plan()))));
    Map<Integer, Long> heads = hostHeads(wanted, deadlineMicros);
    try (var convergence = new Convergence(stage)) {
      compared.forEach(c -> convergence.expect(c, heads.getOrDefault(c.index(), Long.MAX_VALUE)));
      expectOnGuests(convergence, heads);
      convergence.watchEveryNode();
      Predicate<View> behind =
          view -> view.version() < heads.getOrDefault(view.plan().index(), Long.MAX_VALUE);
      return await(convergence, deadlineMicros)
          && await(
              "clients behind their hosts",
              () -> count(player -> player.views.stream().anyMatch(behind)),
              deadlineMicros);
    }
  }

  private Convergence expectSaved() {
    for (Lane lane : lanes) {
      lane.loop
          .call(lane::takeSaved)
          .forEach((conversation, version) -> unconfirmed.merge(conversation, version, Math::max));
    }
    var convergence = new Convergence(stage);
    List<ConversationPlan> all = stage.plan().conversations();
    unconfirmed.forEach((index, version) -> convergence.expect(all.get(index), version));
    expectOnGuests(convergence, unconfirmed);
    return convergence;
  }

  private void expectOnGuests(Convergence convergence, Map<Integer, Long> versions) {
    for (Lane lane : lanes) {
      lane.visit(
          player -> {
            if (player.group.typing().changesParticipants()) {
              for (View view : player.views) {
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
                stage.federation().nodes(hosted.getFirst().host()),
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
    } while (stage.clock().micros() < deadline);
    return List.of();
  }

  private long count(Predicate<Player> test) {
    var count = new AtomicLong();
    lanes.forEach(lane -> lane.visit(player -> count.addAndGet(test.test(player) ? 1 : 0)));
    return count.get();
  }

  private boolean await(Convergence convergence, long deadlineMicros) throws InterruptedException {
    boolean converged = await("copies behind their hosts", convergence::left, deadlineMicros);
    if (!converged && !convergence.lastLag().isEmpty()) {
      stage.troubles().problem("for example: " + convergence.lastLag());
    }
    return converged;
  }

  private boolean await(String what, LongSupplier count, long deadlineMicros)
      throws InterruptedException {
    for (long left = count.getAsLong(); left > 0; left = count.getAsLong()) {
      if (stage.clock().micros() >= deadlineMicros) {
        int phase = stage.timeline().phaseAt(deadlineMicros);
        boolean atEnd = stage.timeline().endMicros() <= deadlineMicros;
        String when = atEnd ? "settle_s" : stage.plan().scenario().phases().get(phase).name();
        stage.troubles().problem("at the deadline of " + when + ": " + left + " " + what);
        return false;
      }
      Thread.sleep(POLL_MILLIS);
    }
    return true;
  }
}
