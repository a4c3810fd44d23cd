package org.lattice.domain.ledger;

import org.lattice.document.Conversation;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Cut;
import org.lattice.domain.proto.LedgerProto.Stop;
import org.lattice.platform.Store;
import org.lattice.protocol.BadHistoryException;
import org.lattice.protocol.Replay;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Signatures;
import org.lattice.protocol.Version;

/**
 * Turns histories into documents. This is the only way to a document, and for a followed history it
 * runs every check, so nothing unchecked can be shown. A followed document may lag behind its book;
 * a hosted one never does.
 */
public final class Documents {
  private static final int FAR_BEHIND_VERSIONS = 8192;

  private final Store store;
  private final Library library;
  private final Histories histories;
  private final Signatures signatures;

  /** A followed history failed a check. The command drops the bad part on every node. */
  public static final class FailedCheck extends Exception {
    private final transient Command remedy;

    private FailedCheck(Book book, long goodVersion, Segment bad, BadHistoryException cause) {
      super(cause.getMessage(), null, false, false);
      Cut.Builder cut =
          Cut.newBuilder()
              .setGoodVersion(goodVersion)
              .setBadVersion(bad.end())
              .setBadHash(bad.endHash());
      this.remedy =
          Command.newBuilder()
              .setConversation(book.id())
              .setStop(Stop.newBuilder().setReason(cause.getMessage()).setCut(cut))
              .build();
    }

    /** The history is good up to here. */
    public long goodVersion() {
      return remedy.getStop().getCut().getGoodVersion();
    }

    public Command remedy() {
      return remedy;
    }
  }

  Documents(Store store, Library library, Histories histories, Signatures signatures) {
    this.store = store;
    this.library = library;
    this.histories = histories;
    this.signatures = signatures;
  }

  /** The document as far as it has been checked. */
  public Conversation of(Book book) {
    Conversation document = book.document;
    if (document == null) {
      document = load(book);
      book.document = document;
      library.weigh(book);
    }
    return document;
  }

  /**
   * Checks the next segment of a followed history, if there is one. Returns whether more remain.
   */
  public boolean advance(Book book) throws FailedCheck {
    Conversation document = of(book);
    long start = document.version();
    if (start == book.version) {
      return false;
    }
    if (!book.pinned()
        && book.unchecked() > FAR_BEHIND_VERSIONS
        && Checkpoints.isDue(document, book.storedDocumentVersion)) {
      // Nobody is watching, and the document would otherwise not be stored until the end.
      library.keepDocument(book);
    }
    Segment segment = histories.after(book, start);
    try {
      if (segment.end() > book.checked && start < book.verifiedAfter) {
        signatures.verify(segment);
      }
      replay(book, document, segment);
    } catch (BadHistoryException e) {
      if (document.version() != start) {
        book.document = null;
      }
      throw new FailedCheck(book, start, segment, e);
    } finally {
      library.weigh(book);
    }
    return document.version() < book.version;
  }

  void replay(Book book, Conversation document, Segment segment) throws BadHistoryException {
    long start = document.version();
    Replay.onto(document, segment, version -> histories.hashAt(book, version));
    for (Version version : segment.versionsAfter(start)) {
      book.lastHashes.add(version.number(), version.hash());
    }
  }

  private Conversation load(Book book) {
    byte[] saved = book.storedDocumentVersion == 0 ? null : store.get(Keys.DOCUMENT.of(book.id()));
    if (saved != null && Conversation.isOutdated(Stored.wrap(saved))) {
      saved = null;
      book.storedDocumentVersion = 0;
    }
    try {
      Conversation document =
          saved == null ? Conversation.empty(book.id()) : Conversation.load(Stored.wrap(saved));
      book.storedDocumentWeight = document.weight();
      while (book.hosted() && document.version() < book.version) {
        replay(book, document, histories.after(book, document.version()));
      }
      return document;
    } catch (BadHistoryException e) {
      throw new IllegalStateException("our own copy of " + book.id() + " is wrong", e);
    }
  }
}
