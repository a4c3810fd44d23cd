package org.lattice.domain.host;

import static java.util.Objects.requireNonNull;
import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Blanks;
import org.lattice.document.Levels;
import org.lattice.domain.host.Unsent.Urgency;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Histories;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Members;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.link.Interest;
import org.lattice.domain.link.PacedSender;
import org.lattice.domain.link.PeerChannel;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;
import org.lattice.protocol.Segment;
import org.lattice.protocol.proto.FederationProto.Answer;
import org.lattice.protocol.proto.FederationProto.Head;
import org.lattice.protocol.proto.FederationProto.Listing;
import org.lattice.protocol.proto.FederationProto.Packet;
import org.lattice.protocol.proto.FederationProto.Traffic;
import org.lattice.protocol.proto.FederationProto.Want;

/**
 * All history that goes to one peer during one connection. It queues no bytes: it knows which
 * conversations have versions that it has not sent, and whenever the link has room it sends the
 * most urgent, from there to the head. Keystrokes, gathered changes, repairs and backfill differ
 * only in urgency, and a slow peer gets larger segments, not holes.
 */
final class HistoryFeed {
  private static final long GATHER_NANOS = 2 * SECOND;

  /** For each millisecond of gathering that either side asks for, the unwatched wait this many. */
  private static final int UNWATCHED_STRETCH = 4;

  /** The watched wait this fraction of it, since their typists are gathering too. */
  private static final int WATCHED_FRACTION = 12;

  /** An honest follower has far fewer wants open. */
  private static final int MOST_WANTS = 4096;

  /** How long before it fell silent the peer's leader may have received what it never committed. */
  private static final long COMMIT_NANOS = 40 * MILLI;

  /** Joined for this long, keystrokes cost a link little more than if they waited longer. */
  private static final long LONGEST_PACED_NANOS = 250 * MILLI;

  private static final int LIVE_SEGMENT_BYTES = 8 << 10;
  private static final int ANSWER_BYTES = 100;
  private static final int LIVE_PACKET_BYTES = 15 << 10;

  /** A larger segment may be long on its way, so its readers are told that they are behind. */
  private static final int ANNOUNCED_BYTES = 128 << 10;

  private static final int CONVERSATIONS_PER_PACKET = 128;
  private static final int BRIEF_VERSIONS = 32;
  private static final int READ_TOGETHER = 16;

  private final Loop loop;
  private final Ledger ledger;
  private final PeerChannel link;
  private final Publisher publisher;
  private final RecentChanges recent;
  private final Interest interest;
  private final Map<String, Unsent> unsent = new HashMap<>();
  private final Map<Urgency, LinkedHashSet<Unsent>> queues = new EnumMap<>(Urgency.class);

  /** Those with changes that the peer has not been told of, oldest first. */
  private final LinkedHashSet<Unsent> unnamed = new LinkedHashSet<>();

  /** Those that the peer has been told are coming. */
  private final Set<Unsent> promised = new HashSet<>();

  /** Those of the urgent queue that the peer has asked for, the latest last. */
  private final LinkedHashSet<Unsent> asked = new LinkedHashSet<>();

  private final Alarm gathered;
  private final Alarm liveGap;
  private final PacedSender.Source urgentSource = bytes -> sendPaced(Traffic.URGENT, bytes);
  private final PacedSender.Source bulkSource = bytes -> sendPaced(Traffic.BULK, bytes);

  private final PacedSender.Source firstPageSource = _ -> sendFirstPage();
  private final PacedSender.Source listingSource = _ -> list(Traffic.BULK);

  /** Null until the peer subscribes. */
  private @Nullable ChangeListing listing;

  private long listLimit;
  private int wants;
  private long toldIndex = -1;
  private long confirmedIndex = -1;
  private long confirmedInPacket;
  private int stopped;
  private long liveSentNanos;
  private boolean closed;

  /** The last urgent turn was given out of order. */
  private boolean jumped;

  /** How often {@link #unsent} has gained an entry that no {@link Recipient} was told of. */
  private long untoldEntries;

  /** What this round has put straight into the live packet. */
  private int directBytes;

  HistoryFeed(
      Loop loop,
      Ledger ledger,
      PeerChannel link,
      Publisher publisher,
      RecentChanges recent,
      Interest interest) {
    this.loop = loop;
    this.ledger = ledger;
    this.link = link;
    this.publisher = publisher;
    this.recent = recent;
    this.interest = interest;
    this.gathered = new Alarm(loop, this::releaseGathered);
    this.liveGap = new Alarm(loop, this::sendLive);
    this.liveSentNanos = loop.nanos() - SECOND;
    for (Urgency urgency : Urgency.values()) {
      queues.put(urgency, new LinkedHashSet<>());
    }
  }

  /** Members read a hosted conversation. A host may read its own back from a follower. */
  static long readable(ConversationCopy copy, PeerChannel link) {
    if (copy.hosted()) {
      return copy.members().readable(link.peer(), link.level(), copy.version());
    }
    return copy.host().equals(link.peer()) ? copy.version() : 0;
  }

  /** Whether the peer's rule level lets it have a version that its membership does. */
  boolean canFollow(Members members, long version) {
    return !members.outrun(link.level())
        || members.readable(link.peer(), link.level(), version) == version;
  }

  Interest interest() {
    return interest;
  }

  int unsent() {
    return unsent.size();
  }

  /** How many of this domain's conversations the peer says that it has stopped. */
  int stopped() {
    return stopped;
  }

  /** Whether the peer has stored everything that this domain has for it. */
  boolean isCaughtUp() {
    return isIdle() && confirmedIndex >= toldIndex;
  }

  boolean owesHistory() {
    return !promised.isEmpty();
  }

  /** Whether everything has been listed and sent. */
  boolean isIdle() {
    return listing != null && listing.isDone() && unsent.isEmpty();
  }

  /** What has been sent names every change up to this index. -1 before a subscription. */
  long through() {
    if (listing == null) {
      return -1;
    }
    long index = Math.min(publisher.publishedIndex(), listing.through());
    return unnamed.isEmpty() ? index : Math.min(index, unnamed.getFirst().unnamedIndex - 1);
  }

  boolean isClosed() {
    return closed;
  }

  void close() {
    closed = true;
    gathered.clear();
    liveGap.clear();
  }

  /**
   * After a change of leader at either end, the peer may lack the last moments' changes. Sending
   * the watched ones unasked saves their readers up to two round trips.
   */
  void resendRecent() {
    if (loop.nanos() - link.heardBeforeNanos() > Interest.REPEAT_NANOS * 3 / 2) {
      return; // It was away for longer than an idle peer is silent, and has missed much more.
    }
    long missedSince = link.heardBeforeNanos() - link.roundTripNanos() - COMMIT_NANOS;
    for (Segment segment : recent.since(missedSince)) {
      String id = segment.conversation();
      if (interest.contains(id) && readable(ledger.conversation(id), link) >= segment.end()) {
        Unsent entry = unsent.computeIfAbsent(id, _ -> new Unsent(id, segment.after()));
        untoldEntries++;
        entry.sent = Math.min(entry.sent, segment.after());
        raise(entry, Urgency.LIVE, false);
      }
    }
    sendLive();
  }

  /** The peer is to be told of every change after this index. It asks again after a stall. */
  void subscribe(long index, long epoch) {
    if (listing == null) {
      listing = new ChangeListing(ledger, publisher.stretches, link, index);
    } else if (link.grants(1)) {
      listing.reopenAt(index);
    } else {
      return;
    }
    link.out().setEpoch(epoch);
    link.flush(); // Its number must be below that of any position.
    link.addSource(firstPageSource, Traffic.URGENT);
  }

  void allowListing(long limit) {
    listLimit = Math.max(listLimit, limit);
    if (listing != null && !listing.isDone()) {
      link.addSource(listingSource, Traffic.BULK);
    }
  }

  void confirmed(long index, int stoppedThere) {
    if (link.packetNumber() > confirmedInPacket) {
      confirmedInPacket = link.packetNumber();
      confirmedIndex = index;
      stopped = stoppedThere;
    }
  }

  /** Returns whether {@link #sendLive} has something new to do. */
  boolean changed(Recipient recipient, Segment segment, RecentChanges.Kind kind, long index) {
    long revision = interest.revision() + untoldEntries;
    if (recipient.revision != revision) {
      recipient.revision = revision;
      recipient.watched = interest.contains(segment.conversation());
      recipient.unsent = unsent.get(segment.conversation());
    }
    boolean watched = recipient.watched;
    if (listing == null && (!watched || unsent.size() >= publisher.mostUnsent())) {
      return false; // The listing will start before this change.
    }
    Unsent entry = recipient.unsent == null || recipient.unsent.finished ? null : recipient.unsent;
    if (entry == null && watched && !kind.heavy() && mayGoAtOnce()) {
      boolean first = directBytes == 0;
      directBytes += segment.bytes().size();
      link.out().addSegments(segment.bytes());
      publisher.sent(segment.size(), true);
      return first;
    }
    if (entry == null) {
      if (listing != null && unsent.size() >= (watched ? 2 : 1) * publisher.mostUnsent()) {
        listing.reopenAt(index - 1);
        link.addSource(listingSource, Traffic.BULK);
        return false;
      }
      entry = new Unsent(segment.conversation(), segment.after());
      unsent.put(entry.conversation, entry);
      recipient.unsent = entry;
    }
    if (entry.unnamedIndex == 0) {
      entry.unnamedIndex = index;
      unnamed.add(entry);
    }
    if (!watched) {
      boolean mentions = segment.outline().mentions();
      // Heavy news takes its turn, or an import would keep passing all that is older.
      raise(
          entry,
          kind.news() || mentions ? Urgency.DUE : Urgency.GATHERING,
          mentions || !kind.heavy());
      return false;
    }
    if (isPaced(entry, kind)) {
      raise(entry, Urgency.URGENT, false);
      return false;
    }
    boolean first = queue(Urgency.LIVE).isEmpty();
    raise(entry, Urgency.LIVE, false);
    return first;
  }

  /** Call {@link #sendLive} afterwards. */
  void want(Want want) {
    Unsent entry = unsent.get(want.getConversation());
    if (entry == null || entry.want == null) {
      if (wants >= MOST_WANTS) {
        link.blame("wants more conversations at once than it may");
        // No want times out, so only the connection's end makes the peer ask again.
        loop.execute(link.whileConnected(link::restart));
        return;
      }
      wants++;
    } else if (entry.want.getId() > want.getId()) {
      return;
    }
    if (entry == null) {
      entry = new Unsent(want.getConversation(), 0);
      untoldEntries++;
      unsent.put(entry.conversation, entry);
    }
    boolean continues = want.getContinues() && entry.want != null;
    entry.sent = continues ? Math.max(entry.sent, want.getAfter()) : want.getAfter();
    entry.want = want;
    raise(entry, want.getUrgent() ? Urgency.LIVE : Urgency.DUE, false);
  }

  /** Sends the small changes that someone waits for, as far as the peer's credit goes. */
  void sendLive() {
    if (directBytes > 0) {
      directBytes = 0;
      addPosition(link.out());
      link.flush();
    }
    SequencedSet<Unsent> live = queue(Urgency.LIVE);
    if (live.isEmpty()) {
      return;
    }
    long wait = liveSentNanos + gatherNanos() / WATCHED_FRACTION - loop.nanos();
    if (wait > 0) {
      liveGap.within(wait);
      return;
    }
    liveSentNanos = loop.nanos();
    while (!live.isEmpty() && link.hasLiveRoom(0)) {
      Packet.Builder packet = link.out();
      for (int bytes = 0; !live.isEmpty() && bytes < LIVE_PACKET_BYTES; ) {
        bytes += addLive(live.getFirst(), packet);
      }
      addPosition(packet);
      link.flush();
    }
  }

  /** Keystrokes keep coming however low the pace is, so they leave it if it falls behind them. */
  private boolean isPaced(Unsent entry, RecentChanges.Kind kind) {
    if (entry.urgency != Urgency.URGENT) {
      return kind.heavy();
    }
    return loop.nanos() - entry.queuedNanos < LONGEST_PACED_NANOS || !isTyped(entry);
  }

  private boolean isTyped(Unsent entry) {
    return recent.isTypedAfter(entry.conversation, entry.sent);
  }

  /** With room and no wish for gathering, a change need not stand in any queue. */
  private boolean mayGoAtOnce() {
    return directBytes < LIVE_PACKET_BYTES / 2
        && gatherNanos() == 0
        && link.hasLiveRoom(directBytes);
  }

  private int addLive(Unsent entry, Packet.Builder packet) {
    if (ledger.readAhead().isOn() && ledger.cache().cached(entry.conversation) == null) {
      move(entry, Urgency.URGENT, false);
      return 0;
    }
    ConversationCopy copy = ledger.conversation(entry.conversation);
    if (finishIfSent(entry, copy, packet)) {
      return ANSWER_BYTES;
    }
    Segment segment = recent.recentAfter(entry.conversation, entry.sent);
    if (segment == null
        || (segment.entryBytes() > LIVE_SEGMENT_BYTES && !isTyped(entry))
        || segment.end() > readable(copy, link)) {
      entry.brief = entry.want != null && readable(copy, link) - entry.sent <= BRIEF_VERSIONS;
      move(entry, Urgency.URGENT, entry.brief);
      return 0;
    }
    packet.addSegments(segment.bytes());
    publisher.sent(segment.size(), true);
    entry.sent = segment.end();
    finishIfSent(entry, copy, packet);
    return segment.bytes().size();
  }

  private boolean sendPaced(Traffic traffic, int packetBytes) {
    SequencedSet<Unsent> queue = queue(traffic == Traffic.BULK ? Urgency.DUE : Urgency.URGENT);
    Packet.Builder packet = Packet.newBuilder();
    int bytes = 0;
    int steps = 0;
    boolean cold = false;
    for (; steps < CONVERSATIONS_PER_PACKET && bytes < packetBytes && !queue.isEmpty(); steps++) {
      Unsent entry = queue.getFirst();
      if (!isAtHand(queue)) {
        cold = true;
        break;
      }
      bytes += addNext(entry, packet);
      if (entry.finished || !ledger.histories().isUnpacked(entry.conversation, entry.sent)) {
        endTurn(entry, queue);
      }
    }
    if (steps > 0) {
      addPosition(packet);
      link.sendPaced(packet, traffic, packet.getHeadsCount() == 0);
    }
    return !queue.isEmpty() && !cold;
  }

  /**
   * A long history takes turns with the others, so that it hides no short one. Every other urgent
   * turn goes to what was asked for last, so that an open need not wait for a whole backlog.
   */
  private void endTurn(Unsent entry, SequencedSet<Unsent> queue) {
    if (!entry.finished) {
      entry.brief = false;
      queue.addLast(entry);
    }
    if (entry.urgency == Urgency.URGENT) {
      jumped = !jumped && !asked.isEmpty() && !queue.getFirst().brief;
      if (jumped) {
        queue.addFirst(asked.getLast());
      }
    }
  }

  /** Of the first in the queue. If it must be read, so are the next few. */
  private boolean isAtHand(SequencedSet<Unsent> queue) {
    if (queue.getFirst().isAtHand(ledger, link, this::resumeQueues)) {
      return true;
    }
    for (Unsent next : Iterables.limit(Iterables.skip(queue, 1), READ_TOGETHER)) {
      var _ = next.isAtHand(ledger, link, this::resumeQueues);
    }
    return false;
  }

  /** What was read may have left its queue for the other one meanwhile. */
  private void resumeQueues() {
    if (!queue(Urgency.URGENT).isEmpty()) {
      resume(urgentSource, Traffic.URGENT);
    }
    if (!queue(Urgency.DUE).isEmpty()) {
      resume(bulkSource, Traffic.BULK);
    }
  }

  private void resume(PacedSender.Source source, Traffic traffic) {
    if (!closed) {
      link.addSource(source, traffic);
    }
  }

  private int addNext(Unsent entry, Packet.Builder packet) {
    ConversationCopy copy = ledger.conversation(entry.conversation);
    long readable = readable(copy, link);
    int bytes = 0;
    if (entry.sent < readable) {
      // Segments end at removals, so this one holds nothing past what the peer may read.
      Histories.Block block = recent.after(copy, entry.sent);
      packet.addSegments(block.bytes());
      publisher.sent(block.end() - entry.sent, entry.urgency == Urgency.URGENT);
      bytes = block.bytes().size();
      if (bytes > ANNOUNCED_BYTES && entry.urgency == Urgency.URGENT) {
        promised.add(entry);
        link.out().addHeadsBuilder().setConversation(copy.id()).setVersion(readable);
        link.flush();
      }
      entry.sent = isPastItsHost(copy, block) ? readable : block.end();
    }
    if (!finishIfSent(entry, copy, packet)) {
      promised.add(entry);
      packet.addHeadsBuilder().setConversation(copy.id()).setVersion(readable);
      named(entry);
    }
    return bytes;
  }

  /**
   * A host that has gone back to an older release can read nothing after its own raise. It is still
   * told the head, so its recovery waits for the upgrade.
   */
  private boolean isPastItsHost(ConversationCopy copy, Histories.Block block) {
    return !copy.hosted()
        && link.level() == Levels.FIRST
        && Stored.segment(block.bytes()).endsAtRaise();
  }

  private boolean finishIfSent(Unsent entry, ConversationCopy copy, Packet.Builder packet) {
    long readable = readable(copy, link);
    if (entry.sent < readable) {
      return false;
    }
    if (entry.want != null) {
      wants--;
      packet.addAnswers(answer(entry.want, copy, readable));
    }
    named(entry);
    loop.meters().stage(entry.urgency.stage).record(loop.nanos() - entry.queuedNanos);
    queue(entry.urgency).remove(entry);
    unsent.remove(entry.conversation);
    promised.remove(entry);
    asked.remove(entry);
    entry.finished = true;
    return true;
  }

  private Answer.Builder answer(Want want, ConversationCopy copy, long readable) {
    Head.Builder head = Head.newBuilder().setConversation(copy.id()).setVersion(readable);
    if (readable > 0 && want.getWantsHash()) {
      ByteString hash = ledger.histories().hashAt(copy, readable);
      // Release 0.5.0 would take a stand-in for the hash of another history.
      if (link.level() > Levels.FIRST || !Blanks.isStandIn(hash)) {
        head.setHash(hash);
      }
    }
    boolean erased = copy.isErased() && copy.members().domains().contains(link.peer());
    boolean recovering = ledger.isRecovering() || (erased && link.level() > Levels.FIRST);
    if (readable == 0 && !recovering && !erased) {
      link.blame("asked for history that it may not read");
    }
    return Answer.newBuilder()
        .setWant(want.getId())
        .setHead(head)
        .setRecovering(recovering)
        .setErased(erased)
        .setErasureMark(ledger.erasures().markAfter(copy, readable));
  }

  private void named(Unsent entry) {
    entry.unnamedIndex = 0;
    unnamed.remove(entry);
  }

  /** After a failover the first page is all there is, and some of it is being typed in. */
  private boolean sendFirstPage() {
    if (list(Traffic.URGENT)) {
      link.addSource(listingSource, Traffic.BULK);
    }
    return false;
  }

  private boolean mayList() {
    return listing != null && !listing.isDone() && listing.listed() < listLimit;
  }

  private boolean list(Traffic traffic) {
    if (listing != null && mayList()) {
      PacedSender.Source source = traffic == Traffic.BULK ? listingSource : firstPageSource;
      if (!listing.isAtHand(() -> resume(source, traffic))) {
        return false;
      }
      List<Head> heads = listing.next();
      if (!heads.isEmpty() || listing.isDone()) {
        Packet.Builder packet =
            Packet.newBuilder()
                .setListing(Listing.newBuilder().addAllHeads(heads).setMore(!listing.isDone()));
        addPosition(packet);
        link.sendPaced(packet, traffic, listing.isDone());
      }
    }
    return mayList();
  }

  private void addPosition(Packet.Builder packet) {
    long index = through();
    if (index > toldIndex) {
      toldIndex = index;
      packet.setThrough(index);
    }
  }

  private void raise(Unsent entry, Urgency urgency, boolean ahead) {
    if (urgency.compareTo(entry.urgency) > 0) {
      move(entry, urgency, ahead && urgency == Urgency.DUE);
    }
  }

  private void move(Unsent entry, Urgency urgency, boolean ahead) {
    queue(entry.urgency).remove(entry);
    asked.remove(entry);
    if (urgency == Urgency.URGENT && entry.want != null) {
      asked.add(entry);
    }
    entry.urgency = urgency;
    entry.queuedNanos = loop.nanos();
    if (ahead) {
      queue(urgency).addFirst(entry);
    } else {
      queue(urgency).add(entry);
    }
    switch (urgency) {
      case GATHERING -> gathered.roughlyWithin(GATHER_NANOS);
      case DUE -> link.addSource(bulkSource, Traffic.BULK);
      case URGENT -> link.addSource(urgentSource, Traffic.URGENT);
      case LIVE, NONE -> {}
    }
  }

  private void releaseGathered() {
    SequencedSet<Unsent> gathering = queue(Urgency.GATHERING);
    long longest = GATHER_NANOS + UNWATCHED_STRETCH * gatherNanos();
    if (gatherNanos() > 0
        && !gathering.isEmpty()
        && loop.nanos() - gathering.getFirst().queuedNanos < longest) {
      gathered.roughlyWithin(GATHER_NANOS / 8);
    } else {
      List.copyOf(gathering).forEach(entry -> move(entry, Urgency.DUE, false));
    }
  }

  private long gatherNanos() {
    return Math.max(link.gatherMillis(), publisher.gatherMillis()) * MILLI;
  }

  private SequencedSet<Unsent> queue(Urgency urgency) {
    return requireNonNull(queues.get(urgency));
  }
}
