package org.lattice.load.worker;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntUnaryOperator;
import org.lattice.load.plan.ConversationPlan;
import org.lattice.load.plan.Naming;
import org.lattice.load.scenario.Scenario.Fill;

/** The unmeasured, closed-loop work of the hosts that a worker tends: creating and filling. */
public final class Filling {
  /** How many fillers a host runs at once. Each keeps one connection busy. */
  public static final int AT_ONCE = 64;

  private static final int CONVERSATIONS_PER_CREATOR = 32;
  private static final int MOST_CREATORS = 384;
  private static final int MAX_FILLERS = 16;
  private static final int DELTAS_PER_FILLER = 100;

  private final WorkerContext context;
  private final List<ClientThread> threads;

  /** The audit knows creators and fillers by negative numbers. */
  private int lastViewer;

  private final AtomicInteger sessions = new AtomicInteger();

  Filling(WorkerContext context, List<ClientThread> threads) {
    this.context = context;
    this.threads = threads;
  }

  void create() throws InterruptedException {
    var tasks = new ArrayList<FillTask.Order>();
    for (ConversationPlan conversation : tended(context.plan().conversations())) {
      tasks.add(new FillTask.Create(conversation, --lastViewer));
    }
    run(
        "conversations to create",
        tasks,
        tasks.stream().map(FillTask.Order::conversation).mapToInt(FillTask::stepsToCreate).sum(),
        count -> Math.clamp(count / CONVERSATIONS_PER_CREATOR, 4, MOST_CREATORS));
  }

  /** {@code phase} names the fillers' streams. */
  void fill(String phase, List<Fill> fills) throws InterruptedException {
    var tasks = new ArrayList<FillTask.Order>();
    long steps = 0;
    for (Fill fill : fills) {
      int versions = fill.versions();
      int fillers = Math.min(MAX_FILLERS, Math.ceilDiv(versions, DELTAS_PER_FILLER));
      for (ConversationPlan conversation : tended(context.plan().set(fill.set()))) {
        for (int filler = 0; filler < fillers; filler++) {
          int deltas = versions / fillers + (filler < versions % fillers ? 1 : 0);
          tasks.add(new FillTask.Fill(conversation, --lastViewer, phase, filler, deltas));
        }
        steps += versions;
      }
    }
    run("deltas to fill", tasks, steps, _ -> AT_ONCE);
  }

  private List<ConversationPlan> tended(List<ConversationPlan> conversations) {
    return conversations.stream().filter(c -> context.share().tends(c.host())).toList();
  }

  private void run(String what, List<FillTask.Order> tasks, long steps, IntUnaryOperator atOnce)
      throws InterruptedException {
    ListMultimap<Integer, FillTask.Order> byHost = ArrayListMultimap.create();
    tasks.forEach(task -> byHost.put(task.conversation().host(), task));
    var left = new AtomicLong(steps);
    for (int host : byHost.keySet()) {
      Queue<FillTask.Order> queue = new ConcurrentLinkedQueue<>(byHost.get(host));
      connectFillers(host, atOnce.applyAsInt(queue.size()), queue, left);
    }
    Waiting.untilNone(what, left::get, context.problems());
  }

  /** One after another: thousands of handshakes at once would outlast the clients' patience. */
  private void connectFillers(int host, int fillers, Queue<FillTask.Order> queue, AtomicLong left) {
    if (fillers == 0 || queue.isEmpty()) {
      return;
    }
    int number = sessions.getAndIncrement();
    ClientThread thread = threads.get(number % threads.size());
    thread.loop.execute(
        () -> {
          var session =
              new Session(thread, host, 0, "filler/" + Naming.domain(host) + "/" + number);
          session.connect(() -> connectFillers(host, fillers - 1, queue, left));
          takeNext(new FillTask.FillConnection(thread, session, left), queue);
        });
  }

  private static void takeNext(FillTask.FillConnection connection, Queue<FillTask.Order> queue) {
    FillTask.Order order = queue.poll();
    if (order == null) {
      connection.session().client().disconnect();
    } else {
      FillTask.start(order, connection, () -> takeNext(connection, queue));
    }
  }
}
