package org.lattice.load.pages;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.load.fleet.RunFolder;
import org.lattice.load.measure.Latencies;
import org.lattice.load.pages.PagePair.Person;
import org.lattice.load.plan.Naming;
import org.lattice.load.scenario.Scenario;
import org.lattice.load.support.BenchException;
import org.lattice.node.admin.Admin;
import org.lattice.node.admin.AdminClient;

/**
 * One machine's pairs of pages. They have accounts and conversations of their own, which the first
 * real domain hosts. By turns, the host's person reads, types, or leaves both to two other domains.
 */
public final class Pages implements Closeable {
  /** Uneven, so that the keys cannot fall into step with frames or rounds. */
  private static final int LEAST_GAP_MILLIS = 100;

  private static final int MOST_GAP_MILLIS = 300;

  private final RunFolder run;
  private final int count;
  private final List<PagePair> pairs = new ArrayList<>();
  private final ScheduledExecutorService fingers =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("fingers").daemon().factory());
  private volatile @Nullable Chromium browser;
  private volatile int phase;

  public Pages(RunFolder run, int count) {
    if (count < 0 || (count > 0 && run.scenario().domains().count() < 2)) {
      throw new BenchException("--pages needs 0 or more, and a scenario with two domains");
    }
    this.run = run;
    this.count = count;
  }

  /** Once the domains serve. {@code profile} is a new folder for the browser. */
  public void open(Path profile) throws IOException, InterruptedException {
    if (count == 0) {
      return;
    }
    Chromium started =
        new Chromium(
            profile,
            Sets.union(
                Set.copyOf(run.inventory().nodes()), Set.copyOf(run.inventory().standIns())));
    browser = started;
    Scenario.Domains domains = run.scenario().domains();
    var all = ImmutableList.copyOf(Iterables.concat(domains.real(), domains.standIns()));
    List<Integer> others = all.subList(1, all.size());
    for (int pair = 0; pair < count; pair++) {
      String name = "page-" + UUID.randomUUID();
      Person host = person(all.getFirst(), name, pair);
      Person first = person(others.get(pair % others.size()), name, pair);
      String id = Naming.domain(all.getFirst()) + "/" + name;
      pairs.add(
          switch (pair % Math.min(3, all.size())) {
            case 0 -> new PagePair(started, id, host, first, host);
            case 1 -> new PagePair(started, id, host, host, first);
            default -> {
              Person second = person(others.get((pair + 1) % others.size()), name, pair);
              yield new PagePair(started, id, host, first, second);
            }
          });
    }
  }

  private Person person(int domain, String name, int pair) throws IOException {
    boolean real = run.scenario().domains().focus().isReal(domain);
    int node = real ? pair % run.scenario().firstNodesOf(domain) : 0;
    AdminClient admin = AdminClient.of(run.nodeConfig(domain, node), node);
    String token = name + "." + UUID.randomUUID();
    admin.putAccounts(List.of(new Admin.NewAccount(name, null, token)));
    return new Person(name + "@" + Naming.domain(domain), token, admin.url());
  }

  /** Typing begins with the first phase, and stops after the last. */
  public void begin(int next) {
    if (next == run.scenario().phases().size()) {
      fingers.shutdownNow();
      return;
    }
    phase = next;
    if (next == 0) {
      pairs.forEach(this::keepTyping);
    }
  }

  private void keepTyping(PagePair pair) {
    var _ =
        fingers.schedule(
            () -> {
              pair.type(phase);
              keepTyping(pair);
            },
            ThreadLocalRandom.current().nextLong(LEAST_GAP_MILLIS, MOST_GAP_MILLIS),
            MILLISECONDS);
  }

  /** After the last phase. For each, the times from a key until the other page had drawn it. */
  public List<Latencies> drawn() throws InterruptedException {
    fingers.close();
    List<Latencies> phases =
        Stream.generate(Latencies::new).limit(run.scenario().phases().size()).toList();
    for (PagePair pair : pairs) {
      pair.addTimesTo(phases::get);
    }
    return phases;
  }

  @Override
  public void close() {
    fingers.shutdownNow();
    Chromium started = browser;
    if (started != null) {
      started.close();
    }
  }
}
