package org.lattice.domain.lead;

import java.util.List;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.proto.LedgerProto.Health;

/** How a leader deals with other domains: by its own links, or through the home's. */
sealed interface Outside permits Peers, ThroughHome {
  /** {@code before} is the last that an earlier leader told this node. */
  void start(long termNumber, Health before);

  void close();

  List<Ledger.Listener> listeners();

  Hosting hosting();

  /** With how many peers a successor would have to begin again. */
  int peerCount();

  /** How long the oldest live packet has waited for the loop. */
  long inboundWaitNanos();

  /** What users should be told. */
  Health health();

  /** What operators should be told. */
  List<PeerStatus> statuses();
}
