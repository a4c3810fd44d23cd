package org.lattice.node.http;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import java.util.function.LongSupplier;

/**
 * Limits the connections taken in one turn of the loop, since each costs a handshake. When a
 * sibling fails, its clients then queue in the kernel, in order, and keystrokes pass between them.
 * Longer turns take more, so that the queue moves however busy the node is.
 */
final class AcceptPace extends ChannelInboundHandlerAdapter {
  private static final long NANOS_PER_ACCEPT = MICROSECONDS.toNanos(500);
  private static final int MOST_PER_TURN = 64;

  private final LongSupplier clock;
  private final int threads;
  private long lastNanos;

  /** So many {@code threads} share the connections. */
  AcceptPace(LongSupplier clock, int threads) {
    this.threads = threads;
    this.clock = clock;
    this.lastNanos = clock.getAsLong();
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    long now = clock.getAsLong();
    DefaultMaxMessagesRecvByteBufAllocator reads =
        context.channel().config().getRecvByteBufAllocator();
    int each = Math.clamp((now - lastNanos) / NANOS_PER_ACCEPT, 1, MOST_PER_TURN);
    reads.maxMessagesPerRead(each * threads);
    lastNanos = now;
    context.fireChannelReadComplete();
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    DefaultMaxMessagesRecvByteBufAllocator reads =
        context.channel().config().getRecvByteBufAllocator();
    // Otherwise Netty's epoll transport accepts one connection a turn, whatever the limit says.
    reads.respectMaybeMoreData(false).maxMessagesPerRead(1);
  }
}
