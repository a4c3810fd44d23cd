package org.lattice.domain.inbox;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.document.PrivateReplies;
import org.lattice.domain.Live;
import org.lattice.domain.ledger.Book;
import org.lattice.domain.ledger.Documents;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;

/** The making of one page of an inbox, in steps. */
final class Listing {
  /** A search that has found something ends its page after this long, */
  private static final long PATIENCE_NANOS = 500 * MILLI;

  /** and any page after this long. */
  private static final long DEADLINE_NANOS = 10 * SECOND;

  private static final long LOAD_PAUSE_NANOS = 50 * MILLI;

  /** A conversation that is further behind is shown as far as checked, and holds up no page. */
  static final int MOST_UNCHECKED = 8192;

  private final Live live;
  private final Ledger ledger;
  private final String address;
  private final List<String> words;
  private final int limit;
  private final boolean onlyUnread;
  private final @Nullable String parent;
  private final long startNanos;
  private final List<Summary> found = new ArrayList<>();

  private @Nullable Order order;
  private boolean ordered;

  /** The last step needed a large document, and the account must wait for its turn. */
  private boolean paused;

  private boolean mayScan;

  private Place done;
  private @Nullable Place current;
  private @Nullable Search search;
  private @Nullable String repliesTo;

  Listing(Live live, String address, Inbox.Query query) {
    this.live = live;
    this.ledger = live.ledger();
    this.address = address;
    this.words = Search.words(query.text());
    this.onlyUnread = query.unread();
    this.limit = query.limit();
    this.parent = query.parent();
    this.done = Place.parse(query.after());
    this.startNanos = live.loop().nanos();
  }

  CompletableFuture<Inbox.Page> start() {
    return live.read(() -> true)
        .thenCompose(
            _ -> {
              CompletableFuture<Inbox.Page> result = live.call();
              work(result);
              return result;
            });
  }

  private void work(CompletableFuture<Inbox.Page> result) {
    live.views()
        .chores()
        .add(
            () -> {
              paused = false;
              step(result);
              if (paused && live.loop().nanos() - startNanos > DEADLINE_NANOS) {
                result.complete(new Inbox.Page(found, done.cursor()));
              } else if (paused) {
                live.loop().schedule(LOAD_PAUSE_NANOS, () -> work(result));
              }
              return !paused && !result.isDone();
            });
  }

  private void step(CompletableFuture<Inbox.Page> result) {
    if (order == null) {
      order =
          parent == null
              ? live.inboxes().orders().use(address)
              : new Order(address, Keys.REPLY.of(parent));
    }
    if (!ordered) {
      ordered = !order.fill(ledger) && !live.inboxes().spread();
      if (ordered && parent == null) {
        live.inboxes().primer().offer(address, live.inboxes().orders().use(address));
      }
      return;
    }
    if (current == null) {
      current = order.after(done);
      if (current == null || isFull()) {
        result.complete(new Inbox.Page(found, current == null ? null : done.cursor()));
        return;
      }
      if (Trigrams.exclude(ledger.store(), current, words) || (onlyUnread && isRead(current))) {
        done = current;
        current = null;
        return;
      }
    }
    Book book = ledger.library().get(current.conversation());
    if (!mayScan) {
      mayScan = live.inboxes().scans().take(address, book.documentWeight()) || isRead(current);
      paused = !mayScan;
    }
    if (mayScan && !visit(book)) {
      mayScan = false;
      done = current;
      current = null;
      search = null;
    }
  }

  private boolean isFull() {
    long took = live.loop().nanos() - startNanos;
    return found.size() == limit
        || took > (found.isEmpty() || words.isEmpty() ? DEADLINE_NANOS : PATIENCE_NANOS);
  }

  /** Returns whether the conversation needs another step. */
  private boolean visit(Book book) {
    if (search == null && check(book)) {
      return true;
    }
    Conversation document = ledger.documents().of(book);
    if (!ledger.access().admits(book, document, address)) {
      return false;
    }
    if (search == null) {
      String named =
          PrivateReplies.conversationIn(document.attributes().get(PrivateReplies.PARENT));
      Book parentBook = named == null ? null : ledger.library().get(named);
      if (parentBook != null && check(parentBook)) {
        return true;
      }
      boolean isReply = parentBook != null && isReplyTo(parentBook, document);
      if (parent != null && !(isReply && parent.equals(named))) {
        return false;
      }
      repliesTo = isReply ? document.attributes().get(PrivateReplies.PARENT) : null;
      search = new Search(words, document);
    }
    if (search.step(document)) {
      return true;
    }
    if (search.matches()) {
      long read = Inbox.readVersion(ledger.store(), address, book.id());
      Summary summary =
          Summary.of(document, book.timeMillis(), address, read, search.match(), repliesTo);
      if (!onlyUnread || summary.isUnread()) {
        found.add(summary);
      }
    } else {
      search.leaveFilter(ledger.store(), document);
    }
    ledger.library().keepDocument(book);
    return false;
  }

  /** Returns whether it must be loaded, or more history checked, first. */
  private boolean check(Book book) {
    paused = !ledger.library().mayLoad(book, address);
    if (paused) {
      return true;
    }
    Documents documents = ledger.documents();
    try {
      return documents.advance(book)
          && (book.unchecked() <= MOST_UNCHECKED || documents.of(book).role(address) == null);
    } catch (Documents.FailedCheck failure) {
      live.leadership().send(failure.remedy());
      return false;
    }
  }

  private boolean isRead(Place place) {
    return Inbox.readVersion(ledger.store(), address, place.conversation()) >= place.version();
  }

  private boolean isReplyTo(Book parentBook, Conversation reply) {
    Conversation document = ledger.documents().of(parentBook);
    return ledger.access().admits(parentBook, document, address)
        && PrivateReplies.belongs(reply, document);
  }
}
