package org.lattice.load.worker;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.lattice.load.plan.ConversationPlan;
import org.lattice.load.plan.Naming;
import org.lattice.load.scenario.Scenario.Fill;

/** The unmeasured, closed-loop work of the hosts that a worker tends: creating and filling. */
public final class Filling {
  /** How many creators or fillers a host runs at once. Each keeps one connection busy. */
  public static final int AT_ONCE = 64;

  private static final int MAX_FILLERS = 16;
  private static final int DELTAS_PER_FILLER = 100;

  private final Stage stage;
  private final List<Lane> lanes;

  /** The audit knows creators and fillers by negative numbers. */
  private int lastViewer;

  private final AtomicInteger sessions = new AtomicInteger();

  Filling(Stage stage, List<Lane> lanes) {
    this.stage = stage;
    this.lanes = lanes;
  }

  void create() throws InterruptedException {
    var chores = new ArrayList<Chore.Order>();
    for (ConversationPlan conversation : tended(stage.plan().conversations())) {
      chores.add(new Chore.Create(conversation, --lastViewer));
    }
    run("conversations to create", chores, chores.size());
  }

  /** {@code phase} names the fillers' streams. */
  void fill(String phase, List<Fill> fills) throws InterruptedException {
    var chores = new ArrayList<Chore.Order>();
    long steps = 0;
    for (Fill fill : fills) {
      int versions = fill.versions();
      int fillers = Math.min(MAX_FILLERS, Math.ceilDiv(versions, DELTAS_PER_FILLER));
      for (ConversationPlan conversation : tended(stage.plan().set(fill.set()))) {
        for (int filler = 0; filler < fillers; filler++) {
          int deltas = versions / fillers + (filler < versions % fillers ? 1 : 0);
          chores.add(new Chore.Fill(conversation, --lastViewer, phase, filler, deltas));
        }
        steps += versions;
      }
    }
    run("deltas to fill", chores, steps);
  }

  private List<ConversationPlan> tended(List<ConversationPlan> conversations) {
    return conversations.stream().filter(c -> stage.share().tends(c.host())).toList();
  }

  private void run(String what, List<Chore.Order> chores, long steps) throws InterruptedException {
    ListMultimap<Integer, Chore.Order> byHost = ArrayListMultimap.create();
    chores.forEach(chore -> byHost.put(chore.conversation().host(), chore));
    var left = new AtomicLong(steps);
    for (int host : byHost.keySet()) {
      Queue<Chore.Order> queue = new ConcurrentLinkedQueue<>(byHost.get(host));
      openDesks(host, AT_ONCE, queue, left);
    }
    Waiting.untilNone(what, left::get, stage.troubles());
  }

  /** One after another: thousands of handshakes at once would outlast the clients' patience. */
  private void openDesks(int host, int desks, Queue<Chore.Order> queue, AtomicLong left) {
    if (desks == 0 || queue.isEmpty()) {
      return;
    }
    int number = sessions.getAndIncrement();
    Lane lane = lanes.get(number % lanes.size());
    lane.loop.execute(
        () -> {
          var session = new Session(lane, host, 0, "filler/" + Naming.domain(host) + "/" + number);
          session.connect(() -> openDesks(host, desks - 1, queue, left));
          takeNext(new Chore.Desk(lane, session, left), queue);
        });
  }

  private static void takeNext(Chore.Desk desk, Queue<Chore.Order> queue) {
    Chore.Order order = queue.poll();
    if (order == null) {
      desk.session().client().disconnect();
    } else {
      Chore.start(order, desk, () -> takeNext(desk, queue));
    }
  }
}
