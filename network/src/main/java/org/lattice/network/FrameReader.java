package org.lattice.network;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Throwables;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.NotSslRecordException;
import java.io.IOException;
import java.net.ProtocolException;
import java.security.cert.CertificateException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.platform.Loop;
import org.lattice.trust.pki.Subject;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The reading half of a {@link Connection}, and its life cycle. Each end's first frame is its
 * hello: the protocol's name, a space and a greeting. An empty frame is a heartbeat.
 */
final class FrameReader extends ByteToMessageDecoder {
  private static final Logger log = LoggerFactory.getLogger(FrameReader.class);
  private static final int MAX_HELLO_BYTES = 1024;
  private static final long HEARTBEAT_NANOS = SECONDS.toNanos(1);

  /** Counted in our own timer's beats, so that our own pause is not blamed on the peer. */
  private static final int MAX_SILENT_BEATS = 5;

  /** A TLS handshake between JVMs that have just started on a busy machine takes seconds. */
  private static final int MAX_OPENING_BEATS = 10;

  /** How often an open connection's certificate is checked for expiry and revocation. */
  private static final int TRUST_CHECK_BEATS = 5;

  private final Endpoint endpoint;
  private final Channel channel;
  private final Porch.Place place;
  private final Connection connection;
  private final Connection.Listener listener;
  private Loop.@Nullable Timer heartbeat;
  private int silentBeats;
  private long beats;
  private boolean open;

  FrameReader(Endpoint endpoint, Channel channel, Porch.Place place, Connection.Listener listener) {
    this.place = place;
    this.endpoint = endpoint;
    this.channel = channel;
    this.listener = listener;
    connection = new Connection(endpoint.loop(), channel, endpoint.protocol().maxQueuedBytes());
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    connection.send((endpoint.protocol().name() + " " + endpoint.greeting()).getBytes(US_ASCII));
    connection.flush();
    heartbeat = endpoint.loop().schedule(HEARTBEAT_NANOS, this::beat);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    if (open) {
      silentBeats = 0;
    }
    connection.readBusyNanos = endpoint.loop().workNanos();
    connection.reading = true;
    endpoint.loop().guard(() -> readFrames(input));
    connection.reading = false;
    if (connection.closeReason != null) {
      input.skipBytes(input.readableBytes());
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    if (heartbeat != null) {
      heartbeat.cancel();
    }
    connection.close("closed by the peer");
    String reason = String.valueOf(connection.closeReason);
    log.debug("Connection with {} ended: {}", connection, reason);
    endpoint.loop().guard(open ? () -> listener.closed(connection) : () -> listener.failed(reason));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable thrown) {
    endpoint.loop().failIfOutOfMemory(thrown);
    Throwable cause = thrown instanceof DecoderException ? thrown.getCause() : thrown;
    if (!(cause instanceof IOException)) {
      log.warn("Closing the connection with {}", connection, thrown);
    }
    connection.close(describe(thrown));
  }

  private static String describe(Throwable thrown) {
    // The TLS engine's own messages say little, or quote the peer's bytes.
    for (Throwable cause : Throwables.getCausalChain(thrown)) {
      if (cause instanceof CertificateException) {
        return "its certificate is not trusted: " + cause.getMessage();
      }
      if (cause instanceof NotSslRecordException) {
        return "it does not use TLS";
      }
    }
    return String.valueOf(Throwables.getRootCause(thrown).getMessage());
  }

  private void readFrames(ByteBuf input) {
    try {
      while (connection.closeReason == null && input.isReadable(Connection.LENGTH_BYTES)) {
        long length = input.getUnsignedInt(input.readerIndex());
        if (length > (open ? endpoint.protocol().maxFrameBytes() : MAX_HELLO_BYTES)) {
          throw open ? new ProtocolException("it sent a frame of " + length + " bytes") : foreign();
        }
        if (input.readableBytes() - Connection.LENGTH_BYTES < length) {
          return;
        }
        ByteBuf frame = input.skipBytes(Connection.LENGTH_BYTES).readSlice((int) length);
        if (!open) {
          readHello(frame.toString(US_ASCII));
        } else if (length > 0) {
          listener.received(connection, frame);
        }
      }
    } catch (IOException e) {
      if (open) {
        log.warn("Disconnecting {}: {}", connection, e.getMessage());
      }
      connection.close(String.valueOf(e.getMessage()));
    }
  }

  private void readHello(String hello) throws IOException {
    String prefix = endpoint.protocol().name() + " ";
    if (!hello.startsWith(prefix) || !hello.chars().allMatch(c -> c >= ' ' && c <= '~')) {
      throw foreign();
    }
    connection.peer = endpoint.security().identify(channel);
    String greeting = hello.substring(prefix.length());
    listener.opened(connection, greeting);
    place.admit();
    open = true;
    silentBeats = 0;
    Connection.Move move = connection.move;
    if (move != null) {
      endpoint.loop().execute(() -> leave(move, greeting));
    }
  }

  private void leave(Connection.Move move, String greeting) {
    if (move.loop().eventLoop().isShuttingDown()) {
      connection.close("its part has stopped");
    }
    if (connection.closeReason != null || heartbeat == null) {
      return;
    }
    heartbeat.cancel();
    channel.pipeline().remove(place).remove(this);
    Endpoint there =
        new Endpoint(move.loop(), endpoint.security(), endpoint.protocol(), endpoint.greeting());
    Runnable arrive =
        () ->
            new FrameReader(there, channel, place, move.listener().get())
                .arrive(connection.peer, greeting);
    channel
        .deregister()
        .addListener(
            _ ->
                move.loop()
                    .eventLoop()
                    .register(channel)
                    .addListener(
                        registered -> {
                          if (registered.isSuccess() && channel.isActive()) {
                            move.loop().guard(arrive);
                          }
                        }));
  }

  private void arrive(@Nullable Subject peer, String greeting) {
    channel.pipeline().addLast(this);
    connection.peer = peer;
    heartbeat = endpoint.loop().schedule(HEARTBEAT_NANOS, this::beat);
    try {
      listener.opened(connection, greeting);
      open = true;
    } catch (ProtocolException e) {
      connection.close(String.valueOf(e.getMessage()));
    }
  }

  private ProtocolException foreign() {
    return new ProtocolException(
        "it does not speak " + endpoint.protocol().name() + ", or only one end uses TLS");
  }

  private void beat() {
    if (++silentBeats > (open ? MAX_SILENT_BEATS : MAX_OPENING_BEATS)) {
      connection.close("it has gone silent");
      return;
    }
    if (open && ++beats % TRUST_CHECK_BEATS == 0) {
      try {
        endpoint.security().identify(channel);
      } catch (IOException e) {
        connection.close(String.valueOf(e.getMessage()));
        return;
      }
    }
    if (!connection.sentSinceHeartbeat) {
      connection.startFrame(0);
    }
    connection.sentSinceHeartbeat = false;
    heartbeat = endpoint.loop().schedule(HEARTBEAT_NANOS, this::beat);
  }
}
