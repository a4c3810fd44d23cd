package org.lattice.domain.presence;

import com.google.common.collect.Iterables;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.lattice.document.Names;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;
import org.lattice.protocol.proto.ClientProto.Cursor;
import org.lattice.protocol.proto.ClientProto.Cursors;

/**
 * One conversation's presence at the leader: what each node and peer has said, and what each has
 * been told. No peer is told of its own people, so nothing comes back to its source.
 */
final class Circle {
  final String conversation;
  final Alarm alarm;
  private final Map<Integer, Roster> nodes = new LinkedHashMap<>(2);
  private final Map<String, Peer> peers = new LinkedHashMap<>(2);
  private final Feed toNodes = new Feed(false);

  /** When {@link #tell} last ran. */
  private long toldNanos;

  private long waitNanos;

  private record Peer(Roster roster, Feed feed) {}

  interface Outlets {
    void toNodes(Cursors list);

    void toPeer(String peer, Cursors list);

    boolean nodesKnowLists();
  }

  Circle(Loop loop, String conversation, Consumer<Circle> due) {
    this.conversation = conversation;
    this.alarm = new Alarm(loop, () -> due.accept(this));
  }

  /** Returns whether there may be something to tell. */
  boolean fromNode(int node, Cursors heard, long now) {
    return hear(nodes.computeIfAbsent(node, _ -> new Roster()), toNodes, heard, now);
  }

  /** The same. */
  boolean fromPeer(String domain, Cursors heard, long now) {
    Peer peer = peer(domain);
    return hear(peer.roster(), peer.feed(), heard, now);
  }

  Set<String> peers() {
    return peers.keySet();
  }

  void forget(String peer) {
    peers.remove(peer);
  }

  /** Sends what is due, and sets the alarm. Returns false once nobody is there, and all know it. */
  boolean tell(Collection<String> receivers, Outlets out, long now) {
    toldNanos = now;
    waitNanos = Feed.RENEWAL_NANOS;
    peers.keySet().retainAll(Set.copyOf(receivers));
    receivers.forEach(this::peer);
    Iterable<Roster> rosters =
        Iterables.concat(nodes.values(), Iterables.transform(peers.values(), Peer::roster));
    for (Roster roster : rosters) {
      roster.expire(now);
      if (!roster.isSilent()) {
        wakeAt(roster.untilNanos());
      }
    }
    nodes.values().removeIf(Roster::isSilent);
    Cursors all = Roster.sum(rosters, now).setConversation(conversation).build();
    Cursors.Builder shown = toNodes.next(all, out.nodesKnowLists(), now);
    if (shown != null) {
      out.toNodes(shown.build());
    }
    wakeAt(toNodes.dueNanos());
    boolean goesOn = all.getCursorsCount() + all.getOthers() > 0;
    for (var each : peers.entrySet()) {
      goesOn |= tell(each.getKey(), each.getValue(), all, out);
    }
    if (goesOn) {
      alarm.clear();
      alarm.roughlyWithin(waitNanos);
    }
    return goesOn;
  }

  /** Returns whether the peer is owed more. */
  private boolean tell(String domain, Peer peer, Cursors all, Outlets out) {
    Cursors list =
        Names.hostOf(conversation).equals(domain)
            ? Roster.sum(nodes.values(), toldNanos).setConversation(conversation).build()
            : without(all, domain, peer.roster());
    boolean knowsLists = peer.roster().isWhole();
    Cursors.Builder next = peer.feed().next(list, knowsLists, toldNanos);
    if (next != null) {
      out.toPeer(domain, next.setAsks(!knowsLists).build());
    }
    wakeAt(peer.feed().dueNanos());
    return !peer.feed().isSettled();
  }

  private static Cursors without(Cursors all, String domain, Roster own) {
    Cursors.Builder rest = all.toBuilder().clearCursors();
    Set<String> shown = new HashSet<>();
    for (Cursor cursor : all.getCursorsList()) {
      if (Names.isAt(cursor.getAuthor(), domain)) {
        shown.add(cursor.getAuthor());
      } else {
        rest.addCursors(cursor);
      }
    }
    return rest.setOthers(all.getOthers() - (own.people() - shown.size())).build();
  }

  private void wakeAt(long nanos) {
    waitNanos = Math.clamp(nanos - toldNanos, 0, waitNanos);
  }

  private Peer peer(String domain) {
    return peers.computeIfAbsent(domain, _ -> new Peer(new Roster(), new Feed(true)));
  }

  private static boolean hear(Roster roster, Feed answers, Cursors heard, long now) {
    if (heard.getAsks()) {
      answers.ask();
    }
    return roster.hear(heard, now) || heard.getAsks();
  }
}
