package org.lattice.domain.inner;

import org.lattice.domain.proto.InnerProto.Carried;
import org.lattice.domain.proto.InnerProto.Event;
import org.lattice.protocol.proto.FederationProto.Packet;

/** What the home knows of one hosted shard's part in one peer's connection. */
final class Leg {
  final HostedShard shard;
  private final long connection;

  /** Its packets so far name every change up to this position. */
  long through;

  /** It has yet to answer the latest subscription. Until then its pages are of an earlier one. */
  boolean subscribing;

  boolean listed;
  long listedHeads;
  long listLimit;
  long liveBytes;

  /** How much of the peer's credit it has been given beyond its window. */
  long advanceBytes;

  /** Its part of the peer's last ten or so submissions. */
  double submitted;

  int unsent;
  boolean idle;
  boolean asksForSigners;

  /** It has named versions as coming, for which the peer will not ask, and has yet to send them. */
  boolean owesHistory;

  Leg(HostedShard shard, long connection) {
    this.shard = shard;
    this.connection = connection;
  }

  void carry(Packet.Builder packet) {
    tell(Event.newBuilder().setCarried(Carried.newBuilder().setPacket(packet)));
  }

  void tell(Event.Builder event) {
    shard.session.add(event.setConnection(connection));
  }
}
