package org.lattice.domain.inner;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import org.lattice.domain.link.Link;
import org.lattice.domain.link.PacedSender;
import org.lattice.domain.proto.InnerProto.Event;
import org.lattice.domain.proto.InnerProto.Pull;
import org.lattice.protocol.proto.FederationProto.Traffic;

/**
 * Has the hosted shards cut one kind of paced packet for one link. A packet is cut only when it may
 * go, so the home never holds one back, and none is overtaken.
 */
final class Pulls implements PacedSender.Source {
  private final Link link;
  private final PacedSender paced;
  private final Traffic traffic;
  private final SequencedSet<Leg> waiting = new LinkedHashSet<>(2);

  /** Each with what tells the pace that it has been cut. */
  private final Map<Leg, Runnable> asked = new HashMap<>(2);

  Pulls(Link link, PacedSender paced, Traffic traffic) {
    this.link = link;
    this.paced = paced;
    this.traffic = traffic;
  }

  void add(Leg leg) {
    waiting.add(leg);
    carryOn();
  }

  /**
   * After a failover every shard has a little that is urgent. One after another, they would take a
   * trip each through two full loops, so they share the turn.
   */
  @Override
  public boolean sendNext(int bytes) {
    if (!mayAsk()) {
      return false;
    }
    int legs = traffic == Traffic.URGENT ? waiting.size() : 1;
    for (int i = 0; i < legs; i++) {
      Leg leg = waiting.removeFirst();
      int share = Math.ceilDiv(bytes, legs);
      asked.put(leg, paced.expect(traffic, share));
      leg.tell(Event.newBuilder().setPull(Pull.newBuilder().setTraffic(traffic).setBytes(share)));
    }
    return false;
  }

  @Override
  public boolean isPulled() {
    return true;
  }

  /** The leg has cut its packets, or will cut no more. */
  void done(Leg leg, boolean more) {
    Runnable cut = asked.remove(leg);
    if (cut != null) {
      cut.run();
    }
    if (more) {
      waiting.add(leg);
    } else {
      waiting.remove(leg);
    }
    carryOn();
  }

  private boolean mayAsk() {
    return asked.isEmpty() && !waiting.isEmpty();
  }

  private void carryOn() {
    if (mayAsk()) {
      link.addSource(this, traffic);
    }
  }
}
