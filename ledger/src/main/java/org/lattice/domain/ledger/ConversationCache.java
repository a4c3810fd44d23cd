package org.lattice.domain.ledger;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Names;
import org.lattice.domain.budget.Budget;
import org.lattice.domain.budget.Commons;
import org.lattice.domain.budget.Loads;
import org.lattice.domain.proto.LedgerProto.ConversationRow;
import org.lattice.domain.proto.LedgerProto.GoodJoin;
import org.lattice.domain.schedule.ScopedLoop;
import org.lattice.domain.setup.Settings;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;
import org.lattice.platform.LruMap;
import org.lattice.platform.StorageException;
import org.lattice.platform.Store;
import org.lattice.platform.Worker;
import org.lattice.protocol.Segment;

/**
 * The copies in memory: a bounded write-back cache over the store.
 *
 * <p>The log already makes every change durable, so a copy is written only once it has been dirty
 * for some seconds or has a full block. A burst of typing then costs two keys, not three for each
 * keystroke, and copies are written a few at a time, never in one pause.
 */
public final class ConversationCache {
  private static final long TIDY_NANOS = 150 * MILLI;
  private static final int COPIES_PER_TIDY = 8;
  private static final int COPIES_PER_BUILD = 32;

  /** Of entries. A larger heap may hold more, so that a large domain's bursts are written whole. */
  private static final long LEAST_DIRTY_LIMIT_BYTES = 8 << 20;

  /** The node that checks for its siblings writes a copy at this share of their time or limit. */
  private static final double CHECKERS_SHARE = 0.95;

  private static final int CACHE_BYTES_PER_DIRTY_BYTE = 32;
  private static final int DIRTY_LIMITS_OF_NODE = 4;
  private static final int DIRTY_BYTES_PER_COPY = 1 << 10;
  private static final int SHARED_MEMBER_LISTS = 256;
  private static final int MOST_SHARED_LIST_BYTES = 64 << 10;

  /** The collector's work grows with what is alive, so room in the cache is no reason to stay. */
  private static final long IDLE_NANOS = 30 * SECOND;

  private final Settings settings;
  private final Loop loop;
  private final HeldRows store;
  private final Histories histories;
  private final LongConsumer settled;
  private final Map<String, ConversationCopy> copies = new HashMap<>();

  /** The same copies, in the order that they were last considered for eviction. */
  private final ArrayDeque<ConversationCopy> rotation = new ArrayDeque<>();

  /** In the order that they became dirty. */
  private final LinkedHashSet<ConversationCopy> dirty = new LinkedHashSet<>();

  private final Map<ByteString, Members> memberLists = new LruMap<>(SHARED_MEMBER_LISTS);

  /** Those with a large document that nobody has open, longest unused first. */
  private final LinkedHashSet<ConversationCopy> large = new LinkedHashSet<>();

  private final OutboxShares outboxShares;
  private final Restores restores;
  private final Loads loads;
  private final Commons.Stake stake;
  private final LargeDocuments residents;
  private final Alarm tidy;
  private final DocumentSaver saver;
  private final BlockBuilder builder;

  /** Of the copies that nobody has open. The others count against those who have them open. */
  private long weight;

  private long dirtyBytes;
  private long appliedIndex;

  ConversationCache(
      Settings settings,
      ScopedLoop loop,
      Worker aside,
      HeldRows store,
      Histories histories,
      LongConsumer settled) {
    this.settings = settings;
    this.loop = loop;
    this.store = store;
    this.histories = histories;
    this.settled = settled;
    this.outboxShares =
        new OutboxShares(
            settings.budget(),
            settings.commons().join("outbox", settings.budget().outbox().totalBytes(), loop));
    this.stake = settings.commons().join("cache", settings.cacheBytes(), loop);
    this.loads = new Loads(loop, settings.commons(), "cache");
    this.restores = new Restores(store);
    this.tidy = new Alarm(loop, this::tidy);
    this.builder = new BlockBuilder(loop, aside, histories.joins);
    this.saver = new DocumentSaver(loop, aside, settings, this::write);
    this.residents =
        new LargeDocuments(
            loop, settings.commons().residence(settings.cacheBytes()), saver, this::unload);
  }

  /**
   * The id must be well formed.
   *
   * @throws org.lattice.domain.call.NotHeldException if it is another shard's
   */
  public ConversationCopy get(String id) {
    ConversationCopy copy = copies.get(id);
    if (copy == null) {
      copy = load(id);
      copies.put(id, copy);
      copy.consideredNanos = loop.nanos();
      rotation.add(copy);
      tidy.within(IDLE_NANOS);
      weigh(copy);
    } else {
      copy.used = true;
    }
    return copy;
  }

  /** As {@link #get}, for a use that is no reason to keep the copy in memory any longer. */
  public ConversationCopy glance(String id) {
    ConversationCopy copy = copies.get(id);
    return copy != null ? copy : get(id);
  }

  public OutboxShares outboxShares() {
    return outboxShares;
  }

  public Budget budget() {
    return settings.budget();
  }

  public Commons commons() {
    return settings.commons();
  }

  /** What the caches of all the node's shards may hold together. */
  public long nodeBytes() {
    return settings.cacheBytes();
  }

  public Restores restores() {
    return restores;
  }

  /**
   * As {@link #hasRoomFor}, at the pace at which an author may have documents loaded. Another
   * domain has one pace, since it can name any number of authors.
   */
  public boolean mayLoad(ConversationCopy copy, String author) {
    boolean room = hasRoomFor(copy);
    if (!room || copy.document != null) {
      return room;
    }
    String domain = Names.domainOf(author);
    return loads.take(domain.equals(settings.domain()) ? author : domain, copy.unloadedWeight());
  }

  /**
   * Whether the document may be loaded or checked now. Ask before each step of work on it. After a
   * no, the node makes room for as long as the caller keeps asking.
   */
  public boolean hasRoomFor(ConversationCopy copy) {
    return residents.admits(copy, false);
  }

  /** After a no, {@code later} is run when it is time to ask again. */
  public boolean hasRoomFor(ConversationCopy copy, Runnable later) {
    return orLater(hasRoomFor(copy), later);
  }

  /** For the log, which all of the shard's work waits for. */
  boolean hasRoomToApply(ConversationCopy copy, Runnable later) {
    return orLater(residents.admits(copy, true), later);
  }

  boolean hasRoomToGrow(Runnable later) {
    return orLater(!residents.isOverrun(), later);
  }

  private boolean orLater(boolean now, Runnable later) {
    if (!now) {
      loop.schedule(LargeDocuments.LOOK_NANOS, later);
    }
    return now;
  }

  /** What using a document would bring into memory. Asking brings not even its copy. */
  long unloadedWeight(String id) {
    ConversationCopy copy = copies.get(id);
    if (copy != null) {
      return copy.unloadedWeight();
    }
    byte[] row = store.holds(id) ? store.get(Keys.CONVERSATION.of(id)) : null;
    return row == null ? 0 : Stored.parse(ConversationRow.parser(), row).getDocumentWeight();
  }

  void useDocument(ConversationCopy copy) {
    residents.use(copy);
  }

  /** Whether some accounts are charged for a pinned copy's document, which then stays in memory. */
  public void setCharged(ConversationCopy copy, boolean charged) {
    copy.charged = charged;
    residents.count(copy);
  }

  /** Keeps a copy in memory, and its document too unless that is large. */
  public void pin(ConversationCopy copy) {
    copy.pin();
    weigh(copy);
  }

  public void unpin(ConversationCopy copy) {
    copy.unpin();
    weigh(copy);
  }

  /** The copy, if it is in memory. */
  public @Nullable ConversationCopy cached(String id) {
    return copies.get(id);
  }

  /** The copies whose changes the store's tables do not show yet, by their first such change. */
  public Collection<ConversationCopy> dirty() {
    return dirty;
  }

  /** The next conversations held whose ids start with a prefix, in order. */
  public List<String> ids(String prefix, String after, int limit) {
    TreeSet<String> ids = new TreeSet<>();
    store.scan(
        after.compareTo(prefix) < 0
            ? Keys.CONVERSATION.of(prefix)
            : Keys.next(Keys.CONVERSATION.of(after)),
        Keys.end(Keys.CONVERSATION.of()),
        (key, _) -> {
          String id = Keys.name(key, 1);
          return id.startsWith(prefix) && ids.add(id) && ids.size() < limit;
        });
    for (ConversationCopy copy : dirty) {
      if (copy.id().startsWith(prefix) && copy.id().compareTo(after) > 0) {
        ids.add(copy.id());
      }
    }
    return ids.stream().limit(limit).toList();
  }

  /** The store lacks nothing from the log entries up to this one. */
  public long settledIndex() {
    return dirty.isEmpty() ? appliedIndex : dirty.getFirst().firstDirtyIndex - 1;
  }

  /** Writes the copy that has been dirty for longest, if there is one. */
  public void flushOldest() {
    if (!dirty.isEmpty()) {
      flush(List.of(dirty.getFirst()));
    }
  }

  /**
   * Makes the store one moment of the shard, until the next entry is applied. Everyone waits for
   * it, so it stores no documents.
   */
  public void flushAll() {
    while (!dirty.isEmpty()) {
      write(dirty.stream().limit(COPIES_PER_BUILD).toList(), new Store.Batch());
    }
  }

  /** Blocks that the sibling has just written are written here too, before their tails grow. */
  public void heard(List<GoodJoin> joins) {
    List<ConversationCopy> due = new ArrayList<>(joins.size());
    for (GoodJoin join : joins) {
      ConversationCopy copy = copies.get(join.getConversation());
      if (copy != null && copy.dirty()) {
        copy.goodJoin = join;
        if (join.getWritten()) {
          due.add(copy);
        }
      }
    }
    if (!due.isEmpty() && !builder.isBusy()) {
      builder.build(due, this::built);
    }
  }

  /** Stores the copy's document soon, if that saves enough work at the next load. */
  public void keepDocument(ConversationCopy copy) {
    saver.keep(copy, false);
  }

  /** Stores the copy's document at once, unless the store has it, and lets go of it. */
  void putAway(ConversationCopy copy) {
    keepNow(copy);
    unload(copy);
  }

  /** Counts a copy again after its document changed. */
  void weigh(ConversationCopy copy) {
    long now = copy.pinned() ? 0 : copy.weight();
    if (now >= Loads.LARGE_BYTES && copy.document != null) {
      large.addLast(copy);
    } else if (copy.countedWeight >= Loads.LARGE_BYTES) {
      large.remove(copy);
    }
    weight += now - copy.countedWeight;
    copy.countedWeight = now;
    residents.count(copy);
    if (stake.isExceededBy(weight) && (large.size() > 1 || isCrowded())) {
      tidy.within(MILLI);
    }
  }

  /** Reading or storing its document has changed what that weighs. */
  void reshaped(ConversationCopy copy) {
    if (copy.equals(copies.get(copy.id()))) {
      weigh(copy);
      ConversationCopy.Reader reader = copy.reader();
      if (reader != null) {
        reader.reweigh();
      }
    }
  }

  Members share(Members members) {
    return members.weight() > MOST_SHARED_LIST_BYTES
        ? members
        : memberLists.computeIfAbsent(members.bytes(), _ -> members);
  }

  /** Marks a copy as changed by the log entry that is being applied. */
  void touch(ConversationCopy copy, long index) {
    if (!copy.dirty()) {
      copy.firstDirtyIndex = index;
      copy.dirtyNanos = loop.nanos();
      dirty.add(copy);
    }
    copy.lastDirtyIndex = index;
  }

  void append(ConversationCopy copy, Segment segment) {
    dirtyBytes -= copy.tailBytes;
    histories.append(copy, segment);
    dirtyBytes += copy.tailBytes;
  }

  /** A log entry has been applied in full, so its copies may be written. */
  void applied(long index, Collection<ConversationCopy> changed) {
    appliedIndex = index;
    for (ConversationCopy copy : changed) {
      // Others' edits to a followed copy that nobody reads add only to its tail.
      if (copy.hosted() || copy.document != null) {
        weigh(copy);
      }
      if (Segment.isFull(copy.tailEntries, copy.tailBytes)) {
        flush(List.of(copy));
      } else {
        copy.tail.compact();
        histories.joins.applied(copy);
      }
    }
    histories.joins.tell();
    unloadLarge();
    if (isTooDirty()) {
      buildOldest();
    }
    // Keeps step with the log when it brings more than the builder clears.
    for (int i = 2 * changed.size(); i > 0 && isDirtierThan(1); i--) {
      flushOldest();
    }
    tidy.within(dirty.isEmpty() ? settings.flushNanos() : untilDue(dirty.getFirst()));
  }

  /** Drops a followed copy's entries after a version, once a log entry is applied in full. */
  void cut(ConversationCopy copy, long version) {
    // The cut must reach the store in the same batch as the index that says it happened.
    Store.Batch batch = new Store.Batch();
    dirtyBytes -= copy.tailBytes;
    histories.cut(copy, version, batch);
    restores.cut(copy);
    copy.verifiedAfter = version;
    copy.authorsVerifiedAfter = version;
    if (copy.document != null && copy.document.version() > version) {
      copy.document = null;
    }
    if (copy.storedDocumentVersion > version) {
      copy.storedDocumentVersion = 0;
      batch.delete(Keys.DOCUMENT.of(copy.id()));
    }
    weigh(copy);
    write(copy, batch);
  }

  /** Takes an erased copy to version 0. Its stored history is left to the {@link Purge}. */
  void drop(ConversationCopy copy) {
    dirtyBytes -= copy.tailBytes;
    histories.forget(copy);
    copy.verifiedAfter = 0;
    copy.storedDocumentVersion = 0;
    copy.lastDocumentWeight = 0;
    copy.document = null;
    residents.release(copy);
    weigh(copy);
    write(copy, new Store.Batch());
  }

  /** Makes the block that ends at a cut whole, once a log entry is applied in full. */
  void mend(ConversationCopy copy, long cut, List<Segment> blocks) {
    Store.Batch batch = new Store.Batch();
    dirtyBytes -= copy.tailBytes;
    histories.replace(copy, cut, blocks, batch);
    weigh(copy);
    write(copy, batch);
  }

  /** Writes what this node has changed of a copy by itself, between log entries. */
  void rewritten(ConversationCopy copy, Store.Batch batch) {
    weigh(copy);
    write(copy, batch);
  }

  /** Stores the copy's document at once, unless the store has it. */
  void keepNow(ConversationCopy copy) {
    saver.keepNow(copy);
  }

  private ConversationCopy load(String id) {
    ConversationCopy copy = new ConversationCopy(id, settings.domain(), outboxShares);
    copy.documentDueNanos = saver.nextDueNanos();
    byte[] stored = store.get(Keys.CONVERSATION.of(id));
    if (stored != null) {
      ConversationRow row = Stored.parse(ConversationRow.parser(), stored);
      Members members = memberLists.get(row.getMembers());
      copy.restore(row, members != null ? members : share(Members.parse(row.getMembers())));
      if (row.getHasOutbox()) {
        copy.outbox.load(store);
      }
    }
    return copy;
  }

  /** In one write, since much of a write's cost is fixed. */
  void flush(List<ConversationCopy> due) {
    Store.Batch batch = new Store.Batch();
    boolean[] busy = new boolean[due.size()];
    for (int i = 0; i < busy.length; i++) {
      ConversationCopy copy = due.get(i);
      busy[i] = Segment.isFull(copy.tailEntries, copy.tailBytes);
    }
    write(due, batch);
    for (int i = 0; i < busy.length; i++) {
      saver.flushed(due.get(i), busy[i]);
    }
  }

  private void write(ConversationCopy copy, Store.Batch batch) {
    write(List.of(copy), batch);
  }

  private void write(List<ConversationCopy> due, Store.Batch batch) {
    try {
      due.forEach(copy -> moveInto(batch, copy));
      store.write(batch);
      histories.joins.tell();
    } catch (StorageException e) {
      throw e;
    } catch (RuntimeException | StackOverflowError e) {
      // An error, so that no attempt survives it.
      throw new AssertionError("copies count as stored, and may not be", e);
    }
  }

  /** The copy is then clean, so the batch must be written before anything is read. */
  private void moveInto(Store.Batch batch, ConversationCopy copy) {
    dirtyBytes -= copy.tailBytes;
    histories.flush(copy, batch);
    copy.outbox.flush(batch);
    if (copy.hosted() && copy.changedIndex != copy.storedChangedIndex) {
      if (copy.storedChangedIndex != 0) {
        batch.delete(Keys.CHANGE.of(copy.storedChangedIndex, copy.id()));
      }
      batch.put(Keys.CHANGE.of(copy.changedIndex, copy.id()), Keys.NOTHING);
      copy.storedChangedIndex = copy.changedIndex;
    }
    copy.storedIndex = Math.max(copy.storedIndex, copy.lastDirtyIndex);
    copy.firstDirtyIndex = 0;
    dirty.remove(copy);
    batch.put(Keys.CONVERSATION.of(copy.id()), copy.row().toByteArray());
  }

  private double ownShare() {
    return histories.joins.isFirst() ? CHECKERS_SHARE : 1;
  }

  private long flushNanos() {
    return (long) (ownShare() * settings.flushNanos());
  }

  private boolean isTooDirty() {
    return isDirtierThan(ownShare() * 0.75);
  }

  private boolean isDirtierThan(double share) {
    long limit =
        Math.max(LEAST_DIRTY_LIMIT_BYTES, settings.cacheBytes() / CACHE_BYTES_PER_DIRTY_BYTE);
    limit = Math.min(limit, stake.evenPart(DIRTY_LIMITS_OF_NODE * limit));
    return Math.max(dirtyBytes, (long) DIRTY_BYTES_PER_COPY * dirty.size()) > share * limit;
  }

  /** Has blocks made for the copies that should be written next, and then writes them. */
  private void buildOldest() {
    if (builder.isBusy()) {
      return;
    }
    long dueNanos = loop.nanos() - (isTooDirty() ? 0 : flushNanos());
    List<ConversationCopy> due =
        dirty.stream()
            .limit(COPIES_PER_BUILD)
            .takeWhile(copy -> copy.dirtyNanos - dueNanos <= 0)
            .toList();
    if (!due.isEmpty()) {
      builder.build(due, this::built);
    }
  }

  private void built(List<ConversationCopy> due) {
    flush(due.stream().filter(ConversationCopy::dirty).toList());
    settled.accept(settledIndex());
    if (due.size() == COPIES_PER_BUILD) {
      buildOldest();
    }
  }

  private long untilDue(ConversationCopy copy) {
    return Math.max(TIDY_NANOS, copy.dirtyNanos + flushNanos() - loop.nanos());
  }

  private void tidy() {
    buildOldest();
    // On a full core the builder may get no turn.
    int budget = COPIES_PER_TIDY;
    while (budget > 0
        && !dirty.isEmpty()
        && loop.nanos() - dirty.getFirst().dirtyNanos >= 2 * settings.flushNanos()) {
      flushOldest();
      budget--;
    }
    unloadLarge();
    boolean evicting = evict();
    settled.accept(settledIndex());
    if (budget == 0 || evicting) {
      tidy.after(MILLI);
    } else if (!dirty.isEmpty()) {
      tidy.after(untilDue(dirty.getFirst()));
    } else if (!rotation.isEmpty()) {
      tidy.after(Math.max(SECOND, rotation.getFirst().consideredNanos + IDLE_NANOS - loop.nanos()));
    }
  }

  /**
   * Large documents go first, even those of copies that must stay, so that they push out nobody's
   * small ones. The last and those in use stay, until the node needs the room for others.
   */
  private void unloadLarge() {
    if (large.size() > 1 && weight > stake.mostBytes()) {
      for (ConversationCopy copy : List.copyOf(large).subList(0, large.size() - 1)) {
        if (weight <= stake.mostBytes()) {
          break;
        }
        if (!residents.isInUse(copy) && saver.keepBeforeUnloading(copy) && !copy.saving) {
          unload(copy);
        }
      }
    }
  }

  /** The large document in use may outweigh the whole cache, so it counts for at most half. */
  private boolean isCrowded() {
    long last = large.isEmpty() ? 0 : large.getLast().countedWeight;
    long most = stake.mostBytes();
    return weight - Math.max(0, last - most / 2) > most;
  }

  private void unload(ConversationCopy copy) {
    ConversationCopy.Reader reader = copy.reader();
    if (reader != null && copy.document != null) {
      reader.unloading();
    }
    residents.release(copy);
    copy.lastDocumentWeight = copy.documentWeight();
    copy.document = null;
    weigh(copy);
  }

  /** Drops copies that have not been used since their last turn. Returns whether more could go. */
  private boolean evict() {
    long now = loop.nanos();
    boolean progressed = false;
    for (int i = 0; i < 8 * COPIES_PER_TIDY; i++) {
      ConversationCopy copy = rotation.peek();
      boolean due = copy != null && now - copy.consideredNanos >= IDLE_NANOS;
      if (copy == null || !(due || isCrowded())) {
        return false;
      }
      rotation.remove();
      if (!due && copy.dirty() && copy.ownWeight() >= Loads.LARGE_BYTES) {
        flush(List.of(copy));
      }
      boolean last = !due && !large.isEmpty() && copy.equals(large.getLast());
      boolean needed =
          last
              || residents.isInUse(copy)
              || copy.pinned()
              || copy.dirty()
              || !copy.outbox.isEmpty();
      if (!needed && !copy.used) {
        needed = !saver.keep(copy, false);
      }
      needed |= copy.saving;
      progressed |= due || !needed;
      if (needed || copy.used) {
        copy.used = false;
        copy.consideredNanos = now;
        rotation.add(copy);
      } else {
        copies.remove(copy.id());
        large.remove(copy);
        weight -= copy.countedWeight;
        stake.holds(weight);
        residents.release(copy);
      }
    }
    return progressed;
  }
}
