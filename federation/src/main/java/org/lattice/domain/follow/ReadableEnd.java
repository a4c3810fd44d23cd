package org.lattice.domain.follow;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.Set;
import org.lattice.document.Conversation;
import org.lattice.document.Levels;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Histories;
import org.lattice.domain.link.PeerChannel;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Version;
import org.lattice.protocol.proto.FederationProto.Head;

/**
 * Finds how far another domain may read a followed history: up to the entry that removed its last
 * participant, or raised the rule level above its own. A removal that the copy lacks comes after
 * all that it holds.
 */
final class ReadableEnd {
  private final String domain;
  private final int level;
  private final Set<String> participants = new HashSet<>();
  private final Head.Builder end = Head.newBuilder();
  private long version;
  private int reachedLevel = Levels.FIRST;
  private ByteString hash;

  ReadableEnd(String conversation, PeerChannel reader) {
    this.domain = reader.peer();
    this.level = reader.level();
    this.hash = Conversation.firstHash(conversation);
    end.setConversation(conversation);
  }

  /** At version 0 if the domain never took part. */
  Head end() {
    return end.build();
  }

  /** Whether the copy has been cut since it was read. */
  boolean isOutdated(ConversationCopy copy, Histories histories) {
    return version > copy.version() || !histories.hashAt(copy, version).equals(hash);
  }

  /** Reads one more segment. Returns false if there is none. */
  boolean advance(ConversationCopy copy, Histories histories) {
    if (version == copy.version() || reachedLevel > level) {
      return false;
    }
    Segment segment = histories.after(copy, version);
    for (Version next : segment.versionsAfter(version)) {
      boolean tookPart = !participants.isEmpty();
      for (Op op : next.entry().ops()) {
        if (op instanceof Op.SetParticipant set && Names.isAt(set.address(), domain)) {
          participants.add(set.address());
        } else if (op instanceof Op.RemoveParticipant removal) {
          participants.remove(removal.address());
        }
      }
      if (tookPart || !participants.isEmpty()) {
        end.setVersion(next.number()).setHash(next.hash());
      }
    }
    reachedLevel += segment.endsAtRaise() ? 1 : 0;
    version = segment.end();
    hash = segment.endHash();
    return true;
  }
}
