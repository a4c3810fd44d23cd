package org.lattice.domain.host;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.document.Refusal;
import org.lattice.document.Role;

/**
 * Keeps a hosted conversation's lists of editors small enough to send. Six bytes of a delta can add
 * an address to one, and no rule that followers repeat counts them. So the leader does, together
 * with what the deltas on their way into the log may add.
 */
final class EditorRoom {
  private static final long MOST_BYTES = 32 << 20;

  /** So that owners can still clear up. */
  private static final long MOST_BYTES_BY_OWNERS = 48 << 20;

  private final Map<String, Long> promised = new HashMap<>();

  /** Null unless the conversation, as it is, has no room for so many more. */
  static @Nullable Refusal refusal(Conversation document, String author, long growth) {
    if (growth == 0 || growth <= left(document, author)) {
      return null;
    }
    return document.mostRole(author) == null
        ? Refusal.notParticipant()
        : new Refusal(
            Refusal.TOO_LARGE,
            "Too many people have changed others' messages here. You can still change your own.");
  }

  /** False if it must wait for earlier deltas. Otherwise {@link #release} it once it is decided. */
  boolean take(Conversation document, String author, long growth) {
    if (growth == 0) {
      return true;
    }
    boolean fits = growth + promised.getOrDefault(document.id(), 0L) <= left(document, author);
    if (fits) {
      promised.merge(document.id(), growth, Long::sum);
    }
    return fits;
  }

  void release(String conversation, long growth) {
    if (growth > 0) {
      promised.compute(
          conversation, (_, all) -> all == null || all == growth ? null : all - growth);
    }
  }

  private static long left(Conversation document, String author) {
    long most = document.role(author) == Role.OWNER ? MOST_BYTES_BY_OWNERS : MOST_BYTES;
    return most - document.editorBytes();
  }
}
