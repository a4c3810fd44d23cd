package org.lattice.domain.inbox;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.document.PrivateReplies;
import org.lattice.domain.budget.Loads;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Documents;
import org.lattice.domain.ledger.Erasures;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Need;
import org.lattice.domain.ledger.ReadAhead;

/**
 * Has another thread load, search and summarise a {@link Listing}'s next conversations. What is
 * large, changing or in any way unusual gets no draft, and is left to the loop.
 */
final class Drafts {
  private static final int LEAST_AT_ONCE = 8;
  private static final int MOST_AT_ONCE = 64;

  /** With more, the loop should store the document that it has checked. */
  private static final int MOST_UNCHECKED = 128;

  private final Listing.Parts parts;
  private final Ledger ledger;
  private final String address;
  private final List<String> words;
  private final Filter filter;
  private final Set<String> asked = new HashSet<>();
  private Map<String, Draft> drafts = Map.of();
  private @Nullable CompletableFuture<Void> awaited;

  /**
   * @param summary null if the conversation does not match, or the account may not see it
   */
  record Draft(ByteString hash, @Nullable Summary summary) {}

  Drafts(Listing.Parts parts, String address, List<String> words, Filter filter) {
    this.filter = filter;
    this.parts = parts;
    this.ledger = parts.ledger();
    this.address = address;
    this.words = words;
  }

  /** Whether the walk may visit its next place. If not, something is {@link #awaited}. */
  boolean cover(Place place, Walk walk, int wanted) {
    // An inbox's first page is asked for again and again, so the loop had better keep its
    // documents.
    if ((words.isEmpty() && !ledger.readAhead().isOn()) || asked.contains(place.conversation())) {
      return true;
    }
    List<String> ids = walk.next(Math.clamp(wanted, LEAST_AT_ONCE, MOST_AT_ONCE));
    asked.clear();
    asked.addAll(ids);
    if (ids.stream().noneMatch(this::isStored) && !ledger.readAhead().isOn()) {
      return true;
    }
    CompletableFuture<Void> done = parts.calls().start();
    awaited = done;
    Runnable start = () -> start(ids.stream().filter(this::isStored).toList(), done);
    if (ledger
        .readAhead()
        .hasAll(
            () -> ids.stream().map(id -> Need.documentFor(id, address)),
            ReadAhead.Haste.BULK,
            start)) {
      start.run();
    }
    return false;
  }

  @Nullable CompletableFuture<?> awaited() {
    return awaited;
  }

  /** Null unless one was made of the conversation as it is now. */
  @Nullable Draft of(String id) {
    Draft draft = drafts.get(id);
    if (draft == null) {
      return null;
    }
    ConversationCopy copy = ledger.conversation(id);
    return copy.hash().equals(draft.hash()) && copy.outbox().isEmpty() ? draft : null;
  }

  private boolean isStored(String id) {
    ConversationCopy copy = ledger.cache().cached(id);
    return copy == null || copy.firstDirtyIndex() == 0;
  }

  private void start(List<String> ids, CompletableFuture<Void> done) {
    Map<String, Draft> made = new HashMap<>();
    Runnable finish =
        () -> {
          drafts = made;
          awaited = null;
          done.complete(null);
        };
    // The loop meets any real fault again, and deals with it.
    parts.places().worker(words).submit(() -> draftAll(ids, made), finish, _ -> finish.run());
  }

  private void draftAll(List<String> ids, Map<String, Draft> made) {
    Ledger twin = ledger.twins().open();
    for (String id : ids) {
      try {
        made.computeIfAbsent(id, _ -> draft(twin, twin.conversation(id)));
      } catch (RuntimeException | StackOverflowError _) {
        // The store may have changed between two reads.
      }
    }
  }

  private @Nullable Draft draft(Ledger twin, ConversationCopy copy) {
    Conversation document = copy.outbox().isEmpty() ? checked(twin, copy) : null;
    if (document == null
        || document.attributes().containsKey(PrivateReplies.PARENT)
        || Erasures.isBack(twin, copy.id())) {
      return null;
    }
    if (!twin.access().admits(copy, document, address)
        || !filter.covers(twin.access(), copy, address)) {
      return new Draft(document.hash(), null);
    }
    Search search = new Search(words, document);
    while (search.step(document)) {
      // Nobody waits for this thread.
    }
    return new Draft(
        document.hash(),
        search.matches() ? Listing.summarise(twin, copy, address, search.match(), null) : null);
  }

  private static @Nullable Conversation checked(Ledger twin, ConversationCopy copy) {
    try {
      while (copy.unchecked() <= MOST_UNCHECKED && copy.documentWeight() < Loads.LARGE_BYTES) {
        if (!twin.documents().advance(copy)) {
          Conversation document = twin.documents().of(copy);
          return document.hash().equals(copy.hash()) ? document : null;
        }
      }
      return null;
    } catch (Documents.FailedCheck _) {
      return null;
    }
  }
}
