package org.lattice.domain.ledger;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.lattice.document.Conversation;

/**
 * Earlier documents in this node's store, so that reading an old version need not play the history
 * from its start. Most are documents that were being stored anyway, kept once in a while.
 */
public final class Checkpoints {
  private static final int HASH_BYTES = 32;
  private static final int LEAST_GAP = 8192;

  /** Spaces them so that they add at most about 170 bytes a version, before compression. */
  private static final int WEIGHT_PER_VERSION = 256;

  private Checkpoints() {}

  /** Whether the document has passed a place for a checkpoint since an earlier version. */
  public static boolean isDue(Conversation document, long earlier) {
    long gap = Long.highestOneBit(Math.max(LEAST_GAP, document.weight() / WEIGHT_PER_VERSION));
    return document.version() / gap > earlier / gap;
  }

  /** The row's value is the document's saved form. */
  public static byte[] key(Conversation document) {
    return Keys.CHECKPOINT.of(document.id(), countDown(document.version()), document.hash());
  }

  /** The last at or before a version, but none of a history that has since been cut. */
  public static Optional<ByteString> before(Ledger ledger, ConversationCopy copy, long version) {
    List<ByteString> found = new ArrayList<>(1);
    byte[] prefix = Keys.CHECKPOINT.of(copy.id());
    ledger
        .store()
        .scan(
            Keys.CHECKPOINT.of(copy.id(), countDown(version)),
            Keys.end(prefix),
            (key, saved) -> {
              ByteString hash = ByteString.copyFrom(key, key.length - HASH_BYTES, HASH_BYTES);
              long at = versionOf(copy.id(), key);
              if (ledger.histories().hashAt(copy, at).equals(hash)
                  && !Conversation.isOutdated(Stored.wrap(saved))) {
                found.add(Stored.wrap(saved));
              }
              return found.isEmpty();
            });
    return found.stream().findFirst();
  }

  /** Of a row of that conversation. */
  public static long versionOf(String conversation, byte[] key) {
    return countDown(Keys.number(key, Keys.CHECKPOINT.of(conversation).length));
  }

  /** Newest first, since scans only go forward. */
  private static long countDown(long version) {
    return Long.MAX_VALUE - version;
  }
}
