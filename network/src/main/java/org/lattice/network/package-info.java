/** Sockets and TLS, shared by the node, the relay and the client. */
package org.lattice.network;
