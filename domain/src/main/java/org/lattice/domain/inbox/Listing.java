package org.lattice.domain.inbox;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.document.PrivateReplies;
import org.lattice.domain.call.PendingCalls;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Documents;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.schedule.BackgroundWork;
import org.lattice.platform.Loop;

/** The making of one page of an inbox, in steps. */
final class Listing {
  /**
   * A search that has found something, or whose memory others need, ends its page after this long,
   */
  private static final long PATIENCE_NANOS = 500 * MILLI;

  /** and any page after this long. */
  private static final long DEADLINE_NANOS = 10 * SECOND;

  private static final long LOAD_PAUSE_NANOS = 50 * MILLI;

  private final Parts parts;
  private final Inboxes inboxes;
  private final Ledger ledger;
  private final String address;
  private final List<String> words;
  private final int limit;
  private final boolean onlyUnread;
  private final @Nullable String parent;
  private final long startNanos;
  private final Walk walk;
  private final Consumer<String> reading;
  private final BooleanSupplier crowded;
  private final SortedMap<Place, Summary> found = new TreeMap<>();

  private @Nullable Order order;
  private boolean ordered;
  private long orderedNanos;

  /** The last step needed a large document, and the account must wait for its turn. */
  private boolean paused;

  /** The last step left history unchecked. The next page goes on from there. */
  private boolean checking;

  private boolean mayScan;

  private @Nullable Place current;
  private @Nullable Search search;
  private @Nullable String repliesTo;

  record Parts(
      Loop loop,
      BackgroundWork background,
      BackgroundWork searches,
      PendingCalls calls,
      Ledger ledger,
      Consumer<Command> leader) {}

  Listing(
      Parts parts, Inboxes inboxes, String address, InboxQuery query, Consumer<String> reading) {
    this.parts = parts;
    this.reading = reading;
    this.inboxes = inboxes;
    this.ledger = parts.ledger();
    this.address = address;
    this.words = Search.words(query.text());
    this.onlyUnread = query.unread();
    this.crowded = query.crowded();
    this.limit = query.limit();
    this.parent = query.parent();
    this.walk = new Walk(query.after(), inboxes.givenPages());
    this.startNanos = parts.loop().nanos();
  }

  CompletableFuture<InboxPage> start() {
    return parts
        .calls()
        .read(() -> true)
        .thenCompose(
            _ -> {
              CompletableFuture<InboxPage> result = parts.calls().start();
              walk.begin(ledger.appliedIndex());
              work(result);
              return result;
            });
  }

  private void work(CompletableFuture<InboxPage> result) {
    (words.isEmpty() ? parts.background() : parts.searches())
        .add(
            parts
                .calls()
                .loopOf(result)
                .guardStep(
                    () -> {
                      paused = false;
                      checking = false;
                      step(result);
                      if ((paused || checking)
                          && parts.loop().nanos() - startNanos > DEADLINE_NANOS) {
                        result.complete(page());
                      } else if (paused) {
                        parts.loop().schedule(LOAD_PAUSE_NANOS, () -> work(result));
                      }
                      return !paused && !result.isDone();
                    }));
  }

  private void step(CompletableFuture<InboxPage> result) {
    if (order == null) {
      order =
          parent == null
              ? inboxes.orders().use(address)
              : new Order(address, Keys.REPLY.of(parent));
    }
    if (!ordered) {
      ordered = !order.fill(ledger) && !inboxes.spread();
      orderedNanos = parts.loop().nanos();
      if (ordered && parent == null) {
        inboxes.trigramBuilder().offer(address, inboxes.orders().use(address));
      }
      return;
    }
    if (current == null) {
      current = walk.peek(order);
      if (walk.isOver() || (current != null && isFull())) {
        result.complete(page());
        return;
      }
      if (current == null) {
        return;
      }
      if (Trigrams.exclude(ledger.store(), current, words) || (onlyUnread && isRead(current))) {
        walk.pass();
        current = null;
        return;
      }
    }
    ConversationCopy copy = ledger.conversation(current.conversation());
    if (!mayScan) {
      mayScan = inboxes.scans().take(address, copy.documentWeight()) || isRead(current);
      paused = !mayScan;
    }
    if (mayScan && !visit(copy, current)) {
      mayScan = false;
      walk.pass();
      current = null;
      search = null;
    }
  }

  private InboxPage page() {
    List<String> given = found.keySet().stream().map(Place::conversation).toList();
    return new InboxPage(
        List.copyOf(found.values()),
        walk.isOver() ? null : walk.endPage(given),
        order != null && order.isPartial());
  }

  private boolean isFull() {
    long took = parts.loop().nanos() - startNanos;
    return found.size() == limit
        || took > (found.isEmpty() || words.isEmpty() ? DEADLINE_NANOS : PATIENCE_NANOS)
        || givesWay();
  }

  /** The next page may have to sort the inbox again, so this one walks for as long as that took. */
  private boolean givesWay() {
    long walked = parts.loop().nanos() - orderedNanos;
    return !words.isEmpty()
        && walk.hasPassedAny()
        && walked > Math.max(PATIENCE_NANOS, orderedNanos - startNanos)
        && crowded.getAsBoolean();
  }

  /** Returns whether the conversation needs another step. */
  private boolean visit(ConversationCopy copy, Place place) {
    if (search == null && check(copy)) {
      return true;
    }
    Conversation document = ledger.documents().of(copy);
    if (!ledger.access().admits(copy, document, address)) {
      return false;
    }
    if (search == null) {
      String named =
          PrivateReplies.conversationIn(document.attributes().get(PrivateReplies.PARENT));
      ConversationCopy parentCopy = named == null ? null : ledger.conversation(named);
      if (parentCopy != null && check(parentCopy)) {
        return true;
      }
      boolean isReply = parentCopy != null && isReplyTo(parentCopy, document);
      if (parent != null && !(isReply && parent.equals(named))) {
        return false;
      }
      repliesTo = isReply ? document.attributes().get(PrivateReplies.PARENT) : null;
      search = new Search(words, document);
      reading.accept(copy.id());
    }
    if (search.step(document)) {
      return true;
    }
    if (search.matches()) {
      long read = ReadMarks.version(ledger, address, copy);
      Summary summary =
          Summary.of(
              document,
              copy.timeMillis(),
              address,
              read,
              read == 0 && !new Dismissals(ledger, document).hasWritten(address),
              search.match(),
              repliesTo);
      if (!onlyUnread || summary.isUnread()) {
        found.put(place, summary);
      }
    } else {
      search.leaveFilter(ledger.store(), document);
    }
    ledger.cache().keepDocument(copy);
    return false;
  }

  /** Returns whether it must be loaded, or more history checked, first. */
  private boolean check(ConversationCopy copy) {
    paused = !ledger.cache().mayLoad(copy, address);
    if (paused) {
      return true;
    }
    try {
      checking = ledger.documents().advance(copy);
      return checking;
    } catch (Documents.FailedCheck failure) {
      parts.leader().accept(failure.remedy());
      // What is good is shown once the copy says that it is stopped.
      paused = copy.stop() == null;
      return paused;
    }
  }

  private boolean isRead(Place place) {
    return ReadMarks.isAt(ledger.store(), address, place);
  }

  private boolean isReplyTo(ConversationCopy parentCopy, Conversation reply) {
    Conversation document = ledger.documents().of(parentCopy);
    return ledger.access().admits(parentCopy, document, address)
        && PrivateReplies.belongs(reply, document);
  }
}
