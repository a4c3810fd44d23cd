package org.lattice.node.http;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import org.jspecify.annotations.Nullable;
import org.lattice.platform.Loop;

/**
 * Bounds the memory and time that unfinished requests and frames take. Each is limited in size, but
 * anyone may open thousands of connections and leave one unfinished on each.
 */
final class InputMeter extends ChannelInboundHandlerAdapter {
  private static final long TOTAL_BYTES = 48 << 20;

  /** Keystrokes still pass when the total is used up. */
  private static final long ALWAYS_ALLOWED_BYTES = 4 << 10;

  private static final long LARGE_MESSAGE_NANOS = SECONDS.toNanos(120);

  private final Loop loop;
  private final Traffic traffic;
  private long unfinishedBytes;
  private Loop.@Nullable Timer deadline;

  InputMeter(Loop loop, Traffic traffic) {
    this.loop = loop;
    this.traffic = traffic;
  }

  /** A whole request or frame has been taken out of the decoders. */
  void finished() {
    traffic.unfinishedInputBytes -= unfinishedBytes;
    unfinishedBytes = 0;
    if (deadline != null) {
      deadline.cancel();
      deadline = null;
    }
  }

  /** A control frame has been taken out, perhaps from between the parts of a message. */
  void discount(int bytes) {
    long taken = Math.min(bytes, unfinishedBytes);
    unfinishedBytes -= taken;
    traffic.unfinishedInputBytes -= taken;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    int bytes = ((ByteBuf) message).readableBytes();
    unfinishedBytes += bytes;
    traffic.unfinishedInputBytes += bytes;
    context.fireChannelRead(message);
    if (unfinishedBytes <= ALWAYS_ALLOWED_BYTES) {
      return;
    }
    if (traffic.unfinishedInputBytes > TOTAL_BYTES) {
      traffic.connectionsShed++;
      close(context);
    } else if (deadline == null) {
      deadline = loop.schedule(LARGE_MESSAGE_NANOS, () -> close(context));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    finished();
    context.fireChannelInactive();
  }

  private static void close(ChannelHandlerContext context) {
    var _ = context.close();
  }
}
