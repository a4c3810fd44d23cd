/** The client library's I/O: WebSockets on Netty, and signing in over HTTP. */
package org.lattice.client.net;
