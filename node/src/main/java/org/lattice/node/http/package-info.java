/** The HTTP server: routing, JSON, static files and the WebSocket. All of it runs on the loop. */
package org.lattice.node.http;
