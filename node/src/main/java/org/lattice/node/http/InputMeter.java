package org.lattice.node.http;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.lattice.platform.Loop;

/**
 * Bounds the memory and time that unfinished requests and frames take. Each is limited in size, but
 * anyone may open thousands of connections and leave one unfinished on each. It also stops reading
 * a client that is ahead of the node, so that a flood delays only its sender.
 */
final class InputMeter extends ChannelDuplexHandler {
  /** Keystrokes are not counted, so they always pass. */
  private static final long ALWAYS_ALLOWED_BYTES = 4 << 10;

  private static final long LARGE_MESSAGE_NANOS = SECONDS.toNanos(120);

  /** What a waiting message counts for besides its bytes. */
  private static final int MESSAGE_BYTES = 64;

  private final SocketThread thread;
  private final Channel channel;
  private final ConnectionMemory memory;
  private final AtomicLong waitingBytes = new AtomicLong();
  private long unfinishedBytes;
  private boolean nodeBehind;
  private boolean outputBehind;
  private boolean discarding;
  private Loop.@Nullable Timer deadline;

  InputMeter(SocketThread thread, Channel channel, ConnectionMemory memory) {
    this.thread = thread;
    this.channel = channel;
    this.memory = memory;
  }

  /** Passes on a whole request or message, as a task for the node's loop. */
  void toNode(int bytes, Runnable task) {
    finished();
    waitingBytes.addAndGet(MESSAGE_BYTES + bytes);
    thread.toNode(
        () -> {
          waitingBytes.addAndGet(-MESSAGE_BYTES - bytes);
          task.run();
        },
        bytes);
    if (!nodeBehind && waitingBytes.get() > ALWAYS_ALLOWED_BYTES) {
      setNodeBehind(true);
      thread.toNode(() -> thread.fromNode(() -> setNodeBehind(false)));
    }
  }

  /** A client with much to read is not read from, so that it cannot ask for yet more. */
  void setOutputBehind(boolean behind) {
    if (behind != outputBehind) {
      outputBehind = behind;
      channel.config().setAutoRead(reads());
    }
  }

  /** A whole request or frame has been taken out of the decoders. */
  void finished() {
    unfinishedBytes = 0;
    if (deadline != null) {
      memory.setInput(0);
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
        deadline = thread.loop.schedule(LARGE_MESSAGE_NANOS, () -> close(context));
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    finished();
    context.fireChannelInactive();
  }

  /** A decoder that is in the middle of a message asks for more by itself. */
  @Override
  public void read(ChannelHandlerContext context) {
    if (reads()) {
      context.read();
    }
  }

  private void setNodeBehind(boolean behind) {
    nodeBehind = behind;
    channel.config().setAutoRead(reads());
  }

  private boolean reads() {
    return !nodeBehind && !outputBehind;
  }

  private static void close(ChannelHandlerContext context) {
    var _ = context.close();
  }
}
