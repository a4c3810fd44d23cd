package org.lattice.document;

import java.util.Set;

/**
 * The rules for a delta whose author is a server. It may only set standings: those of its own
 * domain's participants, and, as the host, {@link Standing#UNDELIVERED} for a domain that has never
 * written here. So no host can depose an owner whose domain has taken part.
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
    Set<String> written = conversation.authorDomains();
    for (Op op : delta.ops()) {
      if (!(op instanceof Op.SetStanding set)) {
        throw new Refusal(Refusal.FORBIDDEN, "A server may only set standings.");
      }
      String domain = Names.domainOf(set.address());
      boolean allowed =
          set.standing() == Standing.UNDELIVERED
              ? server.equals(Names.hostOf(conversation.id())) && !written.contains(domain)
              : server.equals(domain);
      if (!allowed) {
        throw new Refusal(Refusal.FORBIDDEN, server + " may not state that of " + set.address());
      }
    }
  }
}
