package org.lattice.domain.program;

import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.document.Entry;
import org.lattice.document.LocalConversation;
import org.lattice.document.MalformedException;
import org.lattice.domain.Live;
import org.lattice.domain.UnavailableException;
import org.lattice.domain.ledger.Book;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.schedule.Alarm;
import org.lattice.platform.Loop;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Version;

/**
 * Rebuilds documents at earlier versions, by playing checked history from a checkpoint as a client
 * would. The last one is kept for a while, so stepping forward through versions plays each once.
 */
public final class Rewinds {
  /** Each holds a whole document. */
  private static final int MOST_AT_ONCE = 4;

  private static final long KEEP_NANOS = 30 * SECOND;

  private final Live live;
  private final Alarm forget;
  private @Nullable Playback last;
  private int running;

  public Rewinds(Live live, Loop loop) {
    this.live = live;
    this.forget = new Alarm(loop, () -> last = null);
  }

  /** The version must have been checked. */
  CompletableFuture<Reads.Snapshot> to(String conversation, long version) {
    if (running == MOST_AT_ONCE) {
      throw new UnavailableException("this node is rebuilding too many earlier versions");
    }
    Playback playback = start(live.ledger().library().get(conversation), version);
    last = null;
    running++;
    return live.<Reads.Snapshot>inSteps(result -> playback.step(live.ledger(), version, result))
        .whenComplete(
            (_, failure) -> {
              running--;
              last = failure == null ? playback : null;
              forget.after(KEEP_NANOS);
            });
  }

  private Playback start(Book book, long version) {
    if (last != null && last.conversation.equals(book.id()) && last.isJustBefore(version)) {
      return last;
    }
    ByteString firstHash = Conversation.firstHash(book.id());
    return new Playback(
        Checkpoints.before(live.ledger(), book, version)
            .orElse(new Reads.Snapshot(book.id(), 0, firstHash, ByteString.EMPTY)));
  }

  private static final class Playback {
    final String conversation;
    private final LocalConversation document;
    private long at;
    private ByteString hash;
    private long nextCheckpoint;

    Playback(Reads.Snapshot from) {
      conversation = from.conversation();
      at = from.version();
      hash = from.hash();
      nextCheckpoint = at + Checkpoints.gapAfter(from.content().size());
      try {
        // It makes no changes of its own, so its author is never seen.
        document = LocalConversation.load("nobody@invalid", from.content());
      } catch (MalformedException e) {
        throw new IllegalStateException("our own checkpoint of " + conversation + " is wrong", e);
      }
    }

    boolean isJustBefore(long version) {
      return at <= version && version < nextCheckpoint;
    }

    void step(Ledger ledger, long target, CompletableFuture<Reads.Snapshot> result) {
      if (at == nextCheckpoint) {
        Reads.Snapshot checkpoint = snapshot();
        Checkpoints.put(ledger.store(), checkpoint);
        nextCheckpoint += Checkpoints.gapAfter(checkpoint.content().size());
      } else if (at == target) {
        result.complete(snapshot());
      } else if (!play(ledger, Math.min(target, nextCheckpoint))) {
        result.completeExceptionally(Reads.historyCut());
      }
    }

    /** Plays one segment's worth. Returns whether the history still continues this playback. */
    private boolean play(Ledger ledger, long through) {
      Book book = ledger.library().get(conversation);
      Segment segment = book.version() < through ? null : ledger.histories().after(book, at);
      if (segment == null || !segment.hashAt(at).equals(hash)) {
        return false;
      }
      for (Version version : segment.versionsAfter(at)) {
        if (version.number() <= through) {
          Entry entry = version.entry();
          document.applyRemote(version.writer().author(), entry.timeMillis(), entry.ops());
          at = version.number();
          hash = version.hash();
        }
      }
      return true;
    }

    private Reads.Snapshot snapshot() {
      return new Reads.Snapshot(conversation, at, hash, document.content());
    }
  }
}
