package org.lattice.node.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import org.lattice.platform.Loop;

/**
 * Limits the connections accepted in one turn of the loop, since each costs a handshake. When a
 * sibling fails, its clients then queue in the kernel, in order, and keystrokes pass between them.
 * Longer turns accept more, so that the queue moves however busy the node is.
 */
final class AcceptPace extends ChannelInboundHandlerAdapter {
  private static final long NANOS_PER_ACCEPT = MILLISECONDS.toNanos(12);
  private static final int LEAST_PER_TURN = 2;
  private static final int MOST_PER_TURN = 8;

  private final Loop loop;
  private long lastNanos;

  AcceptPace(Loop loop) {
    this.loop = loop;
    this.lastNanos = loop.nanos();
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    long now = loop.nanos();
    MaxMessagesRecvByteBufAllocator reads = context.channel().config().getRecvByteBufAllocator();
    reads.maxMessagesPerRead(
        Math.clamp((now - lastNanos) / NANOS_PER_ACCEPT, LEAST_PER_TURN, MOST_PER_TURN));
    lastNanos = now;
    context.fireChannelReadComplete();
  }
}
