package org.lattice.load.replay;

import org.lattice.client.Client;

/** The replay's one client on a domain, and the holder beneath it. */
record DomainClient(String domain, Client client, UpdateHolder holder) {}
