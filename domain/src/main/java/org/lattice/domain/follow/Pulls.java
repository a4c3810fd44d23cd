package org.lattice.domain.follow;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.link.Link;
import org.lattice.domain.schedule.Alarm;
import org.lattice.domain.schedule.Batcher;
import org.lattice.domain.schedule.Nanos;
import org.lattice.platform.Loop;
import org.lattice.protocol.proto.FederationProto.Head;
import org.lattice.protocol.proto.FederationProto.History;
import org.lattice.protocol.proto.FederationProto.Pull;
import org.lattice.protocol.proto.FederationProto.Range;

/**
 * Asks one peer for missing history: many conversations in each request, a few requests at a time.
 * Urgent ones have their own requests, so they never wait behind a backfill.
 */
final class Pulls {
  private static final int URGENT_PULLS = 16;
  private static final int URGENT_RANGES = 16;
  private static final int ORDINARY_PULLS = 4;
  private static final int ORDINARY_RANGES = 256;
  private static final long ORDINARY_PATIENCE_NANOS = 2 * SECOND;
  private static final long LONGEST_PATIENCE_NANOS = 20 * SECOND;

  private final Loop loop;
  private final Link link;
  private final Holding holding;
  private final Consumer<Outcome> answered;
  private final LinkedHashSet<Lack> urgent = new LinkedHashSet<>();
  private final LinkedHashSet<Lack> ordinary = new LinkedHashSet<>();
  private final Map<Long, Request> requests = new LinkedHashMap<>();
  private final Batcher sender;
  private final Alarm watch;
  private long lastHistoryNanos;
  private int timeouts;
  private long firstId;
  private long nextId;

  /**
   * How a request ended for one conversation, beside how that stood when it was asked for.
   *
   * @param head null if the answer was lost, or stopped short of it
   * @param recovering whether a low head may only mean that a restored host has not caught up yet
   * @param problem why a segment of the answer could not be read
   */
  record Outcome(
      Lack lack,
      long proposedAsked,
      long targetAsked,
      boolean inquiry,
      @Nullable Head head,
      boolean recovering,
      @Nullable String problem) {}

  private static final class Request {
    final long id;
    final boolean urgent;
    final int timeoutsBefore;
    final List<Outcome> asked = new ArrayList<>();
    long heardNanos;
    int parts;
    @Nullable History last;
    @Nullable String problem;

    Request(long id, boolean urgent, int timeoutsBefore, long now) {
      this.id = id;
      this.urgent = urgent;
      this.timeoutsBefore = timeoutsBefore;
      this.heardNanos = now;
    }
  }

  Pulls(Loop loop, Link link, Holding holding, Consumer<Outcome> answered) {
    this.loop = loop;
    this.link = link;
    this.holding = holding;
    this.answered = answered;
    this.sender = new Batcher(loop, 0, this::send);
    this.watch = new Alarm(loop, this::watch);
    this.lastHistoryNanos = loop.nanos();
    reset();
  }

  void add(Lack lack) {
    if (lack.pulling) {
      hurry(lack);
      return;
    }
    if (lack.urgent) {
      ordinary.remove(lack);
      urgent.add(lack);
    } else {
      ordinary.add(lack);
    }
    sender.request();
  }

  void remove(Lack lack) {
    urgent.remove(lack);
    ordinary.remove(lack);
  }

  /**
   * A late answer is still good history. Dropping it would let a slow peer never be caught up with.
   */
  boolean expects(History history) {
    return history.getPull() >= firstId && history.getPull() < nextId;
  }

  void received(History history, @Nullable String problem) {
    Request request = requests.get(history.getPull());
    if (request == null) {
      return;
    }
    timeouts = 0;
    lastHistoryNanos = loop.nanos();
    request.heardNanos = lastHistoryNanos;
    for (Request later : requests.values()) {
      // Those behind it in the peer's queue are not overdue, however long it takes.
      if (!request.urgent && !later.urgent && later.id > request.id && later.last == null) {
        later.heardNanos = lastHistoryNanos;
      }
    }
    request.problem = problem != null ? problem : request.problem;
    if (history.getLast()) {
      request.last = history;
      watch.within(link.reorderNanos());
    } else {
      request.parts++;
    }
    if (request.last != null && request.parts >= request.last.getParts()) {
      finish(request);
    }
  }

  /** Whatever was asked before may have been lost. */
  void back() {
    timeouts = 0;
    List.copyOf(requests.values()).forEach(this::finish);
    sender.request();
  }

  void reset() {
    requests.clear();
    firstId = loop.random().nextLong() >>> 2;
    nextId = firstId;
  }

  Stream<Lack> urgentLacks() {
    Stream<Request> asking = requests.values().stream().filter(request -> request.urgent);
    return Stream.concat(
        urgent.stream(), asking.flatMap(request -> request.asked.stream()).map(Outcome::lack));
  }

  /** Takes a conversation that someone now waits for out of a backfill request. */
  private void hurry(Lack lack) {
    for (Request request : requests.values()) {
      if (lack.urgent && !request.urgent && request.asked.removeIf(asked -> asked.lack() == lack)) {
        lack.pulling = false;
        add(lack);
        return;
      }
    }
  }

  private void send() {
    if (!link.reachable()) {
      link.expectReply();
      return;
    }
    while (!urgent.isEmpty() && count(true) < URGENT_PULLS) {
      request(urgent, true, URGENT_RANGES);
    }
    while (!ordinary.isEmpty() && count(false) < ORDINARY_PULLS) {
      if (holding.congested()) {
        watch.within(20 * MILLI);
        return;
      }
      request(ordinary, false, ORDINARY_RANGES);
    }
  }

  private void request(SequencedSet<Lack> queue, boolean isUrgent, int mostRanges) {
    Request request = new Request(nextId++, isUrgent, timeouts, loop.nanos());
    Pull.Builder pull = Pull.newBuilder().setId(request.id).setUrgent(isUrgent);
    while (!queue.isEmpty() && pull.getRangesCount() < mostRanges) {
      Lack lack = queue.removeFirst();
      List<Range> ranges = lack.ranges();
      if (!ranges.isEmpty()) {
        lack.pulling = true;
        pull.addAllRanges(ranges);
        request.asked.add(
            new Outcome(lack, lack.proposed, lack.target, lack.inquiry, null, false, null));
      }
    }
    if (!request.asked.isEmpty()) {
      requests.put(request.id, request);
      link.out().addPulls(pull);
      link.expectReply();
      watch.within(patience(request));
    }
  }

  private void finish(Request request) {
    requests.remove(request.id);
    Map<String, Head> heads = new HashMap<>();
    if (request.last != null) {
      request.last.getHeadsList().forEach(head -> heads.put(head.getConversation(), head));
    }
    for (Outcome asked : request.asked) {
      Lack lack = asked.lack();
      lack.pulling = false;
      answered.accept(
          new Outcome(
              lack,
              asked.proposedAsked(),
              asked.targetAsked(),
              asked.inquiry(),
              heads.get(lack.conversation),
              request.last != null && request.last.getRecovering(),
              request.problem));
      // The cursor cannot pass it, so it goes before those that were listed later.
      if (ordinary.contains(lack)) {
        ordinary.addFirst(lack);
      }
    }
    sender.request();
  }

  private void watch() {
    for (Request request : List.copyOf(requests.values())) {
      // The peer answers ordinary pulls in turn, so one may wait while history arrives for others.
      long heard =
          request.last != null || request.urgent ? request.heardNanos : latestHeard(request);
      long left = heard + patience(request) - loop.nanos();
      if (left > 0) {
        watch.within(left);
      } else {
        // Requests that were on their way together are lost together, and that counts once.
        if (request.last == null && request.timeoutsBefore == timeouts) {
          timeouts++;
        }
        finish(request);
      }
    }
    sender.request();
  }

  private long latestHeard(Request request) {
    long waited = Math.min(lastHistoryNanos - request.heardNanos, LONGEST_PATIENCE_NANOS);
    return request.heardNanos + Math.max(0, waited);
  }

  private long patience(Request request) {
    if (request.last != null) {
      return link.reorderNanos();
    }
    long first = 3 * link.timeoutNanos() + (request.urgent ? 0 : ORDINARY_PATIENCE_NANOS);
    return Nanos.backoff(first, timeouts, LONGEST_PATIENCE_NANOS);
  }

  private long count(boolean isUrgent) {
    return requests.values().stream().filter(request -> request.urgent == isUrgent).count();
  }
}
