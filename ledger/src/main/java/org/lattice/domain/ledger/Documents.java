package org.lattice.domain.ledger;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import org.lattice.document.Conversation;
import org.lattice.document.NoRoomException;
import org.lattice.domain.budget.Budget;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Cut;
import org.lattice.domain.proto.LedgerProto.Stop;
import org.lattice.platform.LruMap;
import org.lattice.platform.Store;
import org.lattice.protocol.BadHistoryException;
import org.lattice.protocol.Replay;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Signatures;
import org.lattice.protocol.Version;
import org.lattice.replication.log.SettledMark;

/**
 * Turns histories into documents. This is the only way to a document, and for a followed history it
 * runs every check, so nothing unchecked can be shown. A followed document may lag behind its copy;
 * a hosted one never does.
 */
public final class Documents {
  private static final int FAR_BEHIND_VERSIONS = 8192;
  private static final int MOST_MEASURED = 256;

  /** A step of a check ends once it has taken this much {@link Conversation#effort}. */
  private static final int STEP_EFFORT = 1 << 20;

  private final Store store;
  private final ConversationCache cache;
  private final Histories histories;
  private final Signatures signatures;
  private final Parking parking;

  /** By id and stored version, for the few whose weight does not tell. */
  private final Map<String, Boolean> readable = new LruMap<>(MOST_MEASURED);

  private final Map<String, Boolean> tooLarge = new LruMap<>(MOST_MEASURED);

  /** By conversation, the version that a check had no room for. */
  private final Map<String, Obstacle> obstacles = new LruMap<>(MOST_MEASURED);

  private record Obstacle(long version, ByteString hash) {}

  /** A followed history failed a check. The command drops the bad part on every node. */
  public static final class FailedCheck extends Exception {
    private final transient Command remedy;
    private final long goodVersion;

    private FailedCheck(
        ConversationCopy copy,
        long goodVersion,
        long kept,
        Segment bad,
        BadHistoryException cause) {
      super(cause.getMessage(), null, false, false);
      this.goodVersion = goodVersion;
      Cut.Builder cut =
          Cut.newBuilder().setGoodVersion(kept).setBadVersion(bad.end()).setBadHash(bad.endHash());
      this.remedy =
          Command.newBuilder()
              .setConversation(copy.id())
              .setStop(Stop.newBuilder().setReason(cause.getMessage()).setCut(cut))
              .build();
    }

    /** The history may be shown up to here. The remedy may keep more. */
    public long goodVersion() {
      return goodVersion;
    }

    public Command remedy() {
      return remedy;
    }
  }

  Documents(
      Store store,
      ConversationCache cache,
      Histories histories,
      Signatures signatures,
      Parking parking) {
    this.parking = parking;
    this.store = store;
    this.cache = cache;
    this.histories = histories;
    this.signatures = signatures;
  }

  /**
   * The document as far as it has been checked. Work that can wait asks {@link
   * ConversationCache#hasRoomFor} first.
   */
  public Conversation of(ConversationCopy copy) {
    Conversation document = copy.document;
    if (document == null) {
      document = load(copy);
      copy.document = document;
      document.watchWeight(() -> cache.reshaped(copy));
      cache.weigh(copy);
    }
    cache.useDocument(copy);
    return document;
  }

  /**
   * False for one that was stored by a node with much more memory, and would end this one. Also for
   * one that is {@linkplain Parking parked}.
   */
  public boolean canLoad(ConversationCopy copy) {
    if (parking.has(copy.id())) {
      return false;
    }
    boolean fits = fitsInMemory(copy);
    if (!fits) {
      tooLarge.put(copy.id(), true);
    }
    return fits;
  }

  /** Whether this node is known to have too little memory to show the conversation. */
  public boolean isTooLarge(ConversationCopy copy) {
    return !canLoad(copy) || hasObstacle(copy);
  }

  /** Some of the conversations for which this node has had too little memory since it started. */
  public List<String> tooLarge() {
    return List.copyOf(tooLarge.keySet());
  }

  private boolean fitsInMemory(ConversationCopy copy) {
    Budget budget = cache.budget();
    long weight = copy.unloadedWeight();
    if (budget.canRead(weight)) {
      return true;
    }
    if (!budget.canHold(weight)) {
      return false;
    }
    return readable.computeIfAbsent(
        copy.id() + " " + copy.storedDocumentVersion,
        _ -> budget.canRead(storedBytes(store, copy.id())));
  }

  /** On any thread. It reads the document into the store's caches, but not into the heap. */
  static int storedBytes(Store store, String conversation) {
    byte[] key = Keys.DOCUMENT.of(conversation);
    int[] bytes = {0};
    store.scanSizes(
        key,
        Keys.next(key),
        (_, size) -> {
          bytes[0] = size;
          return false;
        });
    return bytes[0];
  }

  /** As {@link ConversationCache#hasRoomFor}, for work that begins with {@link #advance}. */
  public boolean mayAdvance(ConversationCopy copy, Runnable later) {
    return isNotWorthLoading(copy) || cache.hasRoomFor(copy, later);
  }

  private boolean isNotWorthLoading(ConversationCopy copy) {
    return copy.document == null && hasObstacle(copy);
  }

  private boolean hasObstacle(ConversationCopy copy) {
    Obstacle known = obstacles.get(copy.id());
    return known != null
        && known.version() <= copy.version
        && histories.hashAt(copy, known.version()).equals(known.hash());
  }

  private void noteNoRoom(ConversationCopy copy, long version) {
    tooLarge.put(copy.id(), true);
    obstacles.put(copy.id(), new Obstacle(version, histories.hashAt(copy, version)));
  }

  /**
   * Checks the next segment of a followed history, or a part of a costly one. Returns whether more
   * remain.
   *
   * @throws NoRoomException if this node has too little memory to show the conversation, or has
   *     parked it
   */
  public boolean advance(ConversationCopy copy) throws FailedCheck {
    if (parking.has(copy.id())) {
      throw new NoRoomException(
          copy.id(), "is parked after an internal error, until its server's operator resumes it");
    }
    if (isNotWorthLoading(copy) || !canLoad(copy)) {
      throw new NoRoomException(copy.id());
    }
    Conversation document = of(copy);
    checkFits(copy, document);
    long start = document.version();
    if (start == copy.version) {
      return false;
    }
    if (!copy.pinned()
        && copy.unchecked() > FAR_BEHIND_VERSIONS
        && Checkpoints.isDue(document, copy.storedDocumentVersion)) {
      // Nobody is watching, and the document would otherwise not be stored until the end.
      cache.keepDocument(copy);
    }
    Segment segment = histories.after(copy, start);
    try {
      if (segment.end() > copy.checked && start < copy.verifiedAfter) {
        signatures.verify(segment, claim -> claim.head() || start < copy.authorsVerifiedAfter);
      }
      document.limitBulk(cache.budget().shownBulkBytes());
      replay(copy, document, withinOwnLevel(document, firstStep(document, segment)));
    } catch (NoRoomException e) {
      noteNoRoom(copy, document.version() + 1);
      throw e; // The document is whole, and the next try need not come this far again.
    } catch (BadHistoryException e) {
      if (document.version() != start) {
        copy.document = null;
      }
      // A block joins segments, of which another node may have shown those before the bad entry.
      long kept = start < copy.storedVersion() ? document.version() : start;
      throw new FailedCheck(copy, start, kept, segment, e);
    } catch (RuntimeException | StackOverflowError e) {
      copy.document = null; // It may hold half an entry.
      throw e;
    } finally {
      cache.weigh(copy);
    }
    checkFits(copy, document); // A deletion can split runs.
    return document.version() < copy.version;
  }

  private void checkFits(ConversationCopy copy, Conversation document) {
    if (!document.fitsIn(cache.budget().shownBulkBytes())) {
      noteNoRoom(copy, document.version());
      throw new NoRoomException(copy.id());
    }
  }

  private static Segment firstStep(Conversation document, Segment segment) {
    long effort = 0;
    for (Version version : segment.versionsAfter(document.version())) {
      effort += document.effort(version.entry().ops());
      if (effort >= STEP_EFFORT) {
        return segment.prefix(version.number());
      }
    }
    return segment;
  }

  /** Until the upgrade is finished, a node stops where a sibling of the release before would. */
  private Segment withinOwnLevel(Conversation document, Segment segment)
      throws BadHistoryException {
    if (!segment.endsAtRaise() || DomainLevels.own(SettledMark.format(store)) > document.level()) {
      return segment;
    }
    if (segment.end() == document.version() + 1) {
      throw new BadHistoryException(
          "it has moved to new rules, and goes on once this server's upgrade is finished");
    }
    return segment.prefix(segment.end() - 1);
  }

  void replay(ConversationCopy copy, Conversation document, Segment segment)
      throws BadHistoryException {
    long start = document.version();
    Replay.onto(document, segment, version -> histories.hashAt(copy, version), copy::excuses);
    for (Version version : segment.versionsAfter(start)) {
      copy.lastHashes.add(version.number(), version.hash());
    }
  }

  private Conversation load(ConversationCopy copy) {
    byte[] saved = copy.storedDocumentVersion == 0 ? null : store.get(Keys.DOCUMENT.of(copy.id()));
    if (saved != null && Conversation.isOutdated(Stored.wrap(saved))) {
      saved = null;
      copy.storedDocumentVersion = 0;
    }
    try {
      Conversation document =
          saved == null ? Conversation.empty(copy.id()) : Conversation.load(Stored.wrap(saved));
      copy.storedDocumentWork = 0;
      document.limitLooseBytes(cache.budget().looseBytes());
      // The log may hold more of that release's entries, and its rebases depended on earlier ones.
      document.rebaseAsSecondRelease(copy.hosted() && copy.storedFormat == 2);
      while (copy.hosted() && document.version() < copy.version) {
        replay(copy, document, histories.after(copy, document.version()));
      }
      return document;
    } catch (BadHistoryException e) {
      throw new IllegalStateException("our own copy of " + copy.id() + " is wrong", e);
    }
  }
}
