package org.lattice.domain.host;

import static java.util.Objects.requireNonNull;
import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Entry;
import org.lattice.document.Excess;
import org.lattice.document.Limits;
import org.lattice.document.Names;
import org.lattice.document.NoRoomException;
import org.lattice.document.Op;
import org.lattice.document.Refusal;
import org.lattice.document.Role;
import org.lattice.document.WriterId;
import org.lattice.domain.budget.Commons;
import org.lattice.domain.budget.Loads;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Epochs;
import org.lattice.domain.ledger.LeaderTerm;
import org.lattice.domain.ledger.Prerequisites;
import org.lattice.domain.ledger.Refusals;
import org.lattice.domain.ledger.Rounds;
import org.lattice.domain.ledger.Timekeeper;
import org.lattice.domain.link.PeerChannels;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Order;
import org.lattice.domain.tracing.Tracing;
import org.lattice.platform.Alarm;
import org.lattice.platform.LruMap;
import org.lattice.platform.meter.Probe;
import org.lattice.platform.meter.Sampling;
import org.lattice.platform.meter.Stage;
import org.lattice.protocol.Segment;
import org.lattice.trust.proto.TrustProto.Proof;

/**
 * Lines up authenticated deltas for the log: each writer's in number order, without repeats, and a
 * backlog or a run of pastes or long formats in slices, so that it delays nobody who is typing.
 *
 * <p>Whatever it drops is "not now": senders try again until the history or a refusal answers them.
 */
final class Intake implements Rounds.Source {
  /** A writer with more waiting than this has a backlog. */
  static final int LIVE_DELTAS = 16;

  /** Consecutive deltas of one writer share a signature, and compress well. */
  private static final int SLICE_DELTAS = 32;

  /** About ten milliseconds of the loop. */
  private static final int ROUND_BACKLOG_DELTAS = 768;

  /** A delta for other domains is also signed and sent, and their keystrokes have less to spare. */
  private static final int FEDERATED_WEIGHT = 3;

  private static final int KEYSTROKE_BYTES = 256;
  private static final int PASTE_BYTES = 4 << 10;
  private static final int ROUND_BYTES = 512 << 10;
  private static final int ROUND_PASTE_BYTES = 128 << 10;
  private static final int MOST_PASTERS = 4096;
  private static final int EFFORT_PER_BYTE = 4;

  /** Deltas with long work then hold every node's loop for about a quarter of the time. */
  private static final long WORK_BYTES_PER_SECOND = 8 << 20;

  /** A change of participants may write the list of member domains anew. */
  private static final int MEMBER_BYTES = 4;

  private static final int MOST_AHEAD = 4096;
  private static final long DOMAIN_BYTES = 16 << 20;
  private static final long TOTAL_BYTES = 96 << 20;
  private static final long ASSURED_BYTES = 64 << 10;
  private static final int DOMAIN_WRITERS = 32_768;
  private static final int DOMAIN_ROUND_DELTAS = 1024;
  private static final int DELTA_OVERHEAD_BYTES = 400;
  private static final long IDLE_NANOS = 10 * SECOND;

  private final LeaderTerm term;
  private final Timekeeper time;
  private final PeerChannels links;
  private final BooleanSupplier takesEdits;
  private final Map<String, Sender> senders = new LinkedHashMap<>();
  private final LinkedHashSet<Sender> ready = new LinkedHashSet<>();
  private final LocalLines lines = new LocalLines();
  private final Alarm sweep;

  private final Alarm rest;

  private final RoundSpacing spacing;

  private final EditorRoom editorRoom = new EditorRoom();
  private final Stage waits;
  private final Commons.Stake stake;

  /** When each account last had a paste logged, as a count of pastes. */
  private final Map<String, Long> pasteTurns = new LruMap<>(MOST_PASTERS);

  private final Comparator<WriterQueue> pasteOrder =
      Comparator.<WriterQueue>comparingLong(
              queue -> pasteTurns.getOrDefault(queue.writer.author(), 0L))
          .thenComparingLong(queue -> queue.progressNanos);

  /**
   * The queues that wait for another writer's first delta to be saved or refused, by that writer.
   */
  private final Map<Key, WriterQueue> behind = new HashMap<>();

  /** The conversations with deltas in the round that is being made. */
  private final Set<String> inRound = new LinkedHashSet<>();

  /** What their large documents weigh. Every node has them in memory together. */
  private long roundWeight;

  private long bytes;
  private long lastPasteTurn;
  private long restEndNanos;
  private @Nullable Key restingFor;
  private long leftWaitingNanos;

  private record Key(String conversation, WriterId writer) {}

  /**
   * {@code work} is what a delta takes besides its size, counted as so many more bytes. {@code
   * editorBytes} is what it has of the {@link EditorRoom}. Only this domain's have a {@code place}.
   */
  private record Waiting(
      Order order, long work, long editorBytes, LocalLines.@Nullable Place place) {
    long cost() {
      return order.getDelta().size() + work;
    }
  }

  /** One domain's writers. Domains take turns, however many writers each has. */
  private static final class Sender {
    /** Least recently used first. */
    final LinkedHashMap<Key, WriterQueue> queues = new LinkedHashMap<>(16, 0.75f, true);

    final LinkedHashSet<WriterQueue> ready = new LinkedHashSet<>();
    long bytes;
  }

  /** One writer's deltas on their way into the log. */
  static final class WriterQueue {
    final String conversation;
    final WriterId writer;
    private final Sender sender;
    private final TreeMap<Long, Waiting> waiting = new TreeMap<>();
    private long proposed;
    private long received;
    private long progressNanos;

    /** Its key in {@link #behind}. */
    private @Nullable Key follows;

    /** When it went to the back of its domain's line. */
    private long linedUpNanos;

    /** That of its document, if that is large. */
    private long weight;

    /** Whether its deltas are sent on to other domains. */
    private boolean federated;

    /** How many deltas of a backlog may go in the next round, whatever the pace. */
    private int earned;

    private WriterQueue(Key key, Sender sender) {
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
      return proposed < received && waiting.firstEntry().getValue().cost() > PASTE_BYTES;
    }

    private boolean isAtLongWork() {
      return proposed < received && waiting.firstEntry().getValue().work() > PASTE_BYTES;
    }

    private boolean isOutOfTurn() {
      LocalLines.Place place = waiting.isEmpty() ? null : waiting.firstEntry().getValue().place;
      return place != null && place.mustWait();
    }

    /** Short backlogs go first, so that most writers are soon live again. None waits for ever. */
    private long dueNanos() {
      return progressNanos + Math.min(received - proposed, 100) * 20 * MILLI;
    }
  }

  Intake(
      LeaderTerm term,
      Timekeeper time,
      PeerChannels links,
      Publisher publisher,
      BooleanSupplier takesEdits) {
    this.links = links;
    this.term = term;
    this.time = time;
    this.waits = term.loop().meters().stage("wait_to_be_ordered");
    this.stake = term.buffer("intake", TOTAL_BYTES);
    this.takesEdits = takesEdits;

    this.sweep = new Alarm(term.loop(), this::sweep);
    this.rest = new Alarm(term.loop(), this::spacingEnded);
    this.restEndNanos = term.loop().nanos();
    this.spacing = new RoundSpacing(term.loop(), publisher, this::spacingEnded);
    term.rounds().register(this);
  }

  /** It is not while a restored host recovers its history, unless the conversation is newer. */
  boolean isOpen(ConversationCopy copy) {
    return takesEdits.getAsBoolean() || Epochs.isNewSinceRestore(term.ledger(), copy.id());
  }

  /** A delta of this domain's. Returns its writer's queue, or null if it must wait for now. */
  @Nullable WriterQueue offer(ConversationCopy copy, Delta delta) {
    return offer(
        copy,
        delta,
        null,
        false,
        null,
        term.ledger().groups().namedOf(copy, delta.writer().author()));
  }

  /** A first delta waits until that of the writer that it {@code follows} is answered. */
  @Nullable WriterQueue offer(
      ConversationCopy copy,
      Delta delta,
      @Nullable Proof proof,
      boolean backlog,
      @Nullable WriterId follows,
      List<String> groups) {
    // A document that does not load here would end every node that applied the delta.
    boolean now =
        isOpen(copy)
            && term.ledger().documents().canLoad(copy)
            && term.ledger().cache().mayLoad(copy, delta.writer().author())
            && term.loop().attempt(() -> loadAsEveryNodeMust(copy));
    WriterQueue queue = now ? queue(new Key(copy.id(), delta.writer())) : null;
    if (queue == null) {
      return null;
    }
    Conversation document = term.ledger().documents().of(copy);
    long saved = document.lastNumber(delta.writer());
    while (!queue.waiting.isEmpty() && queue.waiting.firstKey() <= saved) {
      take(queue);
    }
    queue.proposed = Math.max(queue.proposed, saved);
    queue.received = Math.max(queue.received, saved);
    long number = delta.number();
    String author = delta.writer().author();
    long editors = number > queue.received ? document.editorGrowth(delta) : 0;
    Refusal cause = number > queue.received ? Excess.of(delta) : null;
    if (cause == null) {
      cause = EditorRoom.refusal(document, author, editors);
    }
    if (cause == null && queue.received == 0) {
      cause = Prerequisites.unmet(term.ledger(), copy, delta);
    }
    if (cause != null) {
      if (number == saved + 1) {
        refuse(copy, delta, cause);
      }
      return null;
    }
    boolean early =
        number == 1
            && follows != null
            && queue.received == 0
            && document.lastNumber(follows) == 0
            && term.ledger().refusals().of(copy, follows) == null;
    if (number > queue.received
        && number <= queue.proposed + MOST_AHEAD
        && !queue.waiting.containsKey(number)
        && hasRoom(queue, number)
        && editorRoom.take(document, author, editors)) {

      Order.Builder order = order(delta, document.keyTimeMillis());
      if (proof != null) {
        order.setProof(proof);
      }
      if (!groups.isEmpty() && document.hasGroups()) {
        groups.stream()
            .limit(Limits.GROUPS_OF_A_DOMAIN)
            .filter(group -> document.role(group) != null)
            .forEach(order::addGroups);
      }
      var place = proof == null ? lines.new Place(copy.id(), delta) : null;
      queue.waiting.put(
          number, new Waiting(order.build(), work(copy, document, delta), editors, place));
      waits.begin(delta.writer().id() + number);
      Tracing.mark(term.loop(), Probe.LINED_UP, delta);
      count(queue, delta.bytes().size() + DELTA_OVERHEAD_BYTES);
      if (!backlog && delta.bytes().size() <= KEYSTROKE_BYTES) {
        // A backlog must shrink faster than its writer types, however low the pace falls.
        queue.earned = Math.min(LIVE_DELTAS, queue.earned + 2);
      }
    }
    queue.weight = document.weight() < Loads.LARGE_BYTES ? 0 : document.weight();
    queue.federated = copy.members().count() > 1;
    if (number == 1) {
      stopFollowing(queue);
      if (early) {
        queue.follows = new Key(copy.id(), requireNonNull(follows));
        behind.put(queue.follows, queue);
      }
    }
    if (queue.follows == null) {
      lineUp(queue);
    }
    return queue;
  }

  void appended(ConversationCopy copy, Segment segment) {
    if (!behind.isEmpty() && copy.hosted()) {
      for (Entry entry : segment.entries()) {
        answered(copy, entry.delta().writer());
      }
    }
  }

  private void answered(ConversationCopy copy, WriterId writer) {
    WriterQueue next = behind.get(new Key(copy.id(), writer));
    if (next != null) {
      stopFollowing(next);
      lineUp(next);
    }
  }

  private void stopFollowing(WriterQueue queue) {
    if (queue.follows != null) {
      behind.remove(queue.follows, queue);
      queue.follows = null;
    }
  }

  private void lineUp(WriterQueue queue) {
    for (Waiting next; (next = queue.waiting.get(queue.received + 1)) != null; ) {
      queue.received++;
      if (next.place != null) {
        next.place.join();
      }
    }
    if (queue.received > queue.proposed) {
      if (queue.sender.ready.add(queue)) {
        queue.linedUpNanos = term.loop().nanos();
      }
      ready.add(queue.sender);
      if (mustWait(queue)) {
        return;
      }
      if (queue.federated) {
        term.rounds().request();
      } else {
        term.rounds().requestLocal();
      }
    }
  }

  private void loadAsEveryNodeMust(ConversationCopy copy) {
    long mostBulk = term.ledger().cache().commons().smallest().shownBulkBytes();
    if (!term.ledger().documents().of(copy).fitsIn(mostBulk)) {
      throw new NoRoomException(copy.id());
    }
  }

  /** The queue of a writer of this domain, if it has been active lately. */
  @Nullable WriterQueue find(String domain, String conversation, WriterId writer) {
    Sender sender = senders.get(domain);
    return sender == null ? null : sender.queues.get(new Key(conversation, writer));
  }

  /** Logs a delta that its writer's refusal covers, so that its text is kept. */
  void keep(ConversationCopy copy, Delta delta) {
    term.rounds().add(command(copy.id(), order(delta, 0).build()));
  }

  /** Logs a refusal that no replica has to decide, and behind it the text of a local author. */
  void refuse(ConversationCopy copy, Delta delta, Refusal cause) {
    var refusal = Refusals.refusal(copy, delta, cause.code(), cause.getMessage());
    term.rounds().add(Command.newBuilder().setConversation(copy.id()).setRefusal(refusal).build());
    if (Names.isAt(delta.writer().author(), copy.host())) {
      keep(copy, delta);
    }
  }

  /** The writer's later deltas will never be applied. */
  void refused(ConversationCopy copy, WriterId writer) {
    answered(copy, writer);
    if (new Key(copy.id(), writer).equals(restingFor) && !mayEdit(copy, writer.author())) {
      restEndNanos = term.loop().nanos(); // None of the work that it claimed was done.
      rest.after(0);
    }
    Sender sender = senders.get(Names.domainOf(writer.author()));
    WriterQueue queue = sender == null ? null : sender.queues.remove(new Key(copy.id(), writer));
    if (queue == null) {
      return;
    }
    stopFollowing(queue);
    while (!queue.waiting.isEmpty()) {
      Order order = take(queue).order();
      if (!order.hasProof()) {
        term.rounds().add(command(copy.id(), order));
      }
    }
    queue.sender.ready.remove(queue);
  }

  private boolean mayEdit(ConversationCopy copy, String author) {
    if (copy.unloadedWeight() > 0) {
      return true; // Finding out is not worth a load.
    }
    Role role = term.ledger().documents().of(copy).mostRole(author);
    return role != null && role != Role.READER;
  }

  @Override
  public boolean addSlice() {
    long budget = term.rounds().overloaded() ? 0 : ROUND_BYTES;
    List<WriterQueue> backlogs = new ArrayList<>(0);
    List<WriterQueue> pastes = new ArrayList<>(0);
    leftWaitingNanos = 0;
    for (int turns = ready.size(); turns > 0 && budget > 0; turns--) {
      Sender sender = ready.removeFirst();
      budget -= addLive(sender, budget, backlogs, pastes);
      ready.add(sender);
    }
    budget -= addPastes(pastes);
    addBacklogs(backlogs, budget);
    ready.removeIf(sender -> sender.ready.isEmpty());
    inRound.forEach(id -> spacing.start(term.ledger().conversation(id), term.rounds().gapNanos()));
    inRound.clear();
    roundWeight = 0;
    return ready.stream()
        .flatMap(sender -> sender.ready.stream())
        .anyMatch(queue -> !mustWait(queue));
  }

  @Override
  public long waitNanos() {
    return leftWaitingNanos;
  }

  private boolean mustWait(WriterQueue queue) {
    return spacing.mustWait(queue.conversation)
        || term.rounds().reservations().has(queue.conversation)
        || isResting(queue);
  }

  private boolean isResting(WriterQueue queue) {
    return (queue.isAtLongWork() && term.loop().nanos() - restEndNanos < 0)
        || queue.isOutOfTurn()
        || overfillsRound(queue);
  }

  private boolean overfillsRound(WriterQueue queue) {
    return queue.weight > 0
        && roundWeight > 0
        && !inRound.contains(queue.conversation)
        && roundWeight + queue.weight > term.ledger().cache().commons().smallest().cacheBytes();
  }

  private void spacingEnded() {
    if (!ready.isEmpty()) {
      term.rounds().request();
    }
  }

  /** Gives each of a domain's writers a turn, or sets it aside. Returns the bytes added. */
  private long addLive(
      Sender sender, long budget, List<WriterQueue> backlogs, List<WriterQueue> pastes) {
    long added = 0;
    long left = DOMAIN_ROUND_DELTAS;
    long now = term.loop().nanos();
    for (int turns = sender.ready.size(); turns > 0; turns--) {
      if (added >= budget || left <= 0) {
        leftWaitingNanos = Math.max(leftWaitingNanos, now - sender.ready.getFirst().linedUpNanos);
        break;
      }
      WriterQueue queue = sender.ready.removeFirst();
      sender.ready.add(queue);
      queue.linedUpNanos = now;
      if (mustWait(queue)) {
        continue;
      }
      long waiting = queue.received - queue.proposed;
      int most = waiting > LIVE_DELTAS ? queue.earned : LIVE_DELTAS;
      queue.earned = 0;
      for (int i = 0; i < most && added < budget && queue.isAtKeystroke(); i++) {
        added += propose(queue, 1, budget - added);
        left--;
      }
      if (waiting > LIVE_DELTAS && !queue.isAtLongWork()) {
        backlogs.add(queue);
      } else if (queue.isAtPaste()) {
        pastes.add(queue);
      }
    }
    return added;
  }

  /** Accounts take turns, however many writers each has. Returns the bytes added. */
  private long addPastes(List<WriterQueue> pastes) {
    long added = 0;
    while (added < ROUND_PASTE_BYTES && !pastes.isEmpty()) {
      WriterQueue queue = Collections.min(pastes, pasteOrder);
      pasteTurns.put(queue.writer.author(), ++lastPasteTurn);
      added += propose(queue, 1, ROUND_PASTE_BYTES);
      pastes.removeIf(other -> !other.isAtPaste() || isResting(other));
    }
    return added;
  }

  /** Keystrokes in the same conversation queue behind a backlog, so it goes only as it is sent. */
  private void addBacklogs(List<WriterQueue> backlogs, long budget) {
    backlogs.sort((a, b) -> Long.signum(a.dueNanos() - b.dueNanos()));
    // However many are behind, they must gain on what is being typed.
    long needed = 3L * backlogs.size() / 2;
    long taken = 0;
    long room = ROUND_BACKLOG_DELTAS;
    Set<String> sliced = new HashSet<>();
    for (WriterQueue queue : backlogs) {
      if ((taken >= needed && room <= 0) || budget <= 0) {
        return;
      }
      if ((!queue.federated || links.hasPacedRoom())
          && (sliced.add(queue.conversation) || taken < needed)) {
        long before = queue.proposed;
        budget -= propose(queue, SLICE_DELTAS, budget);
        taken += queue.proposed - before;
        room -= (queue.proposed - before) * (queue.federated ? FEDERATED_WEIGHT : 1);
      }
    }
  }

  /** Returns the bytes added. */
  private long propose(WriterQueue queue, int most, long budget) {
    long added = 0;
    for (int i = 0;
        i < most && added < budget && queue.proposed < queue.received && !isResting(queue);
        i++) {
      if (queue.isAtLongWork()) {
        long restNanos =
            queue.waiting.firstEntry().getValue().work() * SECOND / WORK_BYTES_PER_SECOND;
        restEndNanos = term.loop().nanos() + restNanos;
        restingFor = new Key(queue.conversation, queue.writer);
        rest.after(restNanos);
      }
      Waiting next = poll(queue);
      queue.proposed++;
      waits.end(queue.writer.id() + queue.proposed);
      term.rounds().traced().add(Sampling.id(queue.writer.id(), queue.proposed));
      added += next.cost();
      term.rounds()
          .add(
              command(queue.conversation, next.order()),
              next.editorBytes() == 0
                  ? null
                  : () -> editorRoom.release(queue.conversation, next.editorBytes()));
    }
    if (added > 0) {
      queue.progressNanos = term.loop().nanos();
      roundWeight += inRound.add(queue.conversation) ? queue.weight : 0;
    }
    if (queue.proposed >= queue.received) {
      queue.sender.ready.remove(queue);
    }
    return added;
  }

  /** A writer's next delta has room of its own, so a backlog stops no live typing. */
  private boolean hasRoom(WriterQueue queue, long number) {
    long own = queue.sender.bytes;
    return (bytes < stake.mostBytes() || own < ASSURED_BYTES)
        && own < (number == queue.proposed + 1 ? 2 * DOMAIN_BYTES : DOMAIN_BYTES);
  }

  /** Null if the writer's domain has too many others waiting. */
  private @Nullable WriterQueue queue(Key key) {
    Sender sender =
        senders.computeIfAbsent(Names.domainOf(key.writer().author()), _ -> new Sender());
    WriterQueue queue = sender.queues.get(key);
    if (queue == null) {
      if (sender.queues.size() >= DOMAIN_WRITERS) {
        WriterQueue oldest = sender.queues.firstEntry().getValue();
        if (sender.ready.contains(oldest)) {
          return null;
        }
        empty(sender.queues.pollFirstEntry().getValue());
      }
      queue = new WriterQueue(key, sender);
      queue.progressNanos = term.loop().nanos();
      sender.queues.put(key, queue);
      sweep.within(IDLE_NANOS);
    }
    return queue;
  }

  private void empty(WriterQueue queue) {
    stopFollowing(queue);
    while (!queue.waiting.isEmpty()) {
      take(queue);
    }
  }

  /** For a delta that will not be ordered. */
  private Waiting take(WriterQueue queue) {
    Waiting next = poll(queue);
    editorRoom.release(queue.conversation, next.editorBytes());
    return next;
  }

  private Waiting poll(WriterQueue queue) {
    Waiting next = queue.waiting.pollFirstEntry().getValue();
    if (next.place != null) {
      next.place.leave();
    }
    count(queue, -next.order().getDelta().size() - DELTA_OVERHEAD_BYTES);
    return next;
  }

  private static long work(ConversationCopy copy, Conversation document, Delta delta) {
    long work = document.effort(delta.ops()) / EFFORT_PER_BYTE;
    for (Op op : delta.ops()) {
      if (op instanceof Op.SetParticipant || op instanceof Op.RemoveParticipant) {
        return work + (long) MEMBER_BYTES * copy.members().count();
      }
    }
    return work;
  }

  private void count(WriterQueue queue, long change) {
    bytes += change;
    stake.holds(bytes);
    queue.sender.bytes += change;
  }

  private void sweep() {
    long now = term.loop().nanos();
    for (Sender sender : senders.values()) {
      for (var all = sender.queues.values().iterator(); all.hasNext(); ) {
        WriterQueue queue = all.next();
        if (now - queue.progressNanos >= IDLE_NANOS && !sender.ready.contains(queue)) {
          empty(queue);
          all.remove();
        }
      }
    }
    senders.values().removeIf(sender -> sender.queues.isEmpty());
    if (!senders.isEmpty()) {
      sweep.within(IDLE_NANOS);
    }
  }

  private Order.Builder order(Delta delta, long lastKeyMillis) {
    Order.Builder order = Order.newBuilder().setDelta(delta.bytes());
    // The log keeps a hosted conversation within what the smallest node can hold.
    long mostBulk = term.ledger().cache().commons().smallest().hostedBulkBytes();
    if (mostBulk != Long.MAX_VALUE) {
      order.setMostBulk(mostBulk);
    }
    return time.stamp(order, lastKeyMillis);
  }

  private static Command command(String conversation, Order order) {
    return Command.newBuilder().setConversation(conversation).setOrder(order).build();
  }
}
