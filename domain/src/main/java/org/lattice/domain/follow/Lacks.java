package org.lattice.domain.follow;

import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.ledger.Book;
import org.lattice.domain.link.Link;
import org.lattice.domain.schedule.Nanos;
import org.lattice.platform.Loop;

/** The conversations that are being fetched from one peer, and when each is asked for next. */
final class Lacks {
  private static final int MOST_LACKS = 65_536;
  private static final long LONGEST_RETRY_NANOS = 30 * SECOND;

  private final Loop loop;
  private final Link link;
  private final Holding holding;
  private final Pulls pulls;
  private final Map<String, Lack> lacks = new LinkedHashMap<>();

  Lacks(Loop loop, Link link, Holding holding, Pulls pulls) {
    this.loop = loop;
    this.link = link;
    this.holding = holding;
    this.pulls = pulls;
  }

  Lack of(Book book) {
    return lacks.computeIfAbsent(book.id(), _ -> new Lack(book));
  }

  @Nullable Lack find(Book book) {
    return lacks.get(book.id());
  }

  Collection<Lack> all() {
    return lacks.values();
  }

  boolean isFull() {
    return lacks.size() >= MOST_LACKS;
  }

  boolean hasRoomFor(Book book) {
    return !isFull() || lacks.containsKey(book.id());
  }

  void pull(Lack lack) {
    if (!lack.closed && !(lack.failures > 0 && lack.waitingOnTimer)) {
      pulls.add(lack);
    }
  }

  /** A hole is usually a frame that another overtook, so it gets a moment to close by itself. */
  void watchGap(Lack lack) {
    long stalledAt = lack.proposed;
    later(
        lack,
        link.reorderNanos(),
        () -> {
          if (lack.proposed == stalledAt) {
            pull(lack);
          } else if (lack.stalled()) {
            watchGap(lack);
          }
        });
  }

  void retryLater(Lack lack) {
    later(
        lack,
        Nanos.backoff(link.timeoutNanos(), lack.failures, LONGEST_RETRY_NANOS),
        () -> pull(lack));
  }

  void dropBeyond(Lack lack, long version) {
    lack.target = Math.max(lack.proposed, version);
    var beyond = lack.arrived.tailMap(lack.target, true);
    new ArrayList<>(beyond.values()).forEach(this::release);
    beyond.clear();
  }

  void release(Lack.@Nullable Arrival arrival) {
    holding.release(link.peer(), arrival);
  }

  void closeIfSatisfied(Lack lack) {
    if (lack.satisfied()) {
      close(lack);
    }
  }

  void close(@Nullable Lack lack) {
    if (lack != null && !lack.closed) {
      lack.closed = true;
      lack.arrived.values().forEach(this::release);
      lack.arrived.clear();
      lacks.remove(lack.conversation);
      pulls.remove(lack);
    }
  }

  private void later(Lack lack, long delayNanos, Runnable task) {
    if (!lack.waitingOnTimer) {
      lack.waitingOnTimer = true;
      loop.schedule(
          delayNanos,
          () -> {
            lack.waitingOnTimer = false;
            if (!lack.closed) {
              task.run();
              if (lack.inquiry) {
                pull(lack);
              }
            }
          });
    }
  }
}
