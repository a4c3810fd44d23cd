package org.lattice.node.http;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * A server's outgoing WebSocket frames (RFC 6455, section 5.2). They wait on the heap, where many
 * clients can share one payload, and are copied out a bounded piece at a time. Netty's encoder
 * would copy each whole, into a buffer of its own.
 */
final class FrameQueue {
  static final int BINARY = 2;
  static final int CLOSE = 8;
  static final int PONG = 10;

  private static final int FINAL = 0x80;

  private record Frame(int opcode, ByteString payload) {}

  private final Queue<Frame> frames = new ArrayDeque<>(2);
  private long bytes;

  /** How much of the first frame's payload has been taken, or -1 if not even its header. */
  private int taken = -1;

  void add(int opcode, ByteString payload) {
    frames.add(new Frame(opcode, payload));
    bytes += (long) headerBytes(payload.size()) + payload.size();
  }

  long bytes() {
    return bytes;
  }

  /** Drops every frame but one that has been begun. */
  void dropWaiting() {
    Frame begun = taken < 0 ? null : frames.peek();
    frames.clear();
    bytes = 0;
    if (begun != null) {
      frames.add(begun);
      bytes = (long) begun.payload().size() - taken;
    }
  }

  /** As {@link #bytes}, with what has left of a frame that is still in memory. */
  long heldBytes() {
    return bytes + Math.max(0, taken);
  }

  void clear() {
    frames.clear();
    bytes = 0;
    taken = -1;
  }

  ByteBuf take(ByteBufAllocator allocator) {
    int capacity = (int) Math.min(bytes, ConnectionMemory.PIECE_BYTES);
    ByteBuf out = allocator.directBuffer(capacity, capacity);
    for (Frame frame = frames.peek(); frame != null; frame = frames.peek()) {
      int length = frame.payload().size();
      if (taken < 0) {
        if (out.writableBytes() < headerBytes(length)) {
          break;
        }
        writeHeader(out, frame.opcode(), length);
        taken = 0;
      }
      int count = Math.min(out.writableBytes(), length - taken);
      frame
          .payload()
          .substring(taken, taken + count)
          .copyTo(out.internalNioBuffer(out.writerIndex(), count));
      out.writerIndex(out.writerIndex() + count);
      taken += count;
      if (taken < length) {
        break;
      }
      frames.remove();
      taken = -1;
    }
    bytes -= out.readableBytes();
    return out;
  }

  private static int headerBytes(int length) {
    return length < 126 ? 2 : length < 65_536 ? 4 : 10;
  }

  private static void writeHeader(ByteBuf out, int opcode, int length) {
    out.writeByte(FINAL | opcode);
    switch (headerBytes(length)) {
      case 2 -> out.writeByte(length);
      case 4 -> out.writeByte(126).writeShort(length);
      default -> out.writeByte(127).writeLong(length);
    }
  }
}
