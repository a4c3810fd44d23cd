package org.lattice.domain.ledger;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Sets;
import java.util.Set;
import org.lattice.document.Conversation;
import org.lattice.protocol.BadHistoryException;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Version;

/** Takes a hosted conversation back off a branch that an earlier recovery gave up. */
final class Retreat {
  private Retreat() {}

  /** Call it once the log entry's commands have been applied. */
  static void to(Ledger ledger, ConversationCopy copy, long kept) {
    copy.document = null; // The one that is made here takes over its room.
    Conversation document = Conversation.empty(copy.id());
    document.limitLooseBytes(ledger.cache().budget().looseBytes());
    Members members = Members.NONE;
    copy.timeMillis = 0;
    while (document.version() < kept) {
      Segment segment = ledger.histories().after(copy, document.version());
      for (Version version : segment.versionsAfter(document.version())) {
        if (version.number() > kept) {
          break;
        }
        Set<String> before = document.domains();
        copy.lastHashes.clear();
        try {
          ledger.documents().replay(copy, document, segment.prefix(version.number()));
        } catch (BadHistoryException e) {
          throw new IllegalStateException("our own copy of " + copy.id() + " is wrong", e);
        }
        if (members.lagBehind(document, before)) {
          members = members.after(document);
        }
        copy.timeMillis = version.entry().timeMillis();
      }
    }
    copy.members = ledger.cache().share(members);
    copy.locals =
        ImmutableSortedSet.copyOf(Sets.filter(document.participants().keySet(), copy::isLocal));
    copy.lastDocumentWeight = document.weight();
    ledger.cache().cut(copy, kept);
  }
}
