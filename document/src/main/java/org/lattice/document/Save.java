package org.lattice.document;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.List;

/**
 * The saving of a {@link Conversation} at one version. The slow part, {@link #encode}, may run on
 * another thread while the conversation changes.
 */
public final class Save {
  /** A smaller conversation is quick to encode in any case, so it keeps no runs and never rests. */
  private static final int LARGE_ITEMS = 32_768;

  /** A message is at rest once this many versions have passed without an insert in it. */
  private static final int RESTING_VERSIONS = 4096;

  private final Conversation original;
  private final ByteString header;
  private final Writers.Frozen writers;
  private final FrozenConversation frozen;
  private final boolean large;
  private final boolean allRuns;

  /** Whether to leave out runs that would only repeat their messages' packed items. */
  private final boolean sparing;

  private List<Message> encoded = List.of();

  Save(Conversation original, boolean allRuns) {
    this.original = original;
    this.header = SavedForm.header(original);
    this.writers = original.writers.freeze();
    this.frozen = original.freeze();
    this.large = original.totals.items() >= LARGE_ITEMS;
    this.allRuns = allRuns;
    this.sparing = original.isShortOfRoom();
  }

  /** What {@link Conversation#load} reads. */
  public ByteString encode() {
    return UnsafeByteOperations.unsafeWrap(encodeToArray());
  }

  /** As {@link #encode}, for a caller that would otherwise copy it. */
  public byte[] encodeToArray() {
    encoded = frozen.messages.stream().map(Message.Frozen::thaw).toList();
    return SavedForm.write(header, writers, encoded, this::pack);
  }

  /**
   * After {@link #encode}, on the conversation's own thread: the messages that have not changed
   * meanwhile keep their encoded forms, which are smaller and ready to send.
   */
  public void finish() {
    for (int i = 0; i < encoded.size(); i++) {
      original.inOrder().get(i).items.adopt(frozen.messages.get(i).root(), encoded.get(i).items);
    }
    original.footprint.reshaped();
  }

  private PackedItems pack(ItemTree items) {
    boolean atRest = large && frozen.version() - items.newest() >= RESTING_VERSIONS;
    PackedItems packed = items.pack();
    if (sparing && packed.leavesBytes() >= items.attributeWeight() / 2) {
      packed = packed.withRuns(ByteString.EMPTY);
    } else if (atRest || (large && allRuns)) {
      packed = packed.withRuns(items.encodedRuns());
    }
    items.keep(packed, atRest);
    return packed;
  }
}
