package org.lattice.domain.inbox;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.lattice.protocol.proto.ClientProto.Status;

/**
 * A page may be short, even empty. Only one without {@code next} is the last.
 *
 * @param partial whether the inbox is too large, so that no page has its least recent conversations
 * @param copies how each conversation's copy stands, in the same order, once that has been judged
 */
public record InboxPage(
    List<Summary> conversations, @Nullable String next, boolean partial, List<Status> copies) {
  InboxPage(List<Summary> conversations, @Nullable String next, boolean partial) {
    this(conversations, next, partial, List.of());
  }

  public InboxPage withCopies(Function<Summary, Status> judge) {
    return new InboxPage(conversations, next, partial, conversations.stream().map(judge).toList());
  }
}
