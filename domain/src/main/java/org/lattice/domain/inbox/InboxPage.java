package org.lattice.domain.inbox;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.lattice.protocol.proto.ClientProto.Status;

/**
 * A page may be short, even empty. Only one without {@code next} is the last.
 *
 * @param copies how each conversation's copy stands, in the same order, once that has been judged
 */
public record InboxPage(List<Summary> conversations, @Nullable String next, List<Status> copies) {
  InboxPage(List<Summary> conversations, @Nullable String next) {
    this(conversations, next, List.of());
  }

  public InboxPage withCopies(Function<Summary, Status> judge) {
    return new InboxPage(conversations, next, conversations.stream().map(judge).toList());
  }
}
