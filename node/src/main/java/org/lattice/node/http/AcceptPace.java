package org.lattice.node.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Limits the connections taken in one turn of the loop, since each costs a handshake. When a
 * sibling fails, its clients then queue in the kernel, in order, and keystrokes pass between them.
 * Longer turns take more, so that the queue moves however busy the node is.
 *
 * <p>A new leader has the least time for them. If its queue stands, it closes most of them before
 * the handshake, and they go on to its follower.
 */
final class AcceptPace extends ChannelInboundHandlerAdapter {
  private static final long NANOS_PER_ACCEPT = MILLISECONDS.toNanos(12);
  private static final int LEAST_PER_TURN = 2;
  private static final int MOST_PER_TURN = 8;
  private static final long STANDING_NANOS = MILLISECONDS.toNanos(100);
  private static final long SHED_NANOS = MILLISECONDS.toNanos(1000);
  private static final int SHED_PER_TURN = 128;

  private final LongSupplier clock;
  private final Traffic traffic;
  private final BooleanSupplier mayShed;
  private long lastNanos;
  private long queuedSinceNanos;
  private boolean queued;
  private long shedSinceNanos;
  private boolean shedding;
  private int arrived;

  AcceptPace(LongSupplier clock, Traffic traffic, BooleanSupplier mayShed) {
    this.clock = clock;
    this.traffic = traffic;
    this.mayShed = mayShed;
    this.lastNanos = clock.getAsLong();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object connection) {
    shedding &= clock.getAsLong() - shedSinceNanos < SHED_NANOS;
    if (++arrived > LEAST_PER_TURN && shedding) {
      traffic.connectionsShed++;
      ((Channel) connection).unsafe().closeForcibly(); // It has no loop yet to close it on.
    } else {
      context.fireChannelRead(connection);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    long now = clock.getAsLong();
    MaxMessagesRecvByteBufAllocator reads = context.channel().config().getRecvByteBufAllocator();
    if (!queued) {
      queuedSinceNanos = now;
    }
    queued = arrived >= reads.maxMessagesPerRead();
    if (queued && now - queuedSinceNanos >= STANDING_NANOS && mayShed.getAsBoolean()) {
      shedding = true;
      shedSinceNanos = now;
    }
    reads.maxMessagesPerRead(
        shedding
            ? SHED_PER_TURN
            : Math.clamp((now - lastNanos) / NANOS_PER_ACCEPT, LEAST_PER_TURN, MOST_PER_TURN));
    lastNanos = now;
    arrived = 0;
    context.fireChannelReadComplete();
  }
}
