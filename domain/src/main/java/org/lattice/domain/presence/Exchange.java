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
import org.lattice.domain.ledger.Book;
import org.lattice.domain.ledger.Office;
import org.lattice.domain.link.Link;
import org.lattice.domain.link.Links;
import org.lattice.protocol.proto.ClientProto.Cursor;
import org.lattice.protocol.proto.ClientProto.Cursors;

/** The leader's part: passes cursors between this domain's nodes and other domains. */
public final class Exchange {
  private static final long GAP_NANOS = 200 * MILLI;
  private static final int MOST_CONVERSATIONS_PER_PACKET = 2048;

  private final Office office;
  private final Links links;
  private final BiPredicate<String, String> watches;
  private final String domain;
  private final CursorQueue outward;
  private final CursorQueue inward;

  /**
   * @param watches whether a member watches a conversation
   * @param nodes takes cursors for each of this domain's nodes to show
   */
  public Exchange(
      Office office,
      Links links,
      BiPredicate<String, String> watches,
      Consumer<List<Cursors>> nodes) {
    this.watches = watches;
    this.office = office;
    this.links = links;
    this.domain = office.ledger().domain();
    this.outward = new CursorQueue(office.loop(), GAP_NANOS, all -> all.forEach(this::send));
    this.inward = new CursorQueue(office.loop(), GAP_NANOS / 4, nodes);
  }

  /** From one of this domain's nodes, which has checked their authors. */
  public void fromNode(Cursors cursors) {
    for (Cursor cursor : cursors.getCursorsList()) {
      inward.add(cursors.getConversation(), cursor);
      outward.add(cursors.getConversation(), cursor);
    }
  }

  public void fromPeer(Link link, List<Cursors> all) {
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
    Book book = office.book(cursors.getConversation());
    if (book.version() == 0 || book.members().readable(peer, book.version()) < book.version()) {
      return;
    }
    Conversation document = office.ledger().documents().of(book);
    for (Cursor cursor : from(cursors, peer::equals)) {
      if (document.role(cursor.getAuthor()) != null) {
        inward.add(book.id(), cursor);
        outward.add(book.id(), cursor);
      }
    }
  }

  private void send(Cursors cursors) {
    Book book = office.book(cursors.getConversation());
    if (!book.hosted()) {
      send(book.host(), cursors.getConversation(), cursors.getCursorsList());
      return;
    }
    for (String member : office.ledger().documents().of(book).domains()) {
      if (watches.test(member, book.id())) {
        List<Cursor> others = new ArrayList<>(cursors.getCursorsList());
        others.removeIf(cursor -> Names.domainOf(cursor.getAuthor()).equals(member));
        send(member, book.id(), others);
      }
    }
  }

  private void send(String peer, String conversation, List<Cursor> cursors) {
    Link link = links.to(peer);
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
