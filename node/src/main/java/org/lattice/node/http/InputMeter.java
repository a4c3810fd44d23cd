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
  /** Keystrokes are not counted, so they always pass. */
  private static final long ALWAYS_ALLOWED_BYTES = 4 << 10;

  private static final long LARGE_MESSAGE_NANOS = SECONDS.toNanos(120);

  private final Loop loop;
  private final ConnectionMemory memory;
  private long unfinishedBytes;
  private boolean discarding;
  private Loop.@Nullable Timer deadline;

  InputMeter(Loop loop, ConnectionMemory memory) {
    this.loop = loop;
    this.memory = memory;
  }

  /** A whole request or frame has been taken out of the decoders. */
  void finished() {
    unfinishedBytes = 0;
    memory.setInput(0);
    if (deadline != null) {
      deadline.cancel();
      deadline = null;
    }
  }

  /** A control frame has been taken out, perhaps from between the parts of a message. */
  void discount(int bytes) {
    unfinishedBytes -= Math.min(bytes, unfinishedBytes);
  }

  /** Nothing more reaches the decoders. */
  void discardTheRest() {
    discarding = true;
    finished();
  }

  boolean isMidMessage() {
    return unfinishedBytes > ALWAYS_ALLOWED_BYTES;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    if (discarding) {
      bytes.release();
      return;
    }
    unfinishedBytes += bytes.readableBytes();
    context.fireChannelRead(message);
    if (isMidMessage()) {
      memory.setInput(unfinishedBytes);
      if (deadline == null) {
        deadline = loop.schedule(LARGE_MESSAGE_NANOS, () -> close(context));
      }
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
