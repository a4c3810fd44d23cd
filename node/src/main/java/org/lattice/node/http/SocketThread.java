package org.lattice.node.http;

import org.lattice.network.Handover;
import org.lattice.network.NettyLoop;

/**
 * A loop that serves some of the clients' sockets, and its ways to and from the node's loop, where
 * requests are answered. On one core the two are the same, and nothing is handed over.
 */
final class SocketThread {
  /** Past this, no socket is read until the node has caught up, just as on one core. */
  static final long MOST_WAITING_BYTES = 8 << 20;

  final NettyLoop loop;
  final NettyLoop node;
  private final Handover inward;
  private final Handover outward;

  SocketThread(NettyLoop loop, NettyLoop node) {
    this.loop = loop;
    this.node = node;
    this.inward = new Handover(loop, node);
    this.outward = new Handover(node, loop);
  }

  void toNode(Runnable task) {
    toNode(task, 0);
  }

  /** For a task that holds so many bytes of input. */
  void toNode(Runnable task, long bytes) {
    inward.awaitAtMost(MOST_WAITING_BYTES);
    inward.pass(task, bytes);
  }

  void fromNode(Runnable task) {
    outward.pass(task);
  }
}
