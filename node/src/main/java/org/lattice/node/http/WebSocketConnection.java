package org.lattice.node.http;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CorruptedWebSocketFrameException;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.lattice.network.NettyLoop;
import org.lattice.platform.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The socket's end of a {@link WebSocket}. Whatever is sent in one turn of its loop leaves in one
 * buffer and one write.
 */
final class WebSocketConnection {
  private static final Logger LOG = LoggerFactory.getLogger(WebSocketConnection.class);
  private static final long FIRST_MESSAGE_NANOS = SECONDS.toNanos(30);
  private static final long CLOSING_NANOS = SECONDS.toNanos(5);

  private static final int PONGS_PER_IDLE_LIMIT = 3;

  private static final long STOP_READING_BYTES = 4 << 20;

  /** Up to this much may be one update that a crowd shares, so it counts only once it is stuck. */
  private static final long PASSING_BYTES = 2 << 20;

  private final NettyLoop loop;
  private final Channel channel;

  /** Below the decoders, each of which would cost a write a cache miss or two. */
  private final ChannelHandlerContext output;

  private final Traffic traffic;
  private final InputMeter meter;
  private final ConnectionMemory memory;
  private final WebSocket socket;
  private final FrameQueue queue = new FrameQueue();
  private final Runnable flush = this::flush;

  private Loop.@Nullable Timer deadline;

  /** Only the latest is answered (RFC 6455, 5.5.3), so that pings cannot fill the queue. */
  private @Nullable ByteString unansweredPing;

  private boolean flushDue;
  private boolean countsOutput;
  private boolean closing;
  private boolean clientHasClosed;

  private long takenBytes;

  /** Set before anything is read. */
  private WebSocket.@Nullable Listener listener;

  /** The listener has thrown, and gets no more messages. */
  private boolean failed;

  WebSocketConnection(
      SocketThread thread,
      Channel channel,
      Traffic traffic,
      InputMeter meter,
      ConnectionMemory memory) {
    this.loop = thread.loop;
    this.channel = channel;
    this.output = channel.pipeline().context(meter);
    this.traffic = traffic;
    this.meter = meter;
    this.memory = memory;
    this.socket = new WebSocket(loop, this, memory, traffic);
  }

  void start(Function<WebSocket, WebSocket.Listener> accept) {
    memory.onShed(loop, this::shed);
    setDeadline(FIRST_MESSAGE_NANOS);
    loop.guard(() -> listener = accept.apply(socket));
    channel.pipeline().addLast(new Reader());
  }

  private void deliver(ByteString message) {
    if (failed) {
      return;
    }
    socket.received(message.size());
    try {
      requireNonNull(listener).receive(message);
    } catch (RuntimeException e) {
      LOG.error("A client's message failed", e);
      failed = true;
      close(WebSocketCloseStatus.INTERNAL_SERVER_ERROR);
    }
  }

  void send(ByteString message) {
    traffic.framesSent.increment();
    takenBytes += message.size();
    enqueue(FrameQueue.BINARY, message);
  }

  void keepPlace() {
    traffic.places.keep(channel);
  }

  /**
   * A standby is sent no messages, and proxies close a socket that is silent for a minute or less.
   * A pong needs no answer (RFC 6455, 5.5.3). It also finds out that the client has gone.
   */
  private void pongWhileSilent() {
    deadline =
        loop.schedule(
            traffic.idleNanos / PONGS_PER_IDLE_LIMIT,
            () -> {
              if (takenBytes == 0) {
                enqueue(FrameQueue.PONG, ByteString.EMPTY);
                pongWhileSilent();
              }
            });
  }

  void setBacklogged(boolean backlogged) {
    meter.setBacklogged(backlogged);
  }

  long queuedBytes() {
    return queue.bytes();
  }

  void close() {
    close(WebSocketCloseStatus.NORMAL_CLOSURE);
  }

  /** Says why, if that frees the memory: the decoders keep an unfinished message until the end. */
  private void shed(String reason) {
    if (closing) {
      abort();
      return;
    }
    queue.dropWaiting();
    close(WebSocketCloseStatus.TRY_AGAIN_LATER, reason);
    flush();
    if (memory.holdsInput()) {
      abort();
    }
  }

  private void close(WebSocketCloseStatus status) {
    close(status, "");
  }

  private void close(WebSocketCloseStatus status, String reason) {
    if (!closing) {
      byte[] code = {(byte) (status.code() >> 8), (byte) status.code()};
      enqueue(FrameQueue.CLOSE, ByteString.copyFrom(code).concat(ByteString.copyFromUtf8(reason)));
      closing = true;
      setDeadline(CLOSING_NANOS);
    }
  }

  private void abort() {
    closing = true;
    memory.close();
    queue.clear();
    var _ = channel.close();
  }

  private void setDeadline(long delayNanos) {
    clearDeadline();
    deadline = loop.schedule(delayNanos, this::abort);
  }

  private void clearDeadline() {
    if (deadline != null) {
      deadline.cancel();
      deadline = null;
    }
  }

  private void enqueue(int opcode, ByteString payload) {
    if (!closing) {
      queue.add(opcode, payload);
      scheduleFlush();
    }
  }

  private void scheduleFlush() {
    if (!flushDue) {
      flushDue = true;
      loop.atEndOfTurn(flush);
    }
  }

  /** Writes one piece. The rest waits for later turns, so that one download stalls nobody. */
  private void flush() {
    if (unansweredPing != null && channel.isWritable()) {
      enqueue(FrameQueue.PONG, unansweredPing);
      unansweredPing = null;
    }
    flushDue = false;
    if (queue.bytes() > 0 && channel.isWritable()) {
      ByteBuf piece = queue.take(channel.alloc());
      var _ = output.writeAndFlush(piece, output.voidPromise());
      if (queue.bytes() > 0) {
        loop.execute(this::scheduleFlush);
      } else if (closing) {
        output.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> endOutput());
      }
    }
    countOutput();
    meter.setOutputBehind(queue.bytes() >= STOP_READING_BYTES);
  }

  /**
   * Nearly always nothing is counted, before or after. That needs no lock, which all threads share.
   */
  private void countOutput() {
    long held = queue.heldBytes();
    long counted =
        channel.isWritable()
            ? (held > PASSING_BYTES ? held : 0)
            : held + ConnectionMemory.PIECE_BYTES;
    if (counted > 0 || countsOutput) {
      countsOutput = counted > 0;
      memory.setOutput(counted);
    }
  }

  /** Until the next write. */
  boolean reserve(long bytes) {
    countsOutput = true;
    return memory.reserve(bytes);
  }

  /** Closing on unread input would reset the connection, and drop what is still on its way out. */
  private void endOutput() {
    var _ = clientHasClosed ? channel.close() : ((DuplexChannel) channel).shutdownOutput();
  }

  private final class Reader extends SimpleChannelInboundHandler<WebSocketFrame> {
    Reader() {
      super(WebSocketFrame.class);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame) {
      clientHasClosed |= frame instanceof CloseWebSocketFrame;
      if (closing) {
        if (clientHasClosed && ((DuplexChannel) channel).isOutputShutdown()) {
          abort();
        }
        return;
      }
      ByteString payload = UnsafeByteOperations.unsafeWrap(ByteBufUtil.getBytes(frame.content()));
      switch (frame) {
        case BinaryWebSocketFrame _ -> {
          clearDeadline();
          if (takenBytes == 0) {
            pongWhileSilent();
          }
          traffic.framesReceived.increment();
          meter.finished();
          loop.guard(() -> deliver(payload));
        }
        case PingWebSocketFrame _ -> {
          unansweredPing = payload;
          scheduleFlush();
        }
        case PongWebSocketFrame _ -> {}
        case CloseWebSocketFrame _ -> close();
        default -> close(WebSocketCloseStatus.INVALID_MESSAGE_TYPE);
      }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      if (channel.isWritable()) {
        loop.execute(WebSocketConnection.this::scheduleFlush);
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      abort();
      clearDeadline();
      loop.guard(() -> requireNonNull(listener).closed());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      loop.failIfOutOfMemory(cause);
      switch (cause) {
        case CorruptedWebSocketFrameException corrupt -> close(corrupt.closeStatus());
        case TooLongFrameException _ -> close(WebSocketCloseStatus.MESSAGE_TOO_BIG);
        default -> abort();
      }
    }
  }
}
