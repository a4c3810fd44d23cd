package org.lattice.domain.gateway;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayDeque;

/** The frames of one client that wait to be handled, a little at a time. */
final class Backlog {
  private static final int PIECE_BYTES = 1 << 10;

  private final ArrayDeque<ByteString> frames = new ArrayDeque<>(2);

  /** How much of the first frame has been taken. It holds its memory until all has. */
  private int taken;

  private long bytes;

  void add(ByteString frame) {
    frames.add(frame);
    bytes += ClientFrames.weight(frame);
  }

  boolean isEmpty() {
    return frames.isEmpty();
  }

  long bytes() {
    return bytes;
  }

  /** The next few messages, as a frame. */
  ByteString take() throws IOException {
    ByteString first = frames.getFirst();
    ByteString piece = ClientFrames.firstFields(first.substring(taken), PIECE_BYTES);
    taken += piece.size();
    if (taken == first.size()) {
      bytes -= ClientFrames.weight(frames.remove());
      taken = 0;
    }
    return piece;
  }
}
