package org.lattice.node.http;

import io.netty.channel.ChannelHandler;

/** A decoder that keeps part of a message until the rest comes. */
interface UnfinishedInput extends ChannelHandler {
  /** The memory that it holds, which may be far more than the bytes that it was sent. */
  long heldBytes();
}
