/**
 * The Java client library. {@link org.lattice.client.Client} is the way in. This package has no
 * I/O, clock or thread of its own; {@code org.lattice.client.net} puts it on real sockets.
 */
package org.lattice.client;
