package org.lattice.document;

import java.util.ArrayList;
import java.util.List;
import org.lattice.document.proto.DocumentProto;

/**
 * The server's side of bringing a client to the head in one move, read from the stamps and so
 * without history. The client is sent the content, and told which of its items are new to it.
 * {@link LocalConversation#leap} works out the rest.
 */
public final class Leap {
  /** Fewer changes than this are quick in any case, and they say who typed what. */
  private static final int LEAST_VERSIONS = 256;

  // About what each takes on the wire.
  private static final int CHANGE_BYTES = 64;
  private static final int MESSAGE_BYTES = 64;
  private static final int PARTICIPANT_BYTES = 32;

  private Leap() {}

  /** Whether a leap from a version would be smaller than the changes since. */
  public static boolean pays(Conversation conversation, long version) {
    Totals totals = conversation.totals;
    long contentBytes =
        totals.items()
            + totals.attributeWeight()
            + (long) MESSAGE_BYTES * totals.messages()
            + (long) PARTICIPANT_BYTES * conversation.participants.count();
    long missed = conversation.version() - version;
    return missed >= LEAST_VERSIONS && missed * CHANGE_BYTES > contentBytes;
  }

  /** The items that others than the writer inserted after a version, in the messages' order. */
  public static List<DocumentProto.Unseen> unseen(
      Conversation conversation, WriterId writer, long version) {
    View view = new View(Math.toIntExact(version), conversation.writers.get(writer).index);
    List<DocumentProto.Unseen> all = new ArrayList<>();
    for (Message message : conversation.inOrder()) {
      if (message.items.newest() > version) {
        all.add(unseen(message, view));
      }
    }
    return all;
  }

  private static DocumentProto.Unseen unseen(Message message, View view) {
    DocumentProto.Unseen.Builder out = DocumentProto.Unseen.newBuilder().setMessage(message.id);
    boolean seen = true;
    int count = 0;
    for (Leaf leaf : message.items.leaves()) {
      for (int at = 0; at < leaf.size; ) {
        int end = leaf.stretchEnd(at, view, seen);
        count += end - at;
        at = end;
        if (end < leaf.size) {
          out.addCounts(count);
          count = 0;
          seen = !seen;
        }
      }
    }
    return (seen ? out : out.addCounts(count)).build();
  }
}
