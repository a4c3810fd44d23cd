package org.lattice.domain.host;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Delta;
import org.lattice.document.Names;
import org.lattice.document.WriterId;
import org.lattice.domain.ledger.Book;
import org.lattice.domain.ledger.Office;
import org.lattice.domain.ledger.Rounds;
import org.lattice.domain.link.PacedSender;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Order;
import org.lattice.domain.schedule.Alarm;
import org.lattice.platform.LruMap;
import org.lattice.platform.meter.Stage;
import org.lattice.trust.proto.TrustProto.Proof;

/**
 * Lines up authenticated deltas for the log: each writer's in number order, without repeats, and a
 * backlog or a run of pastes in slices, so that it delays nobody who is typing.
 *
 * <p>Whatever it drops is "not now": senders try again until the history or a refusal answers them.
 */
final class Intake implements Rounds.Source {
  /** A writer with more waiting than this has a backlog. */
  private static final int LIVE_DELTAS = 16;

  /** Consecutive deltas of one writer share a signature, and compress well. */
  private static final int SLICE_DELTAS = 32;

  private static final int KEYSTROKE_BYTES = 256;
  private static final int PASTE_BYTES = 4 << 10;
  private static final int ROUND_BYTES = 512 << 10;
  private static final int ROUND_PASTE_BYTES = 128 << 10;
  private static final int MOST_PASTERS = 4096;
  private static final int MOST_AHEAD = 4096;
  private static final long DOMAIN_BYTES = 16 << 20;
  private static final long TOTAL_BYTES = 96 << 20;
  private static final long ASSURED_BYTES = 64 << 10;
  private static final int DOMAIN_WRITERS = 32_768;
  private static final int DOMAIN_ROUND_DELTAS = 1024;
  private static final int DELTA_OVERHEAD_BYTES = 400;
  private static final long IDLE_NANOS = 10 * SECOND;

  private final Office office;
  private final PacedSender paced;
  private final BooleanSupplier takesEdits;
  private final Map<String, Sender> senders = new LinkedHashMap<>();
  private final LinkedHashSet<Sender> ready = new LinkedHashSet<>();
  private final Alarm sweep;
  private final Rests rests;
  private final Stage waits;

  /** When each account last had a paste logged, as a count of pastes. */
  private final Map<String, Long> pasteTurns = new LruMap<>(MOST_PASTERS);

  private final Comparator<Lane> pasteOrder =
      Comparator.<Lane>comparingLong(lane -> pasteTurns.getOrDefault(lane.writer.author(), 0L))
          .thenComparingLong(lane -> lane.progressNanos);

  /** The conversations with deltas in the round that is being made. */
  private final Set<String> inRound = new LinkedHashSet<>();

  private long bytes;
  private long lastPasteTurn;

  private record Key(String conversation, WriterId writer) {}

  /** One domain's writers. Domains take turns, however many writers each has. */
  private static final class Sender {
    /** Least recently used first. */
    final LinkedHashMap<Key, Lane> lanes = new LinkedHashMap<>(16, 0.75f, true);

    final LinkedHashSet<Lane> ready = new LinkedHashSet<>();
    long bytes;
  }

  /** One writer's deltas on their way into the log. */
  static final class Lane {
    final String conversation;
    final WriterId writer;
    private final Sender sender;
    private final TreeMap<Long, Order> waiting = new TreeMap<>();
    private long proposed;
    private long received;
    private long progressNanos;

    /** How many deltas of a backlog may go in the next round, whatever the pace. */
    private int earned;

    private Lane(Key key, Sender sender) {
      this.conversation = key.conversation();
      this.writer = key.writer();
      this.sender = sender;
    }

    /** The number up to which no delta is missing. */
    long received() {
      return received;
    }

    private boolean isAtKeystroke() {
      return proposed < received && !isAtPaste();
    }

    private boolean isAtPaste() {
      return proposed < received && waiting.firstEntry().getValue().getDelta().size() > PASTE_BYTES;
    }

    /** Short backlogs go first, so that most writers are soon live again. None waits for ever. */
    private long dueNanos() {
      return progressNanos + Math.min(received - proposed, 100) * 20 * MILLI;
    }
  }

  Intake(Office office, PacedSender paced, BooleanSupplier takesEdits) {
    this.paced = paced;
    this.office = office;
    this.waits = office.loop().meters().stage("wait_to_be_ordered");
    this.takesEdits = takesEdits;
    this.sweep = new Alarm(office.loop(), this::sweep);
    this.rests = new Rests(office.loop(), this::restEnded);
    office.rounds().register(this);
  }

  /** It is not while a restored host recovers its history. */
  boolean isOpen() {
    return takesEdits.getAsBoolean();
  }

  /** Returns the writer's lane, or null if the delta must wait for now. */
  @Nullable Lane offer(Book book, Delta delta, @Nullable Proof proof, boolean backlog) {
    boolean now = isOpen() && office.ledger().library().mayLoad(book, delta.writer().author());
    Lane lane = now ? lane(new Key(book.id(), delta.writer())) : null;
    if (lane == null) {
      return null;
    }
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
      waits.begin(delta.writer().id() + number);
      count(lane, delta.bytes().size() + DELTA_OVERHEAD_BYTES);
      if (!backlog && delta.bytes().size() <= KEYSTROKE_BYTES) {
        // A backlog must shrink faster than its writer types, however low the pace falls.
        lane.earned = Math.min(LIVE_DELTAS, lane.earned + 2);
      }
    }
    while (lane.waiting.containsKey(lane.received + 1)) {
      lane.received++;
    }
    if (lane.received > lane.proposed) {
      lane.sender.ready.add(lane);
      ready.add(lane.sender);
      if (!rests.isResting(lane.conversation)) {
        office.rounds().request();
      }
    }
    return lane;
  }

  /** The lane of a writer of this domain, if it has been active lately. */
  @Nullable Lane find(String domain, String conversation, WriterId writer) {
    Sender sender = senders.get(domain);
    return sender == null ? null : sender.lanes.get(new Key(conversation, writer));
  }

  /** Logs a delta that its writer's refusal covers, so that its text is kept. */
  void keep(Book book, Delta delta) {
    office.rounds().add(command(book.id(), order(delta).build()));
  }

  /** The writer's later deltas will never be applied. */
  void refused(Book book, WriterId writer) {
    Sender sender = senders.get(Names.domainOf(writer.author()));
    Lane lane = sender == null ? null : sender.lanes.remove(new Key(book.id(), writer));
    if (lane == null) {
      return;
    }
    while (!lane.waiting.isEmpty()) {
      Order order = take(lane);
      if (!order.hasProof()) {
        office.rounds().add(command(book.id(), order));
      }
    }
    lane.sender.ready.remove(lane);
  }

  @Override
  public boolean addSlice() {
    long budget = office.rounds().overloaded() ? 0 : ROUND_BYTES;
    List<Lane> backlogs = new ArrayList<>(0);
    List<Lane> pastes = new ArrayList<>(0);
    for (int turns = ready.size(); turns > 0 && budget > 0; turns--) {
      Sender sender = ready.removeFirst();
      budget -= addLive(sender, budget, backlogs, pastes);
      ready.add(sender);
    }
    budget -= addPastes(pastes);
    addBacklogs(backlogs, budget);
    ready.removeIf(sender -> sender.ready.isEmpty());
    inRound.forEach(id -> rests.start(office.book(id), office.rounds().gapNanos()));
    inRound.clear();
    return ready.stream()
        .flatMap(sender -> sender.ready.stream())
        .anyMatch(lane -> !rests.isResting(lane.conversation));
  }

  private void restEnded() {
    if (!ready.isEmpty()) {
      office.rounds().request();
    }
  }

  /** Gives each of a domain's writers a turn, or sets it aside. Returns the bytes added. */
  private long addLive(Sender sender, long budget, List<Lane> backlogs, List<Lane> pastes) {
    long added = 0;
    long left = DOMAIN_ROUND_DELTAS;
    for (int turns = sender.ready.size(); turns > 0 && added < budget && left > 0; turns--) {
      Lane lane = sender.ready.removeFirst();
      sender.ready.add(lane);
      if (rests.isResting(lane.conversation)) {
        continue;
      }
      long waiting = lane.received - lane.proposed;
      int most = waiting > LIVE_DELTAS ? lane.earned : LIVE_DELTAS;
      lane.earned = 0;
      for (int i = 0; i < most && added < budget && lane.isAtKeystroke(); i++) {
        added += propose(lane, 1, budget - added);
      }
      left -= lane.isAtPaste() ? 0 : Math.min(waiting, LIVE_DELTAS);
      if (waiting > LIVE_DELTAS) {
        backlogs.add(lane);
      } else if (lane.isAtPaste()) {
        pastes.add(lane);
      }
    }
    return added;
  }

  /** Accounts take turns, however many writers each has. Returns the bytes added. */
  private long addPastes(List<Lane> pastes) {
    long added = 0;
    while (added < ROUND_PASTE_BYTES && !pastes.isEmpty()) {
      Lane lane = Collections.min(pastes, pasteOrder);
      pasteTurns.put(lane.writer.author(), ++lastPasteTurn);
      added += propose(lane, 1, ROUND_PASTE_BYTES);
      if (!lane.isAtPaste()) {
        pastes.remove(lane);
      }
    }
    return added;
  }

  /** Keystrokes in the same conversation queue behind a backlog, so it goes only as it is sent. */
  private void addBacklogs(List<Lane> backlogs, long budget) {
    backlogs.sort((a, b) -> Long.signum(a.dueNanos() - b.dueNanos()));
    // However many are behind, they must gain on what is being typed.
    long left = Math.max(SLICE_DELTAS, 3L * backlogs.size() / 2);
    for (Lane lane : backlogs) {
      if (left <= 0 || budget <= 0 || !paced.hasRoom()) {
        return;
      }
      long before = lane.proposed;
      long added = propose(lane, SLICE_DELTAS, budget);
      left -= lane.proposed - before;
      budget -= added;
    }
  }

  /** Returns the bytes added. */
  private long propose(Lane lane, int most, long budget) {
    long added = 0;
    for (int i = 0; i < most && added < budget && lane.proposed < lane.received; i++) {
      Order order = take(lane);
      lane.proposed++;
      waits.end(lane.writer.id() + lane.proposed);
      added += order.getDelta().size();
      office.rounds().add(command(lane.conversation, order));
    }
    if (added > 0) {
      lane.progressNanos = office.loop().nanos();
      inRound.add(lane.conversation);
    }
    if (lane.proposed >= lane.received) {
      lane.sender.ready.remove(lane);
    }
    return added;
  }

  /** A writer's next delta has room of its own, so a backlog stops no live typing. */
  private boolean hasRoom(Lane lane, long number) {
    long own = lane.sender.bytes;
    return (bytes < TOTAL_BYTES || own < ASSURED_BYTES)
        && own < (number == lane.proposed + 1 ? 2 * DOMAIN_BYTES : DOMAIN_BYTES);
  }

  /** Null if the writer's domain has too many others waiting. */
  private @Nullable Lane lane(Key key) {
    Sender sender =
        senders.computeIfAbsent(Names.domainOf(key.writer().author()), _ -> new Sender());
    Lane lane = sender.lanes.get(key);
    if (lane == null) {
      if (sender.lanes.size() >= DOMAIN_WRITERS) {
        Lane oldest = sender.lanes.firstEntry().getValue();
        if (sender.ready.contains(oldest)) {
          return null;
        }
        empty(sender.lanes.pollFirstEntry().getValue());
      }
      lane = new Lane(key, sender);
      lane.progressNanos = office.loop().nanos();
      sender.lanes.put(key, lane);
      sweep.within(IDLE_NANOS);
    }
    return lane;
  }

  private void empty(Lane lane) {
    while (!lane.waiting.isEmpty()) {
      take(lane);
    }
  }

  private Order take(Lane lane) {
    Order order = lane.waiting.pollFirstEntry().getValue();
    count(lane, -order.getDelta().size() - DELTA_OVERHEAD_BYTES);
    return order;
  }

  private void count(Lane lane, long change) {
    bytes += change;
    lane.sender.bytes += change;
  }

  private void sweep() {
    long now = office.loop().nanos();
    for (Sender sender : senders.values()) {
      for (var all = sender.lanes.values().iterator(); all.hasNext(); ) {
        Lane lane = all.next();
        if (now - lane.progressNanos >= IDLE_NANOS && !sender.ready.contains(lane)) {
          empty(lane);
          all.remove();
        }
      }
    }
    senders.values().removeIf(sender -> sender.lanes.isEmpty());
    if (!senders.isEmpty()) {
      sweep.within(IDLE_NANOS);
    }
  }

  private Order.Builder order(Delta delta) {
    return office.time().stamp(Order.newBuilder().setDelta(delta.bytes()));
  }

  private static Command command(String conversation, Order order) {
    return Command.newBuilder().setConversation(conversation).setOrder(order).build();
  }
}
