package org.lattice.domain.rewind;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Blanks;
import org.lattice.document.Conversation;
import org.lattice.document.FrozenConversation;
import org.lattice.document.NoRoomException;
import org.lattice.domain.budget.Budget;
import org.lattice.domain.budget.LastUsed;
import org.lattice.domain.budget.Loads;
import org.lattice.domain.budget.Tally;
import org.lattice.domain.budget.Workplaces;
import org.lattice.domain.call.PendingCalls;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.ledger.Checkpoints;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Histories;
import org.lattice.domain.ledger.HistoryCursor;
import org.lattice.domain.ledger.Ledger;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;
import org.lattice.platform.Store;

/**
 * Rebuilds documents at earlier versions, by playing history from a checkpoint. The loop only reads
 * the store; the playing is done aside. The last playback is kept for a while, so stepping forward
 * through versions plays each once.
 */
public final class Rewinds {
  /** Each holds a whole document. */
  private static final int MOST_AT_ONCE = 4;

  private static final int BLOCKS_PER_STEP = 8;
  private static final int NEARBY_VERSIONS = 8192;
  private static final String NODE = "";
  private static final long KEEP_NANOS = 30 * SECOND;

  private final Ledger ledger;
  private final PendingCalls calls;
  private final Alarm forget;
  private final Workplaces<Aside> turns = new Workplaces<>(MOST_AT_ONCE);
  private final Tally unpaid;
  private final LastUsed.Place kept;
  private @Nullable Playback last;

  /** Whose playback has the node's one place in {@link #unpaid}. */
  private @Nullable Aside unpaidCaller;

  public Rewinds(Loop loop, Ledger ledger, PendingCalls calls) {
    this.ledger = ledger;
    this.calls = calls;
    this.forget = new Alarm(loop, this::dropLast);
    this.unpaid = new Tally(loop, ledger.cache().commons(), "heavy rewinds", 1);
    this.kept =
        ledger
            .cache()
            .commons()
            .lastUsed("rewinds", ledger.cache().nodeBytes() / 4)
            .place(loop, this::dropLast);
  }

  private void dropLast() {
    last = null;
    kept.use(0);
  }

  /** The version must have been checked. Callers with equal asides wait behind each other. */
  public CompletableFuture<FrozenConversation> to(String conversation, long version, Aside aside) {
    ByteString hash = HeldVersions.hashAt(ledger, conversation, version);
    return turns.run(
        aside,
        () -> {
          CompletableFuture<Void> sameStore = calls.start();
          sameStore.complete(null);
          return sameStore
              .thenCompose(_ -> rewind(conversation, version, hash, aside))
              .whenComplete((_, _) -> ended(aside));
        });
  }

  /** A caller is charged for the document as it is now, and it may have been far heavier. */
  private void checkRoom(ConversationCopy copy, long weight, Aside caller) {
    if (weight > 2 * Math.max(Loads.LARGE_BYTES, copy.documentWeight())
        && !caller.equals(unpaidCaller)) {
      if (!unpaid.take(NODE)) {
        throw new UnavailableException("this node's memory for earlier versions is full");
      }
      unpaidCaller = caller;
    }
  }

  private void ended(Aside caller) {
    if (caller.equals(unpaidCaller)) {
      unpaidCaller = null;
      unpaid.release(NODE);
    }
  }

  private CompletableFuture<FrozenConversation> rewind(
      String conversation, long version, ByteString hash, Aside aside) {
    if (ledger.conversation(conversation).version() < version) {
      throw HeldVersions.historyCut();
    }
    CompletableFuture<Playback> started = start(conversation, version, aside);
    dropLast();
    return started
        .thenCompose(
            playback ->
                play(
                    playback,
                    version,
                    new Store.Batch(),
                    new HistoryCursor(ledger.readAhead()),
                    aside))
        .thenApply(
            playback -> {
              FrozenConversation frozen = playback.freeze();
              if (!Blanks.agree(frozen.hash(), hash)) {
                throw HeldVersions.historyCut();
              }
              last = playback;
              kept.use(playback.weight());
              forget.after(KEEP_NANOS);
              return frozen;
            });
  }

  private CompletableFuture<Playback> start(String conversation, long version, Aside aside) {
    if (last != null
        && last.conversation().equals(conversation)
        && last.rewrites == ledger.histories().rewrites()
        && last.version() <= version
        && version - last.version() < NEARBY_VERSIONS) {
      return completedFuture(last);
    }
    ConversationCopy copy = ledger.conversation(conversation);
    Optional<ByteString> saved = Checkpoints.before(ledger, copy, version);
    long bytes = saved.map(ByteString::size).orElse(0);
    Budget budget = ledger.cache().budget();
    if (!budget.canRead(bytes)) {
      throw tooLarge(conversation);
    }
    checkRoom(copy, bytes, aside);
    long rewrites = ledger.histories().rewrites();
    return aside.run(
        () ->
            new Playback(
                saved.map(Conversation::load).orElse(Conversation.empty(conversation)),
                budget.looseBytes(),
                rewrites));
  }

  private static UnavailableException tooLarge(String conversation) {
    return new UnavailableException(String.valueOf(new NoRoomException(conversation).getMessage()));
  }

  /** Stores what the last stretch left, and plays the next. */
  private CompletableFuture<Playback> play(
      Playback playback, long target, Store.Batch checkpoint, HistoryCursor cursor, Aside aside) {
    return calls
        .<List<ByteString>>inSteps(
            later ->
                cursor.has(ledger.conversation(playback.conversation()), playback.version(), later),
            result -> {
              // It may have text that has been erased since.
              if (checkpoint.size() > 0 && playback.rewrites == ledger.histories().rewrites()) {
                ledger.store().write(checkpoint);
              }
              ConversationCopy copy = ledger.conversation(playback.conversation());
              if (copy.version() < target) {
                result.completeExceptionally(HeldVersions.historyCut());
              } else if (!playback.fitsIn(ledger.cache().budget().shownBulkBytes())) {
                result.completeExceptionally(tooLarge(copy.id()));
              } else {
                checkRoom(copy, playback.weight(), aside);
                result.complete(blocks(copy, playback.version(), target));
              }
            })
        .thenCompose(
            blocks ->
                blocks.isEmpty()
                    ? completedFuture(playback)
                    : aside
                        .run(() -> playback.play(blocks, target))
                        .thenCompose(next -> play(playback, target, next, cursor, aside)));
  }

  private List<ByteString> blocks(ConversationCopy copy, long after, long through) {
    List<ByteString> blocks = new ArrayList<>();
    for (long at = after; at < through && blocks.size() < BLOCKS_PER_STEP; ) {
      Histories.Block block = ledger.histories().blockAfter(copy, at);
      blocks.add(block.bytes());
      at = block.end();
    }
    return blocks;
  }
}
