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
  private final Conversation document;
  private long startVersion;

  Playback(Conversation document) {
    this.document = document;
    this.startVersion = document.version();
  }

  String conversation() {
    return document.id();
  }

  long version() {
    return document.version();
  }

  FrozenConversation freeze() {
    return document.freeze();
  }

  /** Plays consecutive blocks, no further than a version. Returns a checkpoint, if one is due. */
  Store.Batch play(List<ByteString> blocks, long through) {
    for (ByteString block : blocks) {
      play(Stored.segment(block), through);
    }
    Store.Batch checkpoint = new Store.Batch();
    if (Checkpoints.isDue(document, startVersion)) {
      checkpoint.put(Checkpoints.key(document), document.save().toByteArray());
      startVersion = document.version();
    }
    return checkpoint;
  }

  /** The history was checked, so it can fail only by having been replaced since. */
  private void play(Segment segment, long through) {
    if (!segment.hashAt(document.version()).equals(document.hash())) {
      throw HeldVersions.historyCut();
    }
    try {
      for (Version version : segment.versionsAfter(document.version())) {
        if (version.number() <= through) {
          document.replay(version.entry(), () -> true);
        }
      }
    } catch (Refusal _) {
      throw HeldVersions.historyCut();
    }
  }
}
