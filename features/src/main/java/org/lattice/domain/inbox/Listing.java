package org.lattice.domain.inbox;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.document.NoRoomException;
import org.lattice.document.PrivateReplies;
import org.lattice.domain.call.PendingCalls;
import org.lattice.domain.gather.Gathering;
import org.lattice.domain.gather.Questions;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Documents;
import org.lattice.domain.ledger.Erasures;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.proto.GatherProto.ParentQuestion;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.schedule.BackgroundWork;
import org.lattice.platform.Loop;
import org.lattice.protocol.proto.ClientProto.Status;

/** The making of one shard's portion of a page of an inbox, in steps. */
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
  private final Filter filter;
  private final @Nullable String parent;
  private final long startNanos;
  private final Walk walk;
  private final Drafts drafts;
  private final Consumer<String> reading;
  private final BooleanSupplier crowded;
  private final List<Portion.Entry> found = new ArrayList<>();

  /** When its turn came. The wait for that is no reason to give less. */
  private long turnNanos;

  private long firstPlaceNanos;

  /** The last step needed a large document, and the account must wait for its turn. */
  private boolean paused;

  /** The last step left history unchecked. The next page goes on from there. */
  private boolean checking;

  /** This node has too little memory for a conversation of the account that the page has met. */
  private boolean lacksRoom;

  private boolean mayScan;

  private @Nullable Place current;
  private @Nullable Search search;
  private @Nullable Reply reply;

  /**
   * All that is still needed of a conversation that names a parent, since the two documents may not
   * fit in memory together.
   *
   * @param foreignWord whether it is a private reply, if another shard holds the parent
   */
  private record Reply(
      Summary summary, ParentQuestion question, @Nullable CompletableFuture<Boolean> foreignWord) {}

  record Parts(
      Loop loop,
      BackgroundWork background,
      BackgroundWork searches,
      SearchLine line,
      PendingCalls calls,
      Ledger ledger,
      Places places,
      Consumer<Command> leader,
      Gathering gathering) {}

  Listing(
      Parts parts,
      Inboxes inboxes,
      String address,
      InboxQuery query,
      Stretch stretch,
      Consumer<String> reading) {
    this.parts = parts;
    this.reading = reading;
    this.inboxes = inboxes;
    this.ledger = parts.ledger();
    this.address = address;
    this.words = Search.words(query.text());
    this.filter = query.filter();
    this.crowded = query.crowded();
    this.limit = query.limit();
    this.parent = query.parent();
    this.walk = new Walk(parts.places(), address, query, stretch);
    this.drafts = new Drafts(parts, address, words, filter);
    this.startNanos = parts.loop().nanos();
  }

  CompletableFuture<Portion> start() {
    return parts
        .calls()
        .read(() -> true)
        .thenCompose(
            _ -> {
              if (parts.places().hasNone(address, parent, filter)) {
                walk.begin(ledger.appliedIndex());
                walk.confine(List.of());
                var _ = walk.peek();
                return completedFuture(page());
              }
              CompletableFuture<Portion> result = parts.calls().start();
              Runnable begin =
                  () -> {
                    turnNanos = parts.loop().nanos();
                    walk.begin(ledger.appliedIndex());
                    work(result);
                  };
              if (words.isEmpty()) {
                begin.run();
              } else {
                parts.line().add(begin, result);
              }
              return result;
            });
  }

  /** As {@link #start}, but of one conversation at most. */
  CompletableFuture<Portion> startWith(String conversation) {
    return parts
        .calls()
        .read(() -> ledger.conversation(conversation))
        .thenCompose(
            copy -> {
              CompletableFuture<Portion> result = parts.calls().start();
              boolean listed = ledger.access().lists(copy, address);
              walk.confine(listed ? List.of(Place.of(copy)) : List.of());
              work(result);
              return result;
            });
  }

  CompletableFuture<Portion.Prospect> prospect() {
    return parts
        .calls()
        .read(() -> true)
        .thenCompose(
            _ -> {
              walk.begin(ledger.appliedIndex());
              return parts.places().hasNone(address, parent, filter)
                  ? completedFuture(new Portion.Prospect(List.of(), walk.sinceIndex(), false))
                  : walk.prospect();
            });
  }

  private void work(CompletableFuture<Portion> result) {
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
                      CompletableFuture<?> awaited = awaited();
                      if (awaited != null && !awaited.isDone()) {
                        var _ = awaited.whenComplete((_, _) -> work(result));
                        return false;
                      }
                      if ((paused || checking)
                          && parts.loop().nanos() - startNanos > DEADLINE_NANOS) {
                        result.complete(page());
                      } else if (paused) {
                        parts.loop().schedule(LOAD_PAUSE_NANOS, () -> work(result));
                      }
                      return !paused && !result.isDone();
                    }));
  }

  private @Nullable CompletableFuture<?> awaited() {
    if (reply != null && reply.foreignWord() != null) {
      return reply.foreignWord();
    }
    return drafts.awaited() != null ? drafts.awaited() : walk.awaited();
  }

  private void step(CompletableFuture<Portion> result) {
    CompletableFuture<?> awaited = awaited();
    if (awaited != null && awaited.isCompletedExceptionally()) {
      result.completeExceptionally(awaited.exceptionNow());
      return;
    }
    if (current == null) {
      current = walk.peek();
      if (!walk.hasPassedAny()) {
        firstPlaceNanos = parts.loop().nanos();
      }
      if (walk.isOver() || (current != null && walk.hasPassedAny() && isFull(current))) {
        result.complete(page());
        return;
      }
      if (current == null) {
        return;
      }
      if (parent == null && !drafts.cover(current, walk, limit - found.size())) {
        current = null;
        return;
      }
      Drafts.Draft draft = drafts.of(current.conversation());
      if (draft != null) {
        reading.accept(current.conversation());
        add(current, draft.summary());
      }
      if (draft != null || filter.rulesOut(ledger.store(), address, current)) {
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
    if (!mayScan || (reply == null && visit(copy, current))) {
      return;
    }
    if (reply != null) {
      Boolean belongs = belongs(reply);
      if (belongs == null) {
        return;
      }
      if (belongs || parent == null) {
        add(current, belongs ? reply.summary() : reply.summary().withoutParent());
      }
    }
    mayScan = false;
    walk.pass();
    current = null;
    search = null;
    reply = null;
  }

  private Portion page() {
    return new Portion(
        List.copyOf(found), walk.end(), walk.sinceIndex(), walk.isPartial() || lacksRoom);
  }

  /** What is drafted is given first, or the next page would have to draft it again. */
  private boolean isFull(Place next) {
    long now = parts.loop().nanos();
    boolean impatient = !found.isEmpty() && !words.isEmpty() && now - turnNanos > PATIENCE_NANOS;
    return found.size() == limit
        || now - startNanos > DEADLINE_NANOS
        || ((impatient || givesWay()) && drafts.of(next.conversation()) == null);
  }

  /** The next page may wait as long for its first place, so this one walks for at least that. */
  private boolean givesWay() {
    long walked = parts.loop().nanos() - firstPlaceNanos;
    return !words.isEmpty()
        && walked > Math.max(PATIENCE_NANOS, firstPlaceNanos - startNanos)
        && crowded.getAsBoolean();
  }

  /** Returns whether the conversation needs another step. */
  private boolean visit(ConversationCopy copy, Place place) {
    if (!ledger.documents().canLoad(copy)) {
      noteNoRoom(copy);
      return false;
    }
    if ((search == null || copy.unloadedWeight() > 0) && check(copy)) {
      return true;
    }
    Conversation document = ledger.documents().of(copy);
    if (!ledger.access().admits(copy, document, address)
        || !filter.covers(ledger.access(), copy, address)
        || Erasures.isBack(ledger, copy.id())) {
      return false;
    }
    String repliesTo = document.attributes().get(PrivateReplies.PARENT);
    String named = PrivateReplies.conversationIn(repliesTo);
    if (parent != null && !parent.equals(named)) {
      return false;
    }
    if (search == null) {
      search = new Search(words, document);
      reading.accept(copy.id());
    }
    if (search.step(document)) {
      return true;
    }
    if (search.matches()) {
      Summary summary =
          summarise(ledger, copy, address, search.match(), named == null ? null : repliesTo);
      if (named == null) {
        add(place, summary);
      } else if (filter.takes(summary)) {
        reply = ask(summary, named, PrivateReplies.people(document));
      }
    }
    ledger.cache().keepDocument(copy);
    return false;
  }

  /** Of the copy's checked document, which must admit the account. */
  static Summary summarise(
      Ledger ledger,
      ConversationCopy copy,
      String address,
      Search.@Nullable Match match,
      @Nullable String repliesTo) {
    Conversation document = ledger.documents().of(copy);
    long read = ReadMarks.version(ledger, address, copy);
    return Summary.of(
        document,
        copy.timeMillis(),
        address,
        read,
        read == 0 && !new Dismissals(ledger, document).hasWritten(address),
        match,
        repliesTo,
        Attention.of(ledger, document, address, read));
  }

  private void add(Place place, @Nullable Summary summary) {
    if (summary != null && filter.takes(summary)) {
      found.add(
          new Portion.Entry(place.rank(), walk.isLate(), summary, Status.getDefaultInstance()));
    }
  }

  /** Returns whether it must be loaded, or more history checked, first. */
  private boolean check(ConversationCopy copy) {
    paused = !ledger.cache().mayLoad(copy, address);
    if (paused) {
      return true;
    }
    var _ = ledger.documents().of(copy); // Even one that is known not to fit whole.
    try {
      checking = ledger.documents().advance(copy);
      return checking;
    } catch (NoRoomException _) {
      noteNoRoom(copy);
      return false; // It is listed as far as it fits, so that the rest of the inbox is too.
    } catch (Documents.FailedCheck failure) {
      parts.leader().accept(failure.remedy());
      // What is good is shown once the copy says that it is stopped.
      paused = copy.stop() == null;
      return paused;
    }
  }

  private void noteNoRoom(ConversationCopy copy) {
    lacksRoom |= ledger.access().lists(copy, address);
  }

  private boolean isRead(Place place) {
    return ReadMarks.isAt(ledger.store(), address, place);
  }

  private Reply ask(Summary summary, String named, List<String> people) {
    ParentQuestion question =
        ParentQuestion.newBuilder()
            .setParent(named)
            .setAddress(address)
            .addAllPeople(people)
            .setMustRead(true)
            .build();
    return new Reply(
        summary,
        question,
        ledger.holds(named)
            ? null
            : parts
                .gathering()
                .askHolder(named, Questions.PARENT, question)
                .thenApply(
                    answer -> {
                      lacksRoom |= answer.getTooLarge();
                      return answer.getDenial().isEmpty();
                    }));
  }

  /** Null if it takes another step to tell. */
  private @Nullable Boolean belongs(Reply asked) {
    CompletableFuture<Boolean> word = asked.foreignWord();
    if (word != null) {
      return word.state() == Future.State.SUCCESS ? word.resultNow() : null;
    }
    ParentQuestion question = asked.question();
    if (!ledger.holds(question.getParent())) { // A split has taken it since.
      reply = ask(asked.summary(), question.getParent(), question.getPeopleList());
      return null;
    }
    ConversationCopy parentCopy = ledger.conversation(question.getParent());
    if (!ledger.documents().canLoad(parentCopy)) {
      noteNoRoom(parentCopy);
      return false;
    }
    if (check(parentCopy)) {
      return null;
    }
    Conversation document = ledger.documents().of(parentCopy);
    return ledger.access().admits(parentCopy, document, address)
        && ledger.access().outsider(parentCopy, document, question.getPeopleList()).isEmpty();
  }
}
