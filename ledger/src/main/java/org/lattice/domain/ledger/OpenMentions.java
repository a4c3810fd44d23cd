package org.lattice.domain.ledger;

import java.util.List;
import org.lattice.document.Group;
import org.lattice.domain.ledger.GroupRows.Membership;
import org.lattice.platform.Store;

/** A mention by name joins someone to an open conversation, or no list of theirs would show it. */
final class OpenMentions {
  private static final int FIRST_FORMAT = 7;

  private OpenMentions() {}

  /** It decides a log entry, and so goes by the store alone. */
  static void note(Effects effects, String address, String author) {
    ConversationCopy copy = effects.copy;
    Store store = effects.ledger.store();
    String open = Group.open(effects.ledger.domain());
    if (effects.format < FIRST_FORMAT
        || !copy.locals.contains(open)
        || copy.locals.contains(address)
        || GroupRows.hasJoined(store, address, copy.id())
        || store.get(Keys.ACCOUNT.of(address.substring(0, address.indexOf('@')))) == null
        || store.get(Keys.BANNED.of(copy.id(), address)) != null
        || Blocks.bars(store, address, author, Long.MAX_VALUE)) {
      return;
    }
    List<String> through =
        GroupRows.invitations(store, copy.id()).keySet().stream()
            .filter(copy.locals::contains)
            .filter(group -> GroupRows.isLetIn(store, copy.id(), group))
            .filter(group -> GroupRows.membership(store, group, address) == Membership.PRESENT)
            .filter(group -> !GroupRows.blockers(store, copy.id(), group).test(address))
            .toList();
    if (through.equals(List.of(open)) && GroupRows.mayJoinMore(store, address)) {
      Store.Batch rows = new Store.Batch();
      GroupRows.joining(address, copy.id(), true)
          .forEach(row -> rows.put(row.getKey().toByteArray(), Keys.NOTHING));
      store.write(rows);
    }
  }
}
