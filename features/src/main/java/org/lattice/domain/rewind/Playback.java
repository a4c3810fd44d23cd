package org.lattice.domain.rewind;

import com.google.protobuf.ByteString;
import java.util.List;
import org.lattice.document.Conversation;
import org.lattice.document.FrozenConversation;
import org.lattice.document.Refusal;
import org.lattice.domain.ledger.Checkpoints;
import org.lattice.domain.ledger.Stored;
import org.lattice.platform.Store;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Version;

/** A document on its way through checked history. It shares nothing with the loop. */
final class Playback {
  /** In {@link Conversation#work}: about a tenth of a second, after which others have a turn. */
  private static final long WORK_PER_STRETCH = 8_000_000;

  private final Conversation document;
  private long startVersion;

  /** {@link org.lattice.domain.ledger.Histories#rewrites} when it began. */
  final long rewrites;

  Playback(Conversation document, long looseBytes, long rewrites) {
    this.rewrites = rewrites;
    document.limitLooseBytes(looseBytes);
    this.document = document;
    this.startVersion = document.version();
  }

  String conversation() {
    return document.id();
  }

  long version() {
    return document.version();
  }

  long weight() {
    return document.weight();
  }

  boolean fitsIn(long bytes) {
    return document.fitsIn(bytes);
  }

  FrozenConversation freeze() {
    return document.freeze();
  }

  /**
   * Plays consecutive blocks, no further than a version, and less far if they are hard work.
   * Returns a checkpoint, if one is due.
   */
  Store.Batch play(List<ByteString> blocks, long through) {
    long enough = document.work() + WORK_PER_STRETCH;
    for (int i = 0; i < blocks.size() && document.work() < enough; i++) {
      play(Stored.segment(blocks.get(i)), through, enough);
    }
    Store.Batch checkpoint = new Store.Batch();
    if (Checkpoints.isDue(document, startVersion)) {
      checkpoint.put(Checkpoints.key(document), document.startSave(false).encodeToArray());
      startVersion = document.version();
    }
    return checkpoint;
  }

  /** The history was checked, so it can fail only by having been replaced since. */
  private void play(Segment segment, long through, long enoughWork) {
    if (!document.continueFrom(segment.hashAt(document.version()))) {
      throw HeldVersions.historyCut();
    }
    try {
      for (Version version : segment.versionsAfter(document.version())) {
        if (version.number() <= through && document.work() < enoughWork) {
          document.replay(version.entry(), () -> true);
        }
      }
    } catch (Refusal _) {
      throw HeldVersions.historyCut();
    }
  }
}
