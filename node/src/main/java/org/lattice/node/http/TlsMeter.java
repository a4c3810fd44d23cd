package org.lattice.node.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.function.BooleanSupplier;

/**
 * Counts what TLS holds of a connection's input, which {@link InputMeter} never sees: a record that
 * has not all arrived (RFC 8446, 5.1), and all that comes while the handshake waits for its turn.
 */
final class TlsMeter extends ChannelInboundHandlerAdapter {
  /** Of buffers. A handshake sends a few kilobytes. */
  static final int MOST_HANDSHAKE_BYTES = 1 << 20;

  private static final int HEADER_BYTES = 5;

  private final ConnectionMemory memory;
  private final BooleanSupplier handshakeDone;

  /** Of the present record: how much of its header has come, and how much of the rest has not. */
  private int headerBytes;

  private int missingBytes;

  /** The size of the buffers that it has been read into so far. */
  private long recordBytes;

  private long handshakeBytes;
  private long countedBytes;

  TlsMeter(ConnectionMemory memory, BooleanSupplier handshakeDone) {
    this.memory = memory;
    this.handshakeDone = handshakeDone;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    int capacity = input.capacity();
    follow(input);
    recordBytes += headerBytes == 0 ? 0 : capacity;
    context.fireChannelRead(message);
    long held = recordBytes;
    if (!handshakeDone.getAsBoolean()) {
      handshakeBytes += capacity;
      held = handshakeBytes;
      if (held > MOST_HANDSHAKE_BYTES) {
        var _ = context.close();
      }
    }
    if (held != countedBytes) {
      countedBytes = held;
      memory.setTlsInput(held);
    }
  }

  private void follow(ByteBuf input) {
    for (int at = input.readerIndex(); at < input.writerIndex(); ) {
      if (headerBytes < HEADER_BYTES) {
        missingBytes = (missingBytes << 8 | input.getUnsignedByte(at++)) & 0xffff;
        headerBytes++;
      } else {
        int taken = Math.min(missingBytes, input.writerIndex() - at);
        at += taken;
        missingBytes -= taken;
      }
      if (headerBytes == HEADER_BYTES && missingBytes == 0) {
        headerBytes = 0;
        recordBytes = 0;
      }
    }
  }
}
