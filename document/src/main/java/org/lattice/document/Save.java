package org.lattice.document;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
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

  private final ByteString header;
  private final List<Part> parts;

  /** One message as it stood. */
  static final class Part {
    final MessageInfo info;
    final int depth;
    final ItemTree items;
    private final ItemTree original;
    private final Extent root;
    private final boolean atRest;
    private final boolean withRuns;

    private Part(Message message, boolean atRest, boolean withRuns) {
      this.info = message.info;
      this.depth = message.depth;
      this.original = message.items;
      this.root = original.freeze();
      this.items = original.frozenAt(root);
      this.atRest = atRest;
      this.withRuns = withRuns;
    }

    PackedItems pack() throws IOException {
      PackedItems packed = items.pack(withRuns);
      if (atRest) {
        items.rest(packed);
      }
      return packed;
    }
  }

  Save(Conversation conversation, boolean allRuns) {
    header = SavedForm.header(conversation);
    parts = new ArrayList<>(conversation.messageCount());
    boolean large = conversation.totals.items() >= LARGE_ITEMS;
    for (Message message : conversation.inOrder()) {
      boolean atRest = large && conversation.version() - message.items.newest() >= RESTING_VERSIONS;
      parts.add(new Part(message, atRest, atRest || (large && allRuns)));
    }
  }

  /** What {@link Conversation#load} reads. */
  public ByteString encode() {
    return SavedForm.write(header, parts);
  }

  /**
   * After {@link #encode}, on the conversation's own thread: the messages that have not changed
   * meanwhile keep their encoded forms, which are smaller and ready to send.
   */
  public void finish() {
    parts.forEach(part -> part.original.adopt(part.root, part.items));
  }
}
