package org.lattice.domain.gateway;

import com.google.protobuf.ByteString;

/** What one client sends. */
public interface ClientInput {
  /** Takes a ClientFrame. */
  void receive(ByteString frame);

  void closed();
}
