package org.lattice.domain.program;

import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.document.Entry;
import org.lattice.document.LocalConversation;
import org.lattice.domain.Live;
import org.lattice.domain.UnavailableException;
import org.lattice.domain.ledger.Book;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.schedule.Alarm;
import org.lattice.platform.Loop;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Version;

/**
 * Rebuilds documents at earlier versions, by playing checked history as a client would. The last
 * one is kept for a while, so stepping forward through versions plays each only once.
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
    Playback playback = last;
    if (playback != null && playback.conversation.equals(conversation) && playback.at <= version) {
      last = null;
    } else {
      playback = new Playback(conversation);
    }
    return play(playback, version);
  }

  private CompletableFuture<Reads.Snapshot> play(Playback playback, long version) {
    running++;
    return live.<Reads.Snapshot>inSteps(result -> playback.step(live.ledger(), version, result))
        .whenComplete(
            (_, failure) -> {
              running--;
              last = failure == null ? playback : null;
              forget.after(KEEP_NANOS);
            });
  }

  private static final class Playback {
    final String conversation;
    long at;

    /** It makes no changes of its own, so its author is never seen. */
    private final LocalConversation document = LocalConversation.empty("nobody@invalid");

    private ByteString hash;

    Playback(String conversation) {
      this.conversation = conversation;
      this.hash = Conversation.firstHash(conversation);
    }

    void step(Ledger ledger, long target, CompletableFuture<Reads.Snapshot> result) {
      if (at == target) {
        result.complete(new Reads.Snapshot(conversation, at, hash, document.content()));
        return;
      }
      Book book = ledger.library().get(conversation);
      Segment segment = book.version() < target ? null : ledger.histories().after(book, at);
      if (segment == null || !segment.hashAt(at).equals(hash)) {
        result.completeExceptionally(Reads.historyCut());
        return;
      }
      for (Version version : segment.versionsAfter(at)) {
        if (version.number() <= target) {
          Entry entry = version.entry();
          document.applyRemote(version.writer().author(), entry.timeMillis(), entry.ops());
          at = version.number();
          hash = version.hash();
        }
      }
    }
  }
}
