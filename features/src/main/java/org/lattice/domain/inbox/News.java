package org.lattice.domain.inbox;

import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Controls;
import org.lattice.document.Group;
import org.lattice.document.Mentions;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.document.WriterId;
import org.lattice.domain.ledger.Access;
import org.lattice.domain.ledger.Blocks;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Declining;
import org.lattice.domain.ledger.GroupRows;
import org.lattice.domain.ledger.Invitations;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.news.NewsMark;
import org.lattice.domain.news.Notice;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Round;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.schedule.BackgroundWork;
import org.lattice.domain.schedule.Batcher;
import org.lattice.platform.Alarm;
import org.lattice.platform.Chain;
import org.lattice.platform.Loop;
import org.lattice.protocol.Segment;
import org.lattice.protocol.proto.FederationProto.Refusal;

/**
 * Tells gateways what has happened to their watching accounts' conversations, in one pass a second
 * at most. A keystroke only moves its conversation to the end of a list.
 *
 * <p>Every copy keeps that list, watched or not, so a gateway can carry on at any copy from the
 * place in the log that it had reached. An account that lacks more is told of all its
 * conversations.
 */
public final class News implements Ledger.Listener {
  private static final long GAP_NANOS = SECOND;
  private static final int REMEMBERED = 16_384;

  /** Up to so many more are kept for this long, for clients that carry on at another node. */
  private static final int MOST_REMEMBERED = 4 * REMEMBERED;

  private static final long RECENT_NANOS = 45 * SECOND;
  private static final int PER_STEP = 512;

  /** Their keys begin with an address and a conversation. */
  private static final Map<Byte, Integer> KINDS_OF_TABLES =
      Map.of(
          Keys.READ.of()[0],
          Notice.READ,
          Keys.CHOICES.of()[0],
          Notice.PERSONAL,
          Keys.OPEN_JOINED.of()[0],
          Notice.PERSONAL,
          Keys.KEPT.of()[0],
          Notice.REFUSED);

  private final Loop loop;
  private final Ledger ledger;
  private final Access access;
  private final BackgroundWork background;
  private final LongSupplier era;
  private final Batcher batcher;
  private final Alarm quiet;
  private final LingeringHolds holds;

  /** The oldest first. */
  private final Chain<Latest> recent = new Chain<>();

  private final Map<Change, Latest> byChange = new HashMap<>();

  /** The serial of each one's last change of accounts. */
  private final Map<Subscriber, Long> subscribers = new LinkedHashMap<>();

  private final ListMultimap<String, Subscriber> watched = ArrayListMultimap.create(16, 1);

  /**
   * Accounts that have come since the last pass began, and the index after which they lack news.
   */
  private Map<String, Long> newcomers = new LinkedHashMap<>();

  private @Nullable Pass pass;
  private boolean passDue;
  private long toldIndex;
  private long forgottenIndex;

  /** When each pass of the last {@link #RECENT_NANOS} ended, and where it had begun. */
  private final Deque<Told> lately = new ArrayDeque<>();

  private record Told(long nanos, long afterIndex) {}

  /** A gateway. It must not call back. */
  public interface Subscriber {
    void changed(String address, List<Notice> notices);

    /** It has been told all up to there, for the accounts that it had at that serial. */
    void toldThrough(long serial, NewsMark mark);
  }

  /**
   * With no address, it concerns all who take part, and with a group's, its members. In place of a
   * conversation it may have a group, and then concerns all of that one's.
   */
  private record Change(String conversation, @Nullable String address, int kinds) {}

  /** The rows of a table that name the conversations of an account, or of one of its groups. */
  private record Rows(String address, Keys table, String whose) {
    byte[] prefix() {
      return table.of(whose);
    }
  }

  /** The log index at which a change last happened. */
  private static final class Latest extends Chain.Link<Latest> {
    final Change change;
    long index;

    Latest(Change change) {
      this.change = change;
    }
  }

  public News(Loop loop, BackgroundWork background, Ledger ledger, LongSupplier era) {
    this.loop = loop;
    this.ledger = ledger;
    this.access = ledger.access();
    this.background = background;
    this.era = era;
    this.batcher = new Batcher(loop, GAP_NANOS, this::beginPass);
    this.quiet = new Alarm(loop, this::keepUp);
    this.holds =
        new LingeringHolds(
            loop, ledger, (author, id) -> tell(author, List.of(new Notice(id, Notice.HELD))));
  }

  /** It begins afresh, with no accounts. */
  public void subscribe(Subscriber subscriber) {
    unsubscribe(subscriber);
    subscribers.put(subscriber, 0L);
    subscriber.toldThrough(0, new NewsMark(era.getAsLong(), ledger.appliedIndex()));
  }

  public void unsubscribe(Subscriber subscriber) {
    if (subscribers.remove(subscriber) != null) {
      watched.values().removeIf(subscriber::equals);
    }
  }

  public void watch(Subscriber subscriber, long serial, NewsMark since, List<String> addresses) {
    if (addresses.isEmpty() || subscribers.replace(subscriber, serial) == null) {
      return;
    }
    long index = since.era() == era.getAsLong() ? since.index() : -1;
    for (String address : addresses) {
      watched.put(address, subscriber);
      newcomers.merge(address, index, Math::min);
    }
    passDue = true;
    Latest last = recent.last();
    if (index < rememberedAfter() || (last != null && index < last.index)) {
      batcher.request();
    } else {
      quiet.within(GAP_NANOS);
    }
  }

  public void unwatch(Subscriber subscriber, List<String> addresses) {
    addresses.forEach(address -> watched.remove(address, subscriber));
  }

  /** Before the watchers go to another store, which will not know of these changes. */
  public void tellAllNow() {
    finishPass();
    pass = new Pass();
    finishPass();
  }

  @Override
  public void applying(Round round) {
    quiet.within(GAP_NANOS);
  }

  @Override
  public void appended(ConversationCopy copy, Segment segment) {
    if (copy.news instanceof Latest known && recent.contains(known)) {
      note(known);
    } else {
      Latest found = find(copy.id(), null, Notice.CHANGED);
      copy.news = found;
      note(found);
    }
    // Inboxes show a text's start, also those that have stopped asking for its changes.
    if (copy.erasureMark() > segment.after() && copy.erasureMark() <= segment.end()) {
      note(copy.id(), null, Notice.PERSONAL);
    }
    if (segment.outline().mentions()) {
      segment.entries().forEach(entry -> noteMentions(copy, entry.delta().ops()));
    }
    if (segment.endsAtRemoval() && !Declining.is(segment.versions().getLast().entry().delta())) {
      for (Op op : segment.versions().getLast().entry().ops()) {
        String gone =
            op instanceof Op.RemoveParticipant removal ? removal.address() : Controls.bannedBy(op);
        if (gone != null
            && (Group.is(gone)
                ? ledger.groups().wasLetIn(copy, gone)
                : access.wasInvited(copy, gone))) {
          note(copy.id(), gone, Notice.PERSONAL);
        }
      }
    }
  }

  private void noteMentions(ConversationCopy copy, List<Op> ops) {
    if (!Iterables.any(ops, Mentions::mayMake)) {
      return;
    }
    for (Mentions.Made made : Mentions.madeBy(ops)) {
      if (made.whom().equals(Mentions.EVERYONE)) {
        note(copy.id(), null, Notice.PERSONAL);
      } else if (Names.isAddress(made.whom())
          && Names.isAt(made.whom(), ledger.domain())
          && (copy.locals().contains(made.whom()) || access.lists(copy, made.whom()))) {
        noteUnlessBarred(copy, made.whom(), Notice.PERSONAL);
      }
    }
  }

  @Override
  public void cut(ConversationCopy copy, Set<String> localsBefore) {
    localsBefore.forEach(address -> noteUnlessBarred(copy, address, Notice.ANYTHING));
    note(copy.id(), null, Notice.ANYTHING);
  }

  @Override
  public void regrouped(String group, @Nullable String address) {
    if (Group.isNamed(group)) {
      note(group, address == null ? group : address, Notice.ANYTHING);
    }
  }

  /** The author's other devices show what is held, and a departure takes it off their lists. */
  @Override
  public void held(ConversationCopy copy, WriterId writer) {
    if (!access.wasInvited(copy, writer.author())) {
      return;
    }
    if (Access.isLeaving(copy, writer)) {
      note(copy.id(), writer.author(), Notice.PERSONAL);
    }
    note(copy.id(), writer.author(), Notice.HELD);
    if (watched.containsKey(writer.author())) {
      holds.add(copy, writer);
    }
  }

  /** They show what was refused too, and a departure's refusal brings the conversation back. */
  @Override
  public void refused(ConversationCopy copy, Refusal refusal) {
    if (Names.isAt(refusal.getAuthor(), ledger.domain())
        && access.wasInvited(copy, refusal.getAuthor())) {
      note(copy.id(), refusal.getAuthor(), Notice.REFUSED | Notice.PERSONAL);
    }
  }

  /** What is read, muted, archived or discarded on one device is so on the others. */
  @Override
  public void applied(Command command) {
    Invitations.forEachArrived(
        command,
        (address, conversation) -> {
          if (mayKnowOf(address, conversation)) {
            note(conversation, address, Notice.PERSONAL);
          }
        });
    for (Row row : command.getRows().getRowsList()) {
      Integer kinds = KINDS_OF_TABLES.get(row.getKey().byteAt(0));
      if (kinds != null) {
        byte[] key = row.getKey().toByteArray();
        String address = Keys.name(key, 1);
        note(Keys.name(key, Keys.READ.of(address).length), address, kinds);
      }
    }
  }

  private boolean mayKnowOf(String address, String conversation) {
    return !ledger.invitations().predatesAccount(address, conversation)
        && Blocks.declinedAt(ledger.store(), conversation, address) == 0;
  }

  private void noteUnlessBarred(ConversationCopy copy, String address, int kinds) {
    if (Group.is(address)
        ? ledger.groups().wasLetIn(copy, address)
        : !access.isBarred(copy, address)) {
      note(copy.id(), address, kinds);
    }
  }

  private void note(String conversation, @Nullable String address, int kinds) {
    note(find(conversation, address, kinds));
  }

  private void note(Latest latest) {
    latest.index = ledger.appliedIndex();
    recent.moveToEnd(latest);
    if (!watched.isEmpty()
        && (latest.change.address() == null
            || Group.is(latest.change.address())
            || watched.containsKey(latest.change.address()))) {
      passDue = true;
      batcher.request();
    }
  }

  private Latest find(String conversation, @Nullable String address, int kinds) {
    return byChange.computeIfAbsent(new Change(conversation, address, kinds), Latest::new);
  }

  private long rememberedAfter() {
    return Math.max(forgottenIndex, ledger.unheardIndex());
  }

  /**
   * Entries that bring no news move the gateways on too, or other copies would soon not reach back
   * to them.
   */
  private void keepUp() {
    if (passDue) {
      batcher.request();
    } else if (pass == null) {
      pass = new Pass();
      finishPass();
    } else {
      quiet.within(GAP_NANOS);
    }
  }

  private void beginPass() {
    if (pass == null) {
      pass = new Pass();
      background.add(this::step);
    } else {
      batcher.request();
    }
  }

  private void finishPass() {
    while (step()) {
      // Each does a little.
    }
  }

  private boolean step() {
    if (pass != null && !pass.step()) {
      pass = null;
    }
    return pass != null;
  }

  private void toldThrough(long index) {
    long now = loop.nanos();
    lately.add(new Told(now, toldIndex));
    toldIndex = index;
    while (now - lately.getFirst().nanos() > RECENT_NANOS) {
      lately.removeFirst();
    }
    long oldIndex = watched.isEmpty() ? index : lately.getFirst().afterIndex();
    for (Latest oldest = recent.first();
        oldest != null
            && recent.size() > REMEMBERED
            && oldest.index <= (recent.size() > MOST_REMEMBERED ? index : oldIndex);
        oldest = recent.first()) {
      forgottenIndex = oldest.index;
      recent.remove(oldest);
      byChange.remove(oldest.change);
    }
  }

  private void tell(String address, List<Notice> notices) {
    for (List<Notice> some : Lists.partition(notices, PER_STEP)) {
      watched.get(address).forEach(subscriber -> subscriber.changed(address, some));
    }
  }

  /** Finds whom each change concerns, tells each account once, and says how far it came. */
  private final class Pass {
    private final NewsMark end = new NewsMark(era.getAsLong(), ledger.appliedIndex());
    private final Map<Subscriber, Long> serials = new LinkedHashMap<>(subscribers);
    private final Map<String, Long> lackAfter = newcomers;
    private final Deque<Map.Entry<Change, Long>> changes = new ArrayDeque<>();
    private final LinkedHashMap<String, Map<String, Notice>> untold = new LinkedHashMap<>();

    /** Those who are told of everything in some rows, with the key at which that goes on. */
    private final LinkedHashMap<Rows, byte[]> unlisted = new LinkedHashMap<>();

    /** The members of a group who have yet to be given the first of the changes. */
    private @Nullable Iterator<String> members;

    Pass() {
      passDue = false;
      newcomers = new LinkedHashMap<>();
      long after = watched.isEmpty() ? end.index() : toldIndex;
      for (var newcomer : lackAfter.entrySet()) {
        after = Math.min(after, newcomer.getValue());
        if (newcomer.getValue() < rememberedAfter()) {
          listAll(newcomer.getKey());
        }
      }
      for (Latest one = recent.last(); one != null && one.index > after; one = one.previous()) {
        changes.addFirst(Map.entry(one.change, one.index));
      }
    }

    /** Returns whether more remains. */
    boolean step() {
      if (!changes.isEmpty()) {
        spread();
      } else if (!untold.isEmpty()) {
        var next = untold.pollFirstEntry();
        tell(next.getKey(), List.copyOf(next.getValue().values()));
      } else if (!unlisted.isEmpty()) {
        var next = unlisted.pollFirstEntry();
        list(next.getKey(), next.getValue());
      } else {
        toldThrough(end.index());
        serials.keySet().retainAll(subscribers.keySet());
        serials.forEach((subscriber, serial) -> subscriber.toldThrough(serial, end));
        return false;
      }
      return true;
    }

    private void spread() {
      for (int accounts = 0; accounts < PER_STEP && !changes.isEmpty(); accounts++) {
        long index = changes.getFirst().getValue();
        Change change = changes.removeFirst().getKey();
        if (change.address() == null) {
          ConversationCopy copy = ledger.conversation(change.conversation());
          accounts += copy.locals().size();
          for (String address : copy.locals()) {
            if (Group.is(address)) {
              if (ledger.groups().isLetIn(copy, address)) {
                changes.addFirst(Map.entry(new Change(copy.id(), address, change.kinds()), index));
              }
            } else if (lacks(address, index) && !access.isBarred(copy, address)) {
              mark(address, change);
            }
          }
        } else if (Group.is(change.address())) {
          spreadToMembers(change.address(), change, index);
          return;
        } else if (lacks(change.address(), index) && !isLeftToHolds(change)) {
          mark(change.address(), change);
        }
      }
    }

    /** Puts the change back if there are more. */
    private void spreadToMembers(String group, Change change, long index) {
      if (members == null) {
        members =
            Group.isNamed(group) || Group.isOpen(group)
                ? GroupRows.audience(ledger.store(), group, change.conversation())
                : List.copyOf(watched.keySet()).iterator();
      }
      Predicate<String> hears =
          Group.is(change.conversation())
              ? _ -> true
              : access.hearsThrough(ledger.conversation(change.conversation()), group);
      for (int i = 0; i < PER_STEP && members.hasNext(); i++) {
        String address = members.next();
        if (lacks(address, index) && hears.test(address)) {
          mark(address, change);
        }
      }
      if (members.hasNext()) {
        changes.addFirst(Map.entry(change, index));
      } else {
        members = null;
      }
    }

    private void listAll(String address) {
      listLater(new Rows(address, Keys.INBOX, address));
      if (ledger.groups().isInUse()) {
        listLater(new Rows(address, Keys.OPEN_JOINED, address));
        ledger
            .groups()
            .inInboxOf(address)
            .forEach(group -> listLater(new Rows(address, Keys.INBOX, group)));
      }
    }

    private void listLater(Rows rows) {
      unlisted.put(rows, rows.prefix());
    }

    private boolean lacks(String address, long index) {
      return (index > toldIndex || index > lackAfter.getOrDefault(address, Long.MAX_VALUE))
          && watched.containsKey(address);
    }

    /** Only an account that has just come was not there for {@link #holds} to look after. */
    private boolean isLeftToHolds(Change change) {
      return change.kinds() == Notice.HELD && !lackAfter.containsKey(change.address());
    }

    private void mark(String address, Change change) {
      if (Group.is(change.conversation())) {
        listLater(new Rows(address, Keys.INBOX, change.conversation()));
        return;
      }
      untold
          .computeIfAbsent(address, _ -> new LinkedHashMap<>(2))
          .merge(
              change.conversation(),
              new Notice(change.conversation(), change.kinds()),
              Notice::and);
    }

    private void list(Rows rows, byte[] from) {
      String address = rows.address();
      byte[] prefix = rows.prefix();
      List<byte[]> page = new ArrayList<>();
      ledger
          .store()
          .scan(from, Keys.end(prefix), (key, _) -> page.add(key) && page.size() < PER_STEP);
      tell(
          address,
          page.stream()
              .map(key -> Keys.name(key, prefix.length))
              .filter(
                  conversation ->
                      Group.is(rows.whose())
                          ? access.mayKnowThrough(conversation, rows.whose(), address)
                          : mayKnowOf(address, conversation))
              .map(conversation -> new Notice(conversation, Notice.ANYTHING))
              .toList());
      if (page.size() == PER_STEP) {
        unlisted.put(rows, Keys.next(page.getLast()));
      }
    }
  }
}
