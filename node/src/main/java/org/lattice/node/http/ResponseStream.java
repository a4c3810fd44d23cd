package org.lattice.node.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.LastHttpContent;
import org.jspecify.annotations.Nullable;
import org.lattice.network.NettyLoop;

/** A response's body, written a piece at a time at the pace of its reader. Used on the loop. */
public final class ResponseStream {
  private final NettyLoop loop;
  private final Channel channel;
  private @Nullable Runnable whenWritable;

  ResponseStream(NettyLoop loop, Channel channel) {
    this.loop = loop;
    this.channel = channel;
  }

  /** Wait for {@link #whenWritable} before writing more, or memory has no bound. */
  public void write(byte[] bytes) {
    var _ = channel.writeAndFlush(new DefaultHttpContent(Unpooled.wrappedBuffer(bytes)));
  }

  /** Runs a task in a later turn, once the reader has caught up. Never, if it has gone. */
  public void whenWritable(Runnable task) {
    whenWritable = task;
    writabilityChanged();
  }

  /** Runs a task once the body has ended, or the reader has gone. */
  public void whenClosed(Runnable task) {
    channel.closeFuture().addListener(_ -> loop.execute(task));
  }

  public void end() {
    channel.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT).addListener(_ -> abort());
  }

  /** Breaks off, in a way that the reader cannot take for the end. */
  public void abort() {
    var _ = channel.close();
  }

  void writabilityChanged() {
    Runnable task = whenWritable;
    if (task != null && channel.isWritable()) {
      whenWritable = null;
      loop.execute(task);
    }
  }
}
