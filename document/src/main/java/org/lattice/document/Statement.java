package org.lattice.document;

import java.util.Set;

/**
 * The rules for a delta whose author is a server. It may set the standings of its own domain's
 * participants. The host may also raise the {@linkplain Levels level}, {@linkplain ErasureMark
 * erase} messages, and state {@link Standing#UNDELIVERED} or {@link Standing#OUTDATED} of a domain
 * that has never written here. So no host can depose an owner whose domain has taken part.
 */
final class Statement {
  private Statement() {}

  static boolean admits(Conversation conversation, String author) {
    String domain = Names.domainOf(author);
    return Names.isServer(author)
        && conversation.version() > 0
        && (conversation.domains().contains(domain)
            || domain.equals(Names.hostOf(conversation.id())));
  }

  static void check(Conversation conversation, Delta delta) throws Refusal {
    String server = Names.domainOf(delta.writer().author());
    boolean isHost = server.equals(Names.hostOf(conversation.id()));
    if (isHost
        && conversation.level() < Levels.NEWEST
        && delta.ops().equals(Levels.raiseOps(conversation.level() + 1))) {
      return;
    }
    if (isHost
        && conversation.level() >= Levels.SECOND
        && (ErasureMark.is(delta)
            || (delta.ops().size() == 1 && ErasureMark.isSalt(delta.ops().getFirst())))) {
      return;
    }
    Set<String> written = conversation.authorDomains();
    for (Op op : delta.ops()) {
      if (!(op instanceof Op.SetStanding set)) {
        throw new Refusal(Refusal.FORBIDDEN, "A server may only set standings.");
      }
      String domain = Names.domainOf(set.address());
      boolean allowed =
          switch (set.standing()) {
            case PRESENT, UNKNOWN, DISABLED -> server.equals(domain);
            case UNDELIVERED -> isHost && !written.contains(domain);
            case OUTDATED ->
                isHost && !written.contains(domain) && conversation.level() >= Levels.SECOND;
          };
      if (!allowed) {
        throw new Refusal(Refusal.FORBIDDEN, server + " may not state that of " + set.address());
      }
    }
  }
}
