package org.lattice.simulation;

import org.lattice.client.ClientListener;
import org.lattice.domain.ledger.Ledger;

/** Watches a federation from outside its servers. */
public interface Observer {
  Observer NONE = new Observer() {};

  /** A node has opened its store, and has applied nothing to it yet. */
  default void opened(SimulatedNode node, Ledger ledger) {}

  /** The listener for a new client of this account. */
  default ClientListener client(String address) {
    return ClientListener.NONE;
  }

  /** Every node of the domain is about to start from a backup. */
  default void restored(String domain) {}
}
