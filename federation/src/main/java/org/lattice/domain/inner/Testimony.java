package org.lattice.domain.inner;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.link.PeerChannel;
import org.lattice.protocol.Segment;
import org.lattice.protocol.proto.FederationProto.Answer;
import org.lattice.protocol.proto.FederationProto.Packet;
import org.lattice.protocol.proto.FederationProto.Want;

/**
 * What the hosted shards of a restored domain ask of one follower, on one connection. A page of its
 * report does not say which request it answers, so only one is open at a time. And the peer limits
 * the wants of the whole domain, so the shards' take turns.
 */
final class Testimony {
  /** As many as one shard's recovery has open. */
  private static final int MOST_WANTS = 1024;

  private final PeerChannel link;

  /** Who waits for the page after which conversation, oldest first. */
  private final SequencedMap<Leg, String> readers = new LinkedHashMap<>();

  /** By conversation, as the peer counts them. */
  private final Map<String, Wanted> open = new HashMap<>();

  private final SequencedMap<String, Wanted> queued = new LinkedHashMap<>();
  private @Nullable String askedAfter;

  private record Wanted(Leg leg, Want want) {}

  Testimony(PeerChannel link) {
    this.link = link;
  }

  boolean isIdle() {
    return askedAfter == null && open.isEmpty();
  }

  void ask(Leg leg, Packet packet) {
    if (packet.hasReportAfter()) {
      readers.put(leg, packet.getReportAfter());
    }
    packet
        .getWantsList()
        .forEach(want -> queued.put(want.getConversation(), new Wanted(leg, want)));
    send();
  }

  /** Returns whether a shard had asked for it. */
  boolean segment(Segment segment) {
    Wanted wanted = open.get(segment.conversation());
    if (wanted != null) {
      wanted.leg().carry(Packet.newBuilder().addSegments(segment.bytes()));
    }
    return wanted != null;
  }

  /** The rest of a packet, after its segments. */
  void receive(Packet packet) {
    String after = askedAfter;
    if (packet.hasReport() && after != null) {
      askedAfter = null;
      Map<Leg, String> served = Maps.filterValues(readers, after::equals);
      served.keySet().forEach(leg -> leg.carry(Packet.newBuilder().setReport(packet.getReport())));
      served.clear();
      send();
    }
    if (packet.getAnswersCount() > 0 && !open.isEmpty()) {
      link.afterEarlierPackets(() -> packet.getAnswersList().forEach(this::answered));
    }
  }

  private void answered(Answer answer) {
    String id = answer.getHead().getConversation();
    Wanted wanted = open.get(id);
    if (wanted != null && wanted.want().getId() == answer.getWant()) {
      open.remove(id);
      wanted.leg().carry(Packet.newBuilder().addAnswers(answer));
      send();
    }
  }

  private void send() {
    if (askedAfter == null && !readers.isEmpty()) {
      askedAfter = readers.firstEntry().getValue();
      link.out().setReportAfter(askedAfter);
    }
    while (!queued.isEmpty() && open.size() < MOST_WANTS) {
      Map.Entry<String, Wanted> next = queued.pollFirstEntry();
      open.put(next.getKey(), next.getValue());
      link.out().addWants(next.getValue().want());
    }
  }
}
