package org.lattice.domain.host;

import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Delta;
import org.lattice.document.Names;
import org.lattice.document.WriterId;
import org.lattice.domain.ledger.Book;
import org.lattice.domain.ledger.Office;
import org.lattice.domain.ledger.Rounds;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Order;
import org.lattice.domain.schedule.Alarm;
import org.lattice.trust.proto.TrustProto.Proof;

/**
 * Lines up authenticated deltas for the log: each writer's in number order, without repeats, and a
 * backlog in slices, so that it delays nobody who is typing.
 *
 * <p>Whatever it drops is "not now": senders try again until the history or a refusal answers them.
 */
final class Intake implements Rounds.Source {
  /** What a round takes from each writer however many are waiting, and from all backlogs. */
  private static final int LIVE_DELTAS = 4;

  private static final int BACKLOG_DELTAS = 128;
  private static final int ROUND_BYTES = 512 << 10;
  private static final int MOST_AHEAD = 4096;
  private static final long DOMAIN_BYTES = 16 << 20;
  private static final long TOTAL_BYTES = 96 << 20;
  private static final int DELTA_OVERHEAD_BYTES = 400;
  private static final long IDLE_NANOS = 10 * SECOND;

  private final Office office;
  private final BooleanSupplier takesEdits;
  private final Map<Key, Lane> lanes = new LinkedHashMap<>();
  private final LinkedHashSet<Lane> ready = new LinkedHashSet<>();
  private final Map<String, Long> bytesByDomain = new HashMap<>();
  private final Alarm sweep;
  private long bytes;

  private record Key(String conversation, WriterId writer) {}

  /** One writer's deltas on their way into the log. */
  static final class Lane {
    final String conversation;
    final WriterId writer;
    private final String domain;
    private final TreeMap<Long, Order> waiting = new TreeMap<>();
    private long proposed;
    private long received;
    private long progressNanos;
    boolean gapWatched;

    private Lane(Key key) {
      this.conversation = key.conversation();
      this.writer = key.writer();
      this.domain = Names.domainOf(writer.author());
    }

    /** The number up to which no delta is missing. */
    long received() {
      return received;
    }

    boolean hasGap() {
      return !waiting.isEmpty() && waiting.lastKey() > received;
    }
  }

  Intake(Office office, BooleanSupplier takesEdits) {
    this.office = office;
    this.takesEdits = takesEdits;
    this.sweep = new Alarm(office.loop(), this::sweep);
    office.rounds().register(this);
  }

  /** Returns the writer's lane, or null if the domain takes no edits for now. */
  @Nullable Lane offer(Book book, Delta delta, @Nullable Proof proof) {
    if (!takesEdits.getAsBoolean()) {
      return null;
    }
    Lane lane = lanes.computeIfAbsent(new Key(book.id(), delta.writer()), this::open);
    long saved = office.ledger().documents().of(book).lastNumber(delta.writer());
    while (!lane.waiting.isEmpty() && lane.waiting.firstKey() <= saved) {
      take(lane);
    }
    lane.proposed = Math.max(lane.proposed, saved);
    lane.received = Math.max(lane.received, saved);
    long number = delta.number();
    if (number > lane.received
        && number <= lane.proposed + MOST_AHEAD
        && !lane.waiting.containsKey(number)
        && hasRoom(lane, number)) {
      Order.Builder order = order(delta);
      if (proof != null) {
        order.setProof(proof);
      }
      lane.waiting.put(number, order.build());
      count(lane, delta.bytes().size() + DELTA_OVERHEAD_BYTES);
    }
    while (lane.waiting.containsKey(lane.received + 1)) {
      lane.received++;
    }
    if (lane.received > lane.proposed) {
      ready.add(lane);
      office.rounds().request();
    }
    return lane;
  }

  /** Logs a delta that its writer's refusal covers, so that its text is kept. */
  void keep(Book book, Delta delta) {
    office.rounds().add(command(book.id(), order(delta).build()));
  }

  /** The writer's later deltas will never be applied. */
  void refused(Book book, WriterId writer) {
    Lane lane = lanes.remove(new Key(book.id(), writer));
    while (lane != null && !lane.waiting.isEmpty()) {
      Order order = take(lane);
      if (!order.hasProof()) {
        office.rounds().add(command(book.id(), order));
      }
    }
    ready.remove(lane);
  }

  @Override
  public boolean addSlice() {
    int turns = ready.size();
    int share = Math.max(LIVE_DELTAS, BACKLOG_DELTAS / Math.max(1, turns));
    long budget = office.rounds().overloaded() ? 0 : ROUND_BYTES;
    for (; turns > 0 && budget > 0; turns--) {
      Lane lane = ready.removeFirst();
      for (int i = 0; i < share && budget > 0 && lane.proposed < lane.received; i++) {
        Order order = take(lane);
        lane.proposed++;
        budget -= order.getDelta().size();
        office.rounds().add(command(lane.conversation, order));
      }
      lane.progressNanos = office.loop().nanos();
      if (lane.proposed < lane.received) {
        ready.add(lane);
      }
    }
    return !ready.isEmpty();
  }

  /** A writer with nothing waiting always has room, so a domain's backlog stops no live typing. */
  private boolean hasRoom(Lane lane, long number) {
    return bytes < TOTAL_BYTES
        && (number == lane.proposed + 1
            || bytesByDomain.getOrDefault(lane.domain, 0L) < DOMAIN_BYTES);
  }

  private Lane open(Key key) {
    Lane lane = new Lane(key);
    lane.progressNanos = office.loop().nanos();
    sweep.within(IDLE_NANOS);
    return lane;
  }

  private Order take(Lane lane) {
    Order order = lane.waiting.pollFirstEntry().getValue();
    count(lane, -order.getDelta().size() - DELTA_OVERHEAD_BYTES);
    return order;
  }

  private void count(Lane lane, long change) {
    bytes += change;
    bytesByDomain.merge(lane.domain, change, Long::sum);
  }

  private void sweep() {
    long now = office.loop().nanos();
    for (var all = lanes.values().iterator(); all.hasNext(); ) {
      Lane lane = all.next();
      if (now - lane.progressNanos >= IDLE_NANOS && !ready.contains(lane)) {
        while (!lane.waiting.isEmpty()) {
          take(lane);
        }
        all.remove();
      }
    }
    if (!lanes.isEmpty()) {
      sweep.within(IDLE_NANOS);
    }
  }

  private Order.Builder order(Delta delta) {
    return Order.newBuilder().setDelta(delta.bytes()).setTimeMs(office.loop().wallMillis());
  }

  private static Command command(String conversation, Order order) {
    return Command.newBuilder().setConversation(conversation).setOrder(order).build();
  }
}
