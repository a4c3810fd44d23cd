package org.lattice.domain.presence;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.lattice.document.Conversation;
import org.lattice.document.Limits;
import org.lattice.document.Names;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.link.PeerChannel;
import org.lattice.domain.link.PeerChannels;
import org.lattice.domain.schedule.Batcher;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;
import org.lattice.platform.Rank;
import org.lattice.protocol.proto.ClientProto.Cursor;
import org.lattice.protocol.proto.ClientProto.Cursors;

/** The leader's part: checks what nodes and peers say, and keeps a circle for each conversation. */
public final class Exchange {
  private static final int FIRST_FORMAT = 6;
  private static final long GAP_NANOS = 200 * MILLI;
  private static final long LINK_CHECK_NANOS = SECOND;
  private static final int MOST_CONVERSATIONS_PER_PACKET = 2048;

  private static final int MOST_PER_STEP = 32;

  /** A new leader is still learning which members watch, and so whom to ask who is there. */
  private static final long YOUTH_NANOS = 15 * SECOND;

  private static final long YOUNG_LOOK_NANOS = 3 * SECOND;

  private final Loop loop;
  private final long startNanos;
  private final Ledger ledger;
  private final PeerChannels links;
  private final BiPredicate<String, String> watches;
  private final Consumer<List<Cursors>> nodes;
  private final String domain;
  private final Map<String, Circle> circles = new LinkedHashMap<>();
  private final PeersLists lists = new PeersLists();
  private final Batcher batcher;
  private final Alarm linkCheck;

  // Those that may have something to tell: in the next batch, and in this one.
  private final Set<Circle> stirred = new LinkedHashSet<>();
  private final SequencedSet<Circle> telling = new LinkedHashSet<>();

  /**
   * @param watches whether a member watches a conversation
   * @param nodes takes lists for each of this domain's nodes to show
   */
  public Exchange(
      Loop loop,
      Ledger ledger,
      PeerChannels links,
      BiPredicate<String, String> watches,
      Consumer<List<Cursors>> nodes) {
    this.loop = loop;
    this.startNanos = loop.nanos();
    this.watches = watches;
    this.ledger = ledger;
    this.links = links;
    this.nodes = nodes;
    this.domain = ledger.domain();
    this.batcher = new Batcher(loop, GAP_NANOS, this::beginBatch);
    this.linkCheck = new Alarm(loop, this::checkLinks);
  }

  /** From one of this domain's nodes, which has checked their authors. */
  public void fromNode(int node, Cursors cursors) {
    // They may have been sent before a split.
    if (ledger.holds(cursors.getConversation())) {
      Circle circle = circle(cursors.getConversation());
      if (circle.fromNode(node, cursors, loop.nanos())) {
        stir(circle);
      }
    }
  }

  public void fromPeer(PeerChannel link, List<Cursors> all) {
    for (Cursors cursors : Iterables.limit(all, MOST_CONVERSATIONS_PER_PACKET)) {
      String conversation = cursors.getConversation();
      if (!Names.isConversation(conversation) || !ledger.holds(conversation)) {
        continue;
      }
      String host = Names.hostOf(conversation);
      if (host.equals(link.peer())) {
        // The host speaks for the other members. Each node checks that they take part.
        take(host, checked(cursors, author -> !Names.isAt(author, domain), Limits.PARTICIPANTS));
      } else if (host.equals(domain)) {
        fromMember(link.peer(), cursors);
      }
    }
  }

  private void fromMember(String peer, Cursors cursors) {
    ConversationCopy copy = ledger.conversation(cursors.getConversation());
    if (isMember(copy, peer) && ledger.cache().hasRoomFor(copy)) {
      Conversation document = ledger.documents().of(copy);
      take(
          peer,
          checked(
              cursors,
              author -> Names.isAt(author, peer) && document.mostRole(author) != null,
              document.mostPeople()));
    }
  }

  private void take(String peer, Cursors cursors) {
    Circle known = circles.get(cursors.getConversation());
    boolean isIdle = cursors.getCursorsCount() + cursors.getOthers() == 0 && !cursors.getAsks();
    if ((known == null && isIdle) || !lists.admit(peer, cursors)) {
      return;
    }
    Circle circle = circle(cursors.getConversation());
    if (circle.fromPeer(peer, cursors, loop.nanos())) {
      stir(circle);
    }
    linkCheck.roughlyWithin(LINK_CHECK_NANOS);
  }

  /** Only the cursors whose authors pass, and no field of the peer's own making. */
  private static Cursors checked(Cursors cursors, Predicate<String> authors, int mostPeople) {
    Cursors.Builder checked =
        Cursors.newBuilder()
            .setConversation(cursors.getConversation())
            .setWhole(cursors.getWhole())
            .setAsks(cursors.getAsks())
            .setOthers(Math.clamp(cursors.getOthers(), 0, mostPeople));
    for (Cursor cursor : Iterables.limit(cursors.getCursorsList(), Roster.MOST_SHOWN)) {
      if (Names.isAddress(cursor.getAuthor()) && authors.test(cursor.getAuthor())) {
        checked.addCursors(Roster.signed(cursor, cursor.getAuthor()));
      }
    }
    return checked.build();
  }

  /** A peer's people leave with its link, and not only when their lease ends. */
  private void checkLinks() {
    for (String peer : lists.peers()) {
      if (links.to(peer).isLost()) {
        for (String conversation : lists.forget(peer)) {
          Circle circle = circles.get(conversation);
          if (circle != null) {
            circle.forget(peer);
            stir(circle);
          }
        }
      }
    }
    if (!lists.isEmpty()) {
      linkCheck.roughlyWithin(LINK_CHECK_NANOS);
    }
  }

  private Circle circle(String conversation) {
    return circles.computeIfAbsent(conversation, _ -> new Circle(loop, conversation, this::stir));
  }

  private void stir(Circle circle) {
    stirred.add(circle);
    batcher.request();
  }

  private void beginBatch() {
    boolean idle = telling.isEmpty();
    telling.addAll(stirred);
    stirred.clear();
    if (idle) {
      // A new leader hears of every room at once, just when typing needs it most.
      loop.work(Rank.BACKGROUND, this::tellSome);
    }
  }

  /** Returns whether more remain. */
  private boolean tellSome() {
    Sending out = new Sending();
    for (int i = 0; i < MOST_PER_STEP && !telling.isEmpty(); i++) {
      Circle circle = telling.removeFirst();
      List<String> before = List.copyOf(circle.peers());
      stirred.remove(circle);
      boolean goesOn =
          ledger.holds(circle.conversation) && circle.tell(receivers(circle), out, loop.nanos());
      for (String peer : before) {
        if (!goesOn || !circle.peers().contains(peer)) {
          lists.forget(peer, circle.conversation);
        }
      }
      if (!goesOn) {
        circle.alarm.cancel();
        circles.remove(circle.conversation);
      } else if (loop.nanos() - startNanos < YOUTH_NANOS && hasMembers(circle)) {
        circle.alarm.roughlyWithin(YOUNG_LOOK_NANOS);
      }
    }
    if (!out.shown.isEmpty()) {
      nodes.accept(out.shown);
    }
    return !telling.isEmpty();
  }

  /** The host, or the members that watch, or that have spoken. */
  private List<String> receivers(Circle circle) {
    String host = Names.hostOf(circle.conversation);
    if (!host.equals(domain)) {
      return List.of(host);
    }
    ConversationCopy copy = ledger.conversation(circle.conversation);
    return copy.members().domains().stream()
        .filter(member -> lists.has(member, copy.id()) || watches.test(member, copy.id()))
        .filter(member -> isMember(copy, member))
        .toList();
  }

  private boolean hasMembers(Circle circle) {
    return Names.isHostedBy(circle.conversation, domain)
        && ledger.conversation(circle.conversation).members().domains().stream()
            .anyMatch(member -> !member.equals(domain));
  }

  private static boolean isMember(ConversationCopy copy, String peer) {
    return copy.version() > 0 && copy.members().readable(peer, copy.version()) >= copy.version();
  }

  private final class Sending implements Circle.Outlets {
    final List<Cursors> shown = new ArrayList<>();

    @Override
    public void toNodes(Cursors list) {
      shown.add(list);
    }

    @Override
    public void toPeer(String peer, Cursors list) {
      PeerChannel link = links.to(peer);
      if (link.isConnected()) {
        link.out().addCursors(list);
      }
    }

    @Override
    public boolean nodesKnowLists() {
      return ledger.format() >= FIRST_FORMAT;
    }
  }
}
