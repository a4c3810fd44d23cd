package org.lattice.domain.gateway;

import com.google.protobuf.ByteString;

/** The way to one client. Neither call reaches back into the domain before it returns. */
public interface ClientLink {
  /** Sends a ServerFrame. */
  void send(ByteString frame);

  /** Closes the connection, after what is queued. */
  void close();

  /** How much the client has not read yet. */
  long queuedBytes();

  /** Whether it stands for a call of the HTTP API. */
  default boolean isProgram() {
    return false;
  }

  /** What the connection holds now counts against this account's share. */
  default void signedIn(String address) {}

  /** So much of its input waits to be handled. While that is much, no more should be read. */
  default void setBacklog(long bytes) {}

  /** Whether the node is well within its limit on connections. */
  default boolean hasRoom() {
    return true;
  }

  /** Sets aside room for a large frame, until the next is sent. False if it must wait. */
  default boolean reserve(long bytes) {
    return true;
  }
}
