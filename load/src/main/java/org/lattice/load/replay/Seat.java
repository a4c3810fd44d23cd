package org.lattice.load.replay;

import org.lattice.client.Client;

/** The replay's one client on a domain, and the gate beneath it. */
record Seat(String domain, Client client, Gate gate) {}
