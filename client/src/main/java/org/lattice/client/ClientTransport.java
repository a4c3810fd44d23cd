package org.lattice.client;

import com.google.protobuf.ByteString;
import java.net.URI;

/** Carries frames between a client and a node. Everything happens on the client's loop. */
public interface ClientTransport {
  /** Starts to connect to a node's base URL. The receiver hears nothing before this returns. */
  Socket connect(URI node, Receiver receiver);

  /** The sending side of one connection. */
  interface Socket {
    /** Called only after {@link Receiver#opened}. */
    void send(ByteString frame);

    /** Drops the connection without waiting for the node, which may be dead. */
    void close();
  }

  /** The receiving side of one connection. */
  interface Receiver {
    void opened();

    /** Some bytes arrived. A large frame on a slow link must not be mistaken for silence. */
    void progressed();

    void received(ByteString frame);

    /** The connection ended, or was never made. */
    void closed(String reason);
  }
}
