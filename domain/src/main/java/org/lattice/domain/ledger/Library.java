package org.lattice.domain.ledger;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Names;
import org.lattice.domain.Settings;
import org.lattice.domain.budget.Loads;
import org.lattice.domain.proto.LedgerProto.BookRow;
import org.lattice.domain.schedule.Alarm;
import org.lattice.domain.schedule.Scope;
import org.lattice.platform.Loop;
import org.lattice.platform.LruMap;
import org.lattice.platform.Store;
import org.lattice.platform.Worker;
import org.lattice.protocol.Segment;

/**
 * The books in memory: a bounded write-back cache over the store.
 *
 * <p>The log already makes every change durable, so a book is written only once it has been dirty
 * for some seconds or has a full block. A burst of typing then costs two keys, not three for each
 * keystroke, and books are written a few at a time, never in one pause.
 */
public final class Library {
  private static final long TIDY_NANOS = 50 * MILLI;
  private static final int BOOKS_PER_TIDY = 8;
  private static final int BOOKS_PER_BUILD = 32;
  private static final int MOST_DIRTY_BOOKS = 8192;
  private static final long MOST_DIRTY_BYTES = 8 << 20;
  private static final int SHARED_MEMBER_LISTS = 256;

  /** The collector's work grows with what is alive, so room in the cache is no reason to stay. */
  private static final long IDLE_NANOS = 30 * SECOND;

  private final Settings settings;
  private final Loop loop;
  private final Store store;
  private final Histories histories;
  private final LongConsumer settled;
  private final Map<String, Book> books = new HashMap<>();

  /** The same books, in the order that they were last considered for eviction. */
  private final ArrayDeque<Book> rotation = new ArrayDeque<>();

  /** In the order that they became dirty. */
  private final LinkedHashSet<Book> dirty = new LinkedHashSet<>();

  private final Map<ByteString, Members> memberLists = new LruMap<>(SHARED_MEMBER_LISTS);

  /** Those with a large document that nobody has open, longest unused first. */
  private final LinkedHashSet<Book> large = new LinkedHashSet<>();

  private final OutboxShares outboxShares;
  private final Restores restores;
  private final Loads loads;
  private final Alarm tidy;
  private final DocumentSaver saver;
  private final BlockBuilder builder;

  /** Of the books that nobody has open. The others count against those who have them open. */
  private long weight;

  private long dirtyBytes;
  private long appliedIndex;

  Library(
      Settings settings,
      Scope loop,
      Worker aside,
      Store store,
      Histories histories,
      LongConsumer settled) {
    this.settings = settings;
    this.loop = loop;
    this.store = store;
    this.histories = histories;
    this.settled = settled;
    this.outboxShares = new OutboxShares(settings.budget());
    this.loads = new Loads(loop);
    this.restores = new Restores(store);
    this.tidy = new Alarm(loop, this::tidy);
    this.builder = new BlockBuilder(loop, aside);
    this.saver = new DocumentSaver(loop, aside, settings.cacheBytes() / 8, this::write);
  }

  /** The id must be well formed. */
  public Book get(String id) {
    Book book = books.get(id);
    if (book == null) {
      book = load(id);
      books.put(id, book);
      book.consideredNanos = loop.nanos();
      rotation.add(book);
      tidy.within(IDLE_NANOS);
      weigh(book);
    } else {
      book.used = true;
    }
    return book;
  }

  public OutboxShares outboxShares() {
    return outboxShares;
  }

  public Restores restores() {
    return restores;
  }

  /**
   * Whether the host may take an author's delta now, as far as loading its document goes. Another
   * domain has one pace, since it can name any number of authors.
   */
  public boolean mayLoad(Book book, String author) {
    if (book.document != null) {
      return true;
    }
    String domain = Names.domainOf(author);
    return loads.take(domain.equals(settings.domain()) ? author : domain, book.unloadedWeight());
  }

  /** Keeps a book and its document in memory. */
  public void pin(Book book) {
    book.pin();
    weigh(book);
  }

  public void unpin(Book book) {
    book.unpin();
    weigh(book);
  }

  /** The book, if it is in memory. */
  public @Nullable Book cached(String id) {
    return books.get(id);
  }

  /** The books whose changes the store's tables do not show yet. */
  public Collection<Book> dirty() {
    return dirty;
  }

  /** The next conversations held whose ids start with a prefix, in order. */
  public List<String> ids(String prefix, String after, int limit) {
    TreeSet<String> ids = new TreeSet<>();
    store.scan(
        after.compareTo(prefix) < 0 ? Keys.BOOK.of(prefix) : Keys.next(Keys.BOOK.of(after)),
        Keys.end(Keys.BOOK.of()),
        (key, _) -> {
          String id = Keys.name(key, 1);
          return id.startsWith(prefix) && ids.add(id) && ids.size() < limit;
        });
    for (Book book : dirty) {
      if (book.id().startsWith(prefix) && book.id().compareTo(after) > 0) {
        ids.add(book.id());
      }
    }
    return ids.stream().limit(limit).toList();
  }

  /** The store lacks nothing from the log entries up to this one. */
  public long settledIndex() {
    return dirty.isEmpty() ? appliedIndex : dirty.getFirst().firstDirtyIndex - 1;
  }

  /** Writes the book that has been dirty for longest, if there is one. */
  public void flushOldest() {
    if (!dirty.isEmpty()) {
      flush(dirty.getFirst());
    }
  }

  /** Stores the book's document soon, if that saves enough work at the next load. */
  public void keepDocument(Book book) {
    saver.keep(book, false);
  }

  /** Stores the book's document at once, unless the store has it, and lets go of it. */
  void putAway(Book book) {
    saver.keepNow(book);
    unload(book);
  }

  /** Counts a book again after its document changed. */
  void weigh(Book book) {
    long now = book.pinned() ? 0 : book.weight();
    if (now >= Loads.LARGE_BYTES && book.document != null) {
      large.addLast(book);
    } else if (book.countedWeight >= Loads.LARGE_BYTES) {
      large.remove(book);
    }
    weight += now - book.countedWeight;
    book.countedWeight = now;
    if (weight > settings.cacheBytes()) {
      tidy.within(MILLI);
    }
  }

  Members share(Members members) {
    return memberLists.computeIfAbsent(members.bytes(), _ -> members);
  }

  /** Marks a book as changed by the log entry that is being applied. */
  void touch(Book book, long index) {
    if (!book.dirty()) {
      book.firstDirtyIndex = index;
      book.dirtyNanos = loop.nanos();
      dirty.add(book);
    }
    book.lastDirtyIndex = index;
  }

  void append(Book book, Segment segment) {
    restores.extending(book);
    dirtyBytes -= book.tailBytes;
    histories.append(book, segment);
    dirtyBytes += book.tailBytes;
  }

  /** A log entry has been applied in full, so its books may be written. */
  void applied(long index, Collection<Book> changed) {
    appliedIndex = index;
    for (Book book : changed) {
      weigh(book);
      if (Segment.isFull(book.tailEntries, book.tailBytes)) {
        flush(book);
      } else {
        book.tail.compact();
      }
    }
    unloadLarge();
    if (isDirtierThan(0.75)) {
      buildOldest();
    }
    // Keeps step with the log when it brings more than the builder clears.
    for (int i = 2 * changed.size(); i > 0 && isDirtierThan(1); i--) {
      flushOldest();
    }
    tidy.within(dirty.isEmpty() ? settings.flushNanos() : untilDue(dirty.getFirst()));
  }

  /** Drops a followed book's entries after a version, once a log entry is applied in full. */
  void cut(Book book, long version) {
    // The cut must reach the store in the same batch as the index that says it happened.
    Store.Batch batch = new Store.Batch();
    dirtyBytes -= book.tailBytes;
    histories.cut(book, version, batch);
    book.verifiedAfter = version;
    if (book.document != null && book.document.version() > version) {
      book.document = null;
    }
    if (book.storedDocumentVersion > version) {
      book.storedDocumentVersion = 0;
      batch.delete(Keys.DOCUMENT.of(book.id()));
    }
    write(book, batch);
  }

  private Book load(String id) {
    Book book = new Book(id, settings.domain(), outboxShares);
    book.documentDueNanos = saver.nextDueNanos();
    byte[] stored = store.get(Keys.BOOK.of(id));
    if (stored != null) {
      BookRow row = Stored.parse(BookRow.parser(), stored);
      Members members = memberLists.get(row.getMembers());
      book.restore(row, members != null ? members : share(Members.parse(row.getMembers())));
      if (row.getHasOutbox()) {
        book.outbox.load(store);
      }
    }
    return book;
  }

  private void flush(Book book) {
    boolean busy = Segment.isFull(book.tailEntries, book.tailBytes);
    write(book, new Store.Batch());
    saver.flushed(book, busy);
  }

  private void write(Book book, Store.Batch batch) {
    dirtyBytes -= book.tailBytes;
    histories.flush(book, batch);
    book.outbox.flush(batch);
    if (book.changedIndex != book.storedChangedIndex) {
      if (book.storedChangedIndex != 0) {
        batch.delete(Keys.CHANGE.of(book.storedChangedIndex, book.id()));
      }
      batch.put(Keys.CHANGE.of(book.changedIndex, book.id()), Keys.NOTHING);
      book.storedChangedIndex = book.changedIndex;
    }
    book.storedIndex = Math.max(book.storedIndex, book.lastDirtyIndex);
    book.firstDirtyIndex = 0;
    dirty.remove(book);
    store.write(batch.put(Keys.BOOK.of(book.id()), book.row().toByteArray()));
  }

  private boolean isDirtierThan(double share) {
    return dirty.size() > share * MOST_DIRTY_BOOKS || dirtyBytes > share * MOST_DIRTY_BYTES;
  }

  /** Has blocks made for the books that should be written next, and then writes them. */
  private void buildOldest() {
    if (builder.isBusy()) {
      return;
    }
    long dueNanos = loop.nanos() - (isDirtierThan(0.75) ? 0 : settings.flushNanos());
    List<Book> due =
        dirty.stream()
            .limit(BOOKS_PER_BUILD)
            .takeWhile(book -> book.dirtyNanos - dueNanos <= 0)
            .toList();
    if (!due.isEmpty()) {
      builder.build(due, this::built);
    }
  }

  private void built(List<Book> due) {
    due.stream().filter(Book::dirty).forEach(this::flush);
    settled.accept(settledIndex());
    if (due.size() == BOOKS_PER_BUILD) {
      buildOldest();
    }
  }

  private long untilDue(Book book) {
    return Math.max(TIDY_NANOS, book.dirtyNanos + settings.flushNanos() - loop.nanos());
  }

  private void tidy() {
    buildOldest();
    // On a full core the builder may get no turn.
    int budget = BOOKS_PER_TIDY;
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
      tidy.after(IDLE_NANOS);
    }
  }

  /**
   * Large documents go first, even those of books that must stay, so that they push out nobody's
   * small ones and cannot arrive faster than they leave. The one in use stays, whatever its size.
   */
  private void unloadLarge() {
    if (weight <= settings.cacheBytes() || large.size() < 2) {
      return;
    }
    for (Book book : List.copyOf(large).subList(0, large.size() - 1)) {
      if (weight <= settings.cacheBytes()) {
        return;
      }
      saver.keepBeforeUnloading(book);
      if (!book.saving) {
        unload(book);
      }
    }
  }

  private void unload(Book book) {
    book.lastDocumentWeight = book.documentWeight();
    book.document = null;
    weigh(book);
  }

  /** Drops books that have not been used since their last turn. Returns whether more could go. */
  private boolean evict() {
    long now = loop.nanos();
    boolean progressed = false;
    for (int i = 0; i < 8 * BOOKS_PER_TIDY; i++) {
      Book book = rotation.peek();
      boolean due = book != null && now - book.consideredNanos >= IDLE_NANOS;
      if (book == null || !(due || weight > settings.cacheBytes())) {
        return false;
      }
      rotation.remove();
      boolean needed = book.pinned() || book.dirty() || !book.outbox.isEmpty();
      if (!needed && !book.used) {
        keepDocument(book);
      }
      needed |= book.saving;
      progressed |= due || !needed;
      if (needed || book.used) {
        book.used = false;
        book.consideredNanos = now;
        rotation.add(book);
      } else {
        books.remove(book.id());
        large.remove(book);
        weight -= book.countedWeight;
      }
    }
    return progressed;
  }
}
