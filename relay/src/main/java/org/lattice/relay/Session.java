package org.lattice.relay;

import io.netty.buffer.ByteBuf;
import java.net.ProtocolException;

/** A shard's side of a connection whose peer has been identified. */
interface Session {
  void receive(int kind, ByteBuf body) throws ProtocolException;

  default void closed() {}
}
