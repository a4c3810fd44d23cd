package org.lattice.domain.people;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Group;
import org.lattice.document.Names;
import org.lattice.domain.inbox.Summary;
import org.lattice.platform.Loop;
import org.lattice.platform.LruMap;

/**
 * With whom accounts share their latest conversations. Learning that takes a page of an inbox, so
 * it is kept while someone types.
 */
public final class Contacts {
  private static final long FRESH_NANOS = 5 * SECOND;
  private static final long AGAIN_NANOS = SECOND / 2;
  private static final long WAIT_NANOS = 25 * MILLI;
  private static final int MOST_ACCOUNTS = 128;
  private static final int MOST_LOADING = 8;
  private static final int MOST_IN_ALL = 128_000;

  /** For the names in so many conversations, other domains are asked at once. */
  private static final int ASKED_AT_ONCE = 20;

  private final Loop loop;
  private final SharedNames names;
  private final Map<String, Circle> circles = new LruMap<>(MOST_ACCOUNTS);
  private int loading;

  /**
   * An account's contacts, the most recent first.
   *
   * @param names by address. Empty for one of this domain, and for one that is not known.
   * @param partial they are being learnt anew, or some name has yet to come
   */
  public record Known(Map<String, String> names, boolean partial) {}

  private static final class Circle {
    Map<String, String> names = new LinkedHashMap<>();
    @Nullable CompletableFuture<?> learning;
    long learntNanos;
    boolean lacksNames;
  }

  public Contacts(Loop loop, SharedNames names) {
    this.loop = loop;
    this.names = names;
  }

  /** Waits only briefly for the inbox, and then gives what it had. */
  public CompletableFuture<Known> of(
      String address, Supplier<CompletableFuture<List<Summary>>> inbox) {
    Circle circle = circles.computeIfAbsent(address, _ -> new Circle());
    if (circle.learning == null
        || (circle.learning.isDone()
            && loop.nanos() - circle.learntNanos
                > (circle.lacksNames ? AGAIN_NANOS : FRESH_NANOS))) {
      if (loading >= MOST_LOADING) {
        return completedFuture(new Known(circle.names, true));
      }
      loading++;
      circle.lacksNames = false;
      circle.learning =
          completedFuture(inbox)
              .thenCompose(Supplier::get)
              .whenComplete((_, _) -> loading--)
              .thenCompose(page -> learn(circle, address, page))
              .whenComplete((_, _) -> circle.learntNanos = loop.nanos());
    }
    CompletableFuture<Known> result = new CompletableFuture<>();
    Loop.Timer timer =
        loop.schedule(WAIT_NANOS, () -> result.complete(new Known(circle.names, true)));
    var _ =
        circle.learning.whenComplete(
            (_, failure) -> {
              timer.cancel();
              result.complete(new Known(circle.names, failure != null || circle.lacksNames));
            });
    return result;
  }

  private CompletableFuture<Void> learn(Circle circle, String address, List<Summary> page) {
    Map<String, String> now = new LinkedHashMap<>();
    for (Summary summary : page) {
      for (String other : present(summary)) {
        if (!now.containsKey(other) && !other.equals(address)) {
          now.put(other, circle.names.getOrDefault(other, ""));
        }
      }
    }
    circle.names = now;
    while (circles.values().stream().mapToInt(one -> one.names.size()).sum() > MOST_IN_ALL) {
      circles.remove(circles.keySet().iterator().next());
    }
    return askLatest(circle, Names.domainOf(address), page, new HashSet<>());
  }

  /** Asks in each person's latest conversation, and if its host cannot tell, in another host's. */
  private CompletableFuture<Void> askLatest(
      Circle circle, String home, List<Summary> page, Set<String> asked) {
    Set<String> met = new HashSet<>();
    List<Summary> toAsk = new ArrayList<>();
    for (Summary summary : page) {
      if (met.addAll(Sets.filter(present(summary), other -> !Names.isAt(other, home)))
          && asked.add(summary.id())) {
        toAsk.add(summary);
      }
    }
    Iterator<Summary> left = toAsk.iterator();
    List<Summary> usable = new ArrayList<>(page);
    return CompletableFuture.allOf(
            Stream.generate(() -> askInTurn(left, circle, usable))
                .limit(ASKED_AT_ONCE)
                .toArray(CompletableFuture<?>[]::new))
        .thenCompose(
            _ ->
                usable.size() == page.size()
                    ? completedFuture(null)
                    : askLatest(circle, home, usable, asked));
  }

  private static Set<String> present(Summary summary) {
    return Sets.filter(
        summary.participants().keySet(),
        one -> !Group.is(one) && !summary.absent().containsKey(one));
  }

  private CompletableFuture<Void> askInTurn(
      Iterator<Summary> left, Circle circle, List<Summary> usable) {
    if (!left.hasNext()) {
      return completedFuture(null);
    }
    Summary summary = left.next();
    String id = summary.id();
    Set<String> present = present(summary);
    return names
        .told(id, true)
        .thenCompose(
            old -> names.lacksAny(id, old, present) ? names.told(id, false) : completedFuture(old))
        .thenCompose(
            told -> {
              Maps.filterKeys(told.getNamesMap(), present::contains).forEach(circle.names::replace);
              circle.lacksNames |= names.lacksAny(id, told, present);
              String host = Names.hostOf(id);
              if (told.getUntoldList().contains(host)) {
                usable.removeIf(one -> Names.isHostedBy(one.id(), host));
              }
              return askInTurn(left, circle, usable);
            });
  }
}
