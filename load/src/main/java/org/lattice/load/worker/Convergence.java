package org.lattice.load.worker;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.lattice.load.measure.CaughtUp;
import org.lattice.load.plan.ConversationPlan;
import org.lattice.load.progress.Timeline;
import org.lattice.node.admin.Admin;
import org.lattice.node.admin.AdminClient;

/**
 * Watches domains come to hold given versions. The watching must not slow what it measures, so it
 * asks about a few conversations at a time while those lag, and about many once they do not.
 */
final class Convergence implements AutoCloseable {
  private static final int FEW = 32;
  private static final long POLL_MILLIS = 25;
  private static final long MAX_POLL_MILLIS = 1000;

  /** A pause may be this fraction of the wait so far, and makes that look as much longer. */
  private static final int PAUSES_PER_WAIT = 32;

  /** A worker that shook hands with 200 domains at once held up its typists for over a second. */
  private static final int CONNECTING_AT_ONCE = 2;

  private record Target(String conversation, long version) {}

  private final WorkerContext context;
  private final Map<Integer, List<Target>> targets = new HashMap<>();
  private final List<Thread> watchers = new ArrayList<>();
  private final Map<Integer, Long> doneMicros = new ConcurrentHashMap<>();
  private final AtomicLong left = new AtomicLong();
  private final Semaphore connecting = new Semaphore(CONNECTING_AT_ONCE);
  private volatile String lastLag = "";

  Convergence(WorkerContext context) {
    this.context = context;
  }

  void expect(ConversationPlan conversation, long version) {
    var target = new Target(conversation.id(), version);
    conversation.members().forEach(domain -> targetsOf(domain).add(target));
  }

  void expectOn(int domain, ConversationPlan conversation, long version) {
    targetsOf(domain).add(new Target(conversation.id(), version));
  }

  private List<Target> targetsOf(int domain) {
    return targets.computeIfAbsent(domain, _ -> new ArrayList<>());
  }

  /** A domain holds a version once any of its nodes does, which shows that it is committed. */
  void watchAnyNode() {
    targets.forEach((domain, wanted) -> watch(domain, context.federation().nodes(domain), wanted));
  }

  void watchEveryNode() {
    targets.forEach(
        (domain, wanted) ->
            context
                .federation()
                .nodes(domain)
                .forEach(node -> watch(domain, List.of(node), wanted)));
  }

  /** How many copies are not yet known to be up to date. */
  long left() {
    return left.get();
  }

  /** After {@link #watchAnyNode}. One that still lags has {@link Timeline#UNKNOWN} as its time. */
  Map<Integer, CaughtUp> byDomain() {
    return Map.copyOf(
        Maps.transformEntries(
            targets,
            (domain, wanted) ->
                new CaughtUp(doneMicros.getOrDefault(domain, Timeline.UNKNOWN), wanted.size())));
  }

  String lastLag() {
    return lastLag;
  }

  private void watch(int domain, List<AdminClient> nodes, List<Target> wanted) {
    left.addAndGet(wanted.size());
    watchers.add(
        Thread.startVirtualThread(
            () -> {
              try {
                poll(domain, nodes, new ArrayDeque<>(wanted));
              } catch (InterruptedException _) {
                // Nobody waits any more.
              }
            }));
  }

  private void poll(int domain, List<AdminClient> nodes, ArrayDeque<Target> queue)
      throws InterruptedException {
    // Every worker polls every domain, so each asks less often the more of them there are.
    long leastMillis = Math.min(MAX_POLL_MILLIS, POLL_MILLIS * context.share().workers());
    long startMicros = context.clock().micros();
    int node = ThreadLocalRandom.current().nextInt(nodes.size());
    connect(nodes.get(node));
    int size = FEW;
    while (!queue.isEmpty()) {
      List<Target> batch = queue.stream().limit(size).toList();
      List<Target> lagging = batch;
      try {
        lagging = lagging(domain, nodes.get(node), batch);
      } catch (IOException e) {
        lastLag = String.valueOf(e.getMessage());
        node = (node + 1) % nodes.size();
      }
      batch.forEach(_ -> queue.remove());
      queue.addAll(lagging);
      if (queue.isEmpty()) {
        doneMicros.put(domain, context.clock().micros());
      }
      left.addAndGet(lagging.size() - batch.size());
      if (2 * lagging.size() < batch.size()) {
        size = Math.min(4 * size, Admin.MAX_BATCH);
      } else {
        size = FEW;
        long waitedMillis = (context.clock().micros() - startMicros) / 1000;
        Thread.sleep(Math.clamp(waitedMillis / PAUSES_PER_WAIT, leastMillis, MAX_POLL_MILLIS));
      }
    }
  }

  /** The connection stays open for the requests that follow. They cope with a node that is down. */
  private void connect(AdminClient node) throws InterruptedException {
    connecting.acquire();
    try {
      var _ = node.answers();
    } finally {
      connecting.release();
    }
  }

  private List<Target> lagging(int domain, AdminClient node, List<Target> batch)
      throws IOException {
    List<Admin.Head> heads = node.heads(Lists.transform(batch, Target::conversation));
    var lagging = new ArrayList<Target>();
    for (int i = 0; i < batch.size(); i++) {
      Target target = batch.get(i);
      if (heads.get(i).version() < target.version()) {
        if (lagging.isEmpty()) {
          lastLag =
              "a node of domain %d holds version %d of %s, not %d"
                  .formatted(
                      domain, heads.get(i).version(), target.conversation(), target.version());
        }
        lagging.add(target);
      }
    }
    return lagging;
  }

  @Override
  public void close() {
    watchers.forEach(Thread::interrupt);
  }
}
