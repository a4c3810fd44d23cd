package org.lattice.domain.inbox;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Names;

/**
 * Which conversations to list.
 *
 * @param text words that each must hold; empty for all
 * @param parent the conversation that they must be private replies to
 * @param after {@link InboxPage#next} of the page before; empty for the first
 * @param crowded whether others need the memory, so that a search should end its page early
 */
public record InboxQuery(
    String text,
    @Nullable String parent,
    Filter filter,
    String after,
    int limit,
    BooleanSupplier crowded) {
  /** Whether they are archived or not. */
  public InboxQuery(
      String text,
      @Nullable String parent,
      boolean unread,
      String after,
      int limit,
      BooleanSupplier crowded) {
    this(text, parent, new Filter(unread, false, true, true), after, limit, crowded);
  }

  public InboxQuery(String text, @Nullable String parent, boolean unread, String after, int limit) {
    this(text, parent, unread, after, limit, () -> false);
  }

  public InboxQuery(String text, @Nullable String parent, String after, int limit) {
    this(text, parent, false, after, limit);
  }

  public InboxQuery {
    checkArgument(
        parent == null || Names.isConversation(parent), "parent must be host-domain/name");
    checkArgument(limit > 0, "the limit must be at least 1");
  }
}
