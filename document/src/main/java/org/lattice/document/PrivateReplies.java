package org.lattice.document;

import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A private reply is a conversation whose {@code parent} attribute is {@code conversation#message}.
 * Anyone can set that, and the parent's host never hears of it, so each server judges for itself.
 */
public final class PrivateReplies {
  public static final String PARENT = "parent";

  private PrivateReplies() {}

  /** The conversation that a value of the attribute names, if it names one. */
  public static @Nullable String conversationIn(@Nullable String parent) {
    String conversation = parent == null ? "" : parent.split("#", 2)[0];
    return Names.isConversation(conversation) ? conversation : null;
  }

  /** Those who must all take part in the parent: who take part in the reply, or wrote in it. */
  public static List<String> people(Conversation reply) {
    return Sets.union(reply.participants().keySet(), reply.authors()).stream().sorted().toList();
  }

  /** A reply has no groups. {@code isMember} judges those whom the parent does not list. */
  public static Optional<String> outsider(
      Collection<String> addresses, Conversation parent, Predicate<String> isMember) {
    return addresses.stream()
        .filter(address -> !Names.isServer(address))
        .filter(
            address ->
                Group.is(address) || (parent.role(address) == null && !isMember.test(address)))
        .findFirst();
  }
}
