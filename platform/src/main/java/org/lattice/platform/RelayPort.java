package org.lattice.platform;

/** A node's way to other domains. Frames may be lost, repeated, reordered, altered or forged. */
public interface RelayPort {
  /** The largest frame that a relay carries. */
  int MAX_FRAME_BYTES = 4 << 20;

  /** The caller does not change the frame afterwards. */
  void send(String domain, byte[] frame);

  /** Asks for the domain's frames. Of the connected nodes that ask, the highest term gets them. */
  void claim(long term, Receiver receiver);

  void release();

  /** Called on the loop. */
  interface Receiver {
    void receive(String domain, byte[] frame);

    /** The connection to the relay is new, so frames have probably been lost. */
    void reconnected();
  }
}
