package org.lattice.platform;

/**
 * One channel to the other nodes of the same domain, which are numbered from 0. Messages usually
 * arrive once and in order, but any may be lost.
 */
public interface Siblings {
  void send(int node, byte[] message);

  /** The same, in the same order, for one that may wait for {@link Slack#TUNNEL}. */
  default void sendAtLeisure(int node, byte[] message) {
    send(node, message);
  }

  /** Writes what was sent now, instead of at the end of the turn. For before long work. */
  default void flush() {}

  void listen(Receiver receiver);

  /** Called on the loop. */
  interface Receiver {
    void receive(int node, byte[] message);

    /** The connection to a node closed, so it has probably died. Only a hint, and may be missed. */
    default void disconnected(int node) {}
  }
}
