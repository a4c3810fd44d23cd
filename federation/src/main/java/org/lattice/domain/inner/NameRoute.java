package org.lattice.domain.inner;

import org.lattice.domain.ledger.Ledger;
import org.lattice.protocol.proto.FederationProto.Packet;

/** Which leader deals with peers in a conversation's names: that of the shard which holds it. */
public final class NameRoute {
  private static final int FIRST_FORMAT = 6;

  private NameRoute() {}

  /** In release 0.5.0 the root's leader does, so it goes on until the upgrade is finished. */
  public static boolean leadsToRoot(Ledger ledger) {
    return ledger.format() < FIRST_FORMAT;
  }

  public static boolean carries(Packet packet) {
    return packet.getNameRequestsCount() + packet.getDisplayNamesCount() > 0;
  }
}
