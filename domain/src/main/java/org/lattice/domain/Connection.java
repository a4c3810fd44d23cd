package org.lattice.domain;

import com.google.protobuf.ByteString;

/** What one client sends. */
public interface Connection {
  /** Takes a ClientFrame. */
  void receive(ByteString frame);

  void closed();
}
