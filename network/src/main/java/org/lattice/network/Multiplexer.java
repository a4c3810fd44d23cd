package org.lattice.network;

import io.netty.buffer.ByteBuf;
import java.net.ProtocolException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Carries several channels' messages over one connection. Messages are cut into chunks and the
 * channels take turns, so a long message delays another channel's by little more than the window.
 *
 * <p>A frame is the channel (one byte), the whole message's length (four) and its next chunk.
 */
final class Multiplexer {
  private static final int HEADER_BYTES = 5;
  private static final int CHUNK_BYTES = 64 << 10;
  private static final int WINDOW_BYTES = 256 << 10;
  private static final long MAX_WAITING_BYTES_PER_CHANNEL = 2L * TcpSiblings.MAX_MESSAGE_BYTES;

  /** What a waiting message costs besides its content, so that tiny ones are bounded too. */
  private static final int OVERHEAD_BYTES = 32;

  static final int MAX_FRAME_BYTES = HEADER_BYTES + CHUNK_BYTES;

  interface Receiver {
    void receive(int channel, byte[] message);
  }

  private static final class ChannelState {
    final Queue<byte[]> waiting = new ArrayDeque<>();
    long waitingBytes;
    int sentBytes;
    byte @Nullable [] arriving;
    int arrivedBytes;
  }

  private final Connection connection;
  private final AtomicLong freeBytes;
  private final Receiver receiver;
  private final ChannelState[] states = new ChannelState[TcpSiblings.CHANNELS];
  private int waitingMessages;
  private int turn;

  /** A channel may have as much waiting as the node has {@code freeBytes}, and always a chunk. */
  Multiplexer(Connection connection, AtomicLong freeBytes, Receiver receiver) {
    this.freeBytes = freeBytes;
    this.connection = connection;
    this.receiver = receiver;
    for (int channel = 0; channel < states.length; channel++) {
      states[channel] = new ChannelState();
    }
  }

  Connection connection() {
    return connection;
  }

  void send(int channel, byte[] message) {
    ChannelState state = states[channel];
    if (state.waitingBytes
        < Math.clamp(freeBytes.get(), CHUNK_BYTES, MAX_WAITING_BYTES_PER_CHANNEL)) {
      state.waiting.add(message);
      count(state, OVERHEAD_BYTES + message.length);
      waitingMessages++;
      pump();
    }
  }

  void receive(ByteBuf frame) throws ProtocolException {
    if (!frame.isReadable(HEADER_BYTES)) {
      throw new ProtocolException("a chunk has no header");
    }
    int channel = frame.readUnsignedByte();
    long length = frame.readUnsignedInt();
    if (channel >= states.length || length > TcpSiblings.MAX_MESSAGE_BYTES) {
      throw new ProtocolException("it sent " + length + " bytes on channel " + channel);
    }
    ChannelState state = states[channel];
    byte[] message = state.arriving == null ? new byte[(int) length] : state.arriving;
    int chunkBytes = frame.readableBytes();
    if (length != message.length || chunkBytes > length - state.arrivedBytes) {
      throw new ProtocolException("a chunk does not fit its message");
    }
    frame.readBytes(message, state.arrivedBytes, chunkBytes);
    state.arriving = message;
    state.arrivedBytes += chunkBytes;
    if (state.arrivedBytes == length) {
      state.arriving = null;
      state.arrivedBytes = 0;
      receiver.receive(channel, message);
    }
  }

  /** The connection has closed. */
  void dropWaiting() {
    for (ChannelState state : states) {
      state.waiting.clear();
      count(state, Math.toIntExact(-state.waitingBytes));
    }
    waitingMessages = 0;
  }

  /** A channel's first chunk is its own, so that threads seldom meet here. */
  private void count(ChannelState state, int moreBytes) {
    long before = Math.max(CHUNK_BYTES, state.waitingBytes);
    state.waitingBytes += moreBytes;
    long freed = before - Math.max(CHUNK_BYTES, state.waitingBytes);
    if (freed != 0) {
      freeBytes.addAndGet(freed);
    }
  }

  private void pump() {
    while (waitingMessages > 0) {
      if (connection.queuedBytes() >= WINDOW_BYTES) {
        connection.whenDrained(this::pump);
        return;
      }
      turn = (turn + 1) % states.length;
      ChannelState state = states[turn];
      byte[] message = state.waiting.peek();
      if (message == null) {
        continue;
      }
      int chunkBytes = Math.min(CHUNK_BYTES, message.length - state.sentBytes);
      ByteBuf out = connection.startFrame(HEADER_BYTES + chunkBytes);
      if (out == null) {
        return; // Closed: the window is far below the connection's limit.
      }
      out.writeByte(turn).writeInt(message.length).writeBytes(message, state.sentBytes, chunkBytes);
      state.sentBytes += chunkBytes;
      if (state.sentBytes == message.length) {
        state.waiting.remove();
        count(state, -OVERHEAD_BYTES - message.length);
        state.sentBytes = 0;
        waitingMessages--;
      }
    }
  }
}
