package org.lattice.load.worker;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/** Connects the clients that are there from the start, a few at a time. */
final class Connecting {
  private static final int CLIENTS_PER_THREAD = 16;

  /** A page makes a dozen calls in turn, of which some wait for other domains. */
  private static final int PAGES_PER_THREAD = 96;

  private static final Duration STALL = Duration.ofSeconds(45);
  private static final int MOST_NAMED_WAITS = 4;

  private final WorkerContext context;
  private final List<ClientThread> threads;
  private final boolean pages;
  private final AtomicLong left = new AtomicLong();
  private final Set<ScenarioClient> underWay = ConcurrentHashMap.newKeySet();

  Connecting(WorkerContext context, List<ClientThread> threads) {
    this.context = context;
    this.threads = threads;
    this.pages = context.run().manifest().overrides().likeBrowsers();
  }

  void run() throws InterruptedException {
    for (ClientThread thread : threads) {
      List<ScenarioClient> early =
          thread.clients.stream().filter(client -> client.group.start() == 0).toList();
      left.addAndGet(early.size());
      Iterator<ScenarioClient> queue = early.iterator();
      for (int i = 0; i < (pages ? PAGES_PER_THREAD : CLIENTS_PER_THREAD); i++) {
        thread.loop.execute(() -> connectNext(queue));
      }
    }
    Waiting.untilNone("clients to connect", left::get, context.problems(), STALL, this::details);
  }

  private void connectNext(Iterator<ScenarioClient> queue) {
    if (queue.hasNext()) {
      ScenarioClient client = queue.next();
      underWay.add(client);
      client.connect(
          context.clock().micros(),
          () -> {
            underWay.remove(client);
            left.decrementAndGet();
            connectNext(queue);
          });
    }
  }

  private String details() {
    Multiset<String> waits = HashMultiset.create();
    for (ClientThread thread : threads) {
      waits.addAll(
          thread.loop.call(
              () ->
                  underWay.stream()
                      .filter(client -> client.thread.equals(thread))
                      .map(ScenarioClient::awaited)
                      .toList()));
    }
    return Multisets.copyHighestCountFirst(waits).entrySet().stream()
            .limit(MOST_NAMED_WAITS)
            .map(wait -> "; " + wait.getCount() + " wait for " + wait.getElement())
            .collect(Collectors.joining())
        + (pages ? "; calls by status: " + context.federation().pagesCalls.statuses() : "");
  }
}
