package org.lattice.domain.presence;

import static org.lattice.domain.schedule.Nanos.MILLI;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.lattice.document.Conversation;
import org.lattice.document.Names;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.link.PeerChannel;
import org.lattice.domain.link.PeerChannels;
import org.lattice.platform.Loop;
import org.lattice.protocol.proto.ClientProto.Cursor;
import org.lattice.protocol.proto.ClientProto.Cursors;

/** The leader's part: passes cursors between this domain's nodes and other domains. */
public final class Exchange {
  private static final long GAP_NANOS = 200 * MILLI;
  private static final int MOST_CONVERSATIONS_PER_PACKET = 2048;

  private final Ledger ledger;
  private final PeerChannels links;
  private final BiPredicate<String, String> watches;
  private final String domain;
  private final CursorQueue outward;
  private final CursorQueue inward;

  /**
   * @param watches whether a member watches a conversation
   * @param nodes takes cursors for each of this domain's nodes to show
   */
  public Exchange(
      Loop loop,
      Ledger ledger,
      PeerChannels links,
      BiPredicate<String, String> watches,
      Consumer<List<Cursors>> nodes) {
    this.watches = watches;
    this.ledger = ledger;
    this.links = links;
    this.domain = ledger.domain();
    this.outward = new CursorQueue(loop, GAP_NANOS, all -> all.forEach(this::send));
    this.inward = new CursorQueue(loop, GAP_NANOS / 4, nodes);
  }

  /** From one of this domain's nodes, which has checked their authors. */
  public void fromNode(Cursors cursors) {
    if (!ledger.holds(cursors.getConversation())) {
      return; // They were sent before a split.
    }
    for (Cursor cursor : cursors.getCursorsList()) {
      inward.add(cursors.getConversation(), cursor);
      outward.add(cursors.getConversation(), cursor);
    }
  }

  public void fromPeer(PeerChannel link, List<Cursors> all) {
    for (Cursors cursors : Iterables.limit(all, MOST_CONVERSATIONS_PER_PACKET)) {
      String conversation = cursors.getConversation();
      if (!Names.isConversation(conversation)) {
        continue;
      }
      String host = Names.hostOf(conversation);
      if (host.equals(link.peer())) {
        // The host relays for the other members. Each node checks that they take part.
        from(cursors, author -> !author.equals(domain))
            .forEach(cursor -> inward.add(conversation, cursor));
      } else if (host.equals(domain)) {
        fromMember(link.peer(), cursors);
      }
    }
  }

  private void fromMember(String peer, Cursors cursors) {
    ConversationCopy copy = ledger.conversation(cursors.getConversation());
    if (copy.version() == 0
        || copy.members().readable(peer, copy.version()) < copy.version()
        || !ledger.cache().hasRoomFor(copy)) {
      return;
    }
    Conversation document = ledger.documents().of(copy);
    for (Cursor cursor : from(cursors, peer::equals)) {
      if (document.role(cursor.getAuthor()) != null) {
        inward.add(copy.id(), cursor);
        outward.add(copy.id(), cursor);
      }
    }
  }

  private void send(Cursors cursors) {
    ConversationCopy copy = ledger.conversation(cursors.getConversation());
    if (!copy.hosted()) {
      send(copy.host(), cursors.getConversation(), cursors.getCursorsList());
      return;
    }
    if (!ledger.cache().hasRoomFor(copy)) {
      return;
    }
    for (String member : ledger.documents().of(copy).domains()) {
      if (watches.test(member, copy.id())) {
        List<Cursor> others = new ArrayList<>(cursors.getCursorsList());
        others.removeIf(cursor -> Names.domainOf(cursor.getAuthor()).equals(member));
        send(member, copy.id(), others);
      }
    }
  }

  private void send(String peer, String conversation, List<Cursor> cursors) {
    PeerChannel link = links.to(peer);
    if (link.isConnected() && !cursors.isEmpty()) {
      link.out().addCursorsBuilder().setConversation(conversation).addAllCursors(cursors);
    }
  }

  /** A peer's cursors whose authors are of the right domains, less any fields of its own making. */
  private static List<Cursor> from(Cursors cursors, Predicate<String> domains) {
    return cursors.getCursorsList().stream()
        .limit(CursorQueue.MOST_PER_BATCH)
        .filter(cursor -> Names.isAddress(cursor.getAuthor()))
        .filter(cursor -> domains.test(Names.domainOf(cursor.getAuthor())))
        .map(cursor -> Room.signed(cursor, cursor.getAuthor()))
        .toList();
  }
}
