package org.lattice.domain.inner;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.link.Link;
import org.lattice.domain.link.PacedSender;
import org.lattice.domain.proto.InnerProto.Event;
import org.lattice.domain.proto.InnerProto.Pull;
import org.lattice.protocol.proto.FederationProto.Traffic;

/**
 * Has the hosted shards cut one kind of paced packet for one link, in turn and one at a time. A
 * packet is cut only when it may go, so the home never holds one back, and none is overtaken.
 */
final class Pulls implements PacedSender.Source {
  private final Link link;
  private final PacedSender paced;
  private final Traffic traffic;
  private final SequencedSet<Leg> waiting = new LinkedHashSet<>(2);
  private @Nullable Asked asked;

  private record Asked(Leg leg, Runnable done) {}

  Pulls(Link link, PacedSender paced, Traffic traffic) {
    this.link = link;
    this.paced = paced;
    this.traffic = traffic;
  }

  void add(Leg leg) {
    waiting.add(leg);
    carryOn();
  }

  @Override
  public boolean sendNext(int bytes) {
    if (asked == null && !waiting.isEmpty()) {
      Leg leg = waiting.removeFirst();
      asked = new Asked(leg, paced.expect(traffic, bytes));
      leg.tell(Event.newBuilder().setPull(Pull.newBuilder().setTraffic(traffic).setBytes(bytes)));
    }
    return false;
  }

  @Override
  public boolean isPulled() {
    return true;
  }

  /** The leg has cut its packets, or will cut no more. */
  void done(Leg leg, boolean more) {
    if (asked != null && asked.leg().equals(leg)) {
      asked.done().run();
      asked = null;
    }
    if (more) {
      waiting.add(leg);
    } else {
      waiting.remove(leg);
    }
    carryOn();
  }

  private void carryOn() {
    if (asked == null && !waiting.isEmpty()) {
      link.addSource(this, traffic);
    }
  }
}
