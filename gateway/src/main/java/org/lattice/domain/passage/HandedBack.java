package org.lattice.domain.passage;

import java.util.HashMap;
import java.util.Map;
import org.lattice.protocol.proto.ClientProto.DeferredOrBuilder;

/**
 * The deltas that one connection has had deferred, and has not sent again. Later ones of those
 * writers may have been on their way, and the gap before them is then the server's own doing.
 */
public final class HandedBack {
  private static final int MOST_WRITERS = 256;

  private final Map<Writer, Long> lowest = new HashMap<>(0);

  /** Then any gap may be. */
  private boolean overflowed;

  private record Writer(String conversation, long id) {}

  public void add(DeferredOrBuilder deferred) {
    overflowed |= lowest.size() == MOST_WRITERS;
    if (overflowed) {
      lowest.clear();
    } else {
      lowest.merge(
          new Writer(deferred.getConversation(), deferred.getWriter()),
          deferred.getNumber(),
          Math::min);
    }
  }

  /** A delta has come. Returns whether an earlier one of its writer has yet to come again. */
  public boolean precedes(String conversation, long writer, long number) {
    return overflowed
        || (!lowest.isEmpty()
            && lowest.computeIfPresent(
                    new Writer(conversation, writer), (_, first) -> first < number ? first : null)
                != null);
  }
}
