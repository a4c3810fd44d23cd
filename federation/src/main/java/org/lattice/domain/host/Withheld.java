package org.lattice.domain.host;

import java.util.LinkedHashMap;
import java.util.Map;
import org.lattice.protocol.proto.FederationProto.Packet;
import org.lattice.protocol.proto.FederationProto.Want;

/**
 * What one connection has asked of a host that is still recovering. Until all have reported, any
 * history may prove to be a branch that was given up, and a follower could not take that back.
 */
final class Withheld {
  private static final int MOST_WANTS = 4096;

  private final Packet.Builder asked = Packet.newBuilder();
  private final Map<String, Want> wants = new LinkedHashMap<>();

  void subscription(Packet packet) {
    asked.setSubscribe(packet.getSubscribe());
  }

  void want(Want want) {
    if (wants.size() < MOST_WANTS || wants.containsKey(want.getConversation())) {
      wants.merge(want.getConversation(), want, (a, b) -> a.getId() > b.getId() ? a : b);
    }
  }

  /** As if it came now. */
  Packet packet() {
    return asked.addAllWants(wants.values()).build();
  }
}
