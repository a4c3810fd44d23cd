package org.lattice.domain.gateway;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.news.Notice;

/**
 * Which inbox news a client takes. That a conversation has changed is told once, until the client
 * asks to hear again. So it sets the pace, and typing that it has no use for costs no frame.
 */
final class Tidings {
  /** Of any more conversations, every change is told. */
  private static final int MOST_QUIET = 256;

  /** Those that it has been told of, and whether each has changed since. */
  private final Map<String, Boolean> quiet = new HashMap<>(0);

  /** Where its news is to go on from, until the shards have been asked. */
  @Nullable Bookmark bookmark;

  /** Whether some shard has yet to tell it what it missed. */
  boolean isBehind;

  Tidings(@Nullable Bookmark bookmark) {
    this.bookmark = bookmark;
  }

  boolean takes(Notice notice) {
    String conversation = notice.conversation();
    if (notice.has(Notice.PERSONAL)) {
      quiet.remove(conversation);
    } else if (notice.has(Notice.CHANGED) && quiet.replace(conversation, true) != null) {
      return notice.kinds() != Notice.CHANGED;
    } else if (notice.has(Notice.CHANGED) && quiet.size() < MOST_QUIET) {
      quiet.put(conversation, false);
    }
    return true;
  }

  /** Returns what was kept from it meanwhile. */
  @Nullable Notice hearAgain(String conversation) {
    return Boolean.TRUE.equals(quiet.remove(conversation))
        ? new Notice(conversation, Notice.CHANGED)
        : null;
  }
}
