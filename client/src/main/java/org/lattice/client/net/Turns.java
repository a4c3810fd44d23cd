package org.lattice.client.net;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lattice.client.ClientTransport;
import org.lattice.platform.Loop;

/**
 * Hands one connection's frames to its client, a large one in several turns, so that the loop's
 * other clients do not wait for all of it. A frame cut between two messages is two frames.
 */
final class Turns {
  static final int TURN_BYTES = 16 << 10;

  private final Loop loop;
  private final ClientTransport.Receiver receiver;
  private final Consumer<Boolean> setReading;
  private final Deque<ByteString> waiting = new ArrayDeque<>(0);
  private @Nullable String endReason;

  /** {@code setReading} stops and starts the socket, which bounds what waits here. */
  Turns(Loop loop, ClientTransport.Receiver receiver, Consumer<Boolean> setReading) {
    this.loop = loop;
    this.receiver = receiver;
    this.setReading = setReading;
  }

  void received(ByteString frame) {
    if (endReason != null) {
      return;
    }
    if (waiting.isEmpty() && frame.size() <= TURN_BYTES) {
      receiver.received(frame);
      return;
    }
    waiting.add(frame);
    if (waiting.size() == 1) {
      setReading.accept(false);
      takeTurn();
    }
  }

  /** The client hears of it after the last frame, and never inside a connect or a send. */
  void ended(String reason) {
    if (endReason == null) {
      endReason = reason;
      if (waiting.isEmpty()) {
        drained();
      }
    }
  }

  private void takeTurn() {
    ByteString frame = waiting.getFirst();
    int end = turnEnd(frame);
    receiver.received(frame.substring(0, end));
    waiting.removeFirst();
    if (end < frame.size()) {
      waiting.addFirst(frame.substring(end));
    }
    if (waiting.isEmpty()) {
      drained();
    } else {
      // A timer runs once a turn, as a socket is read. Tasks share a budget with others' sends.
      loop.schedule(0, this::takeTurn);
    }
  }

  private void drained() {
    String reason = endReason;
    if (reason == null) {
      setReading.accept(true);
    } else {
      loop.execute(() -> receiver.closed(reason));
    }
  }

  private static int turnEnd(ByteString frame) {
    CodedInputStream in = frame.newCodedInput();
    try {
      while (in.getTotalBytesRead() < TURN_BYTES && !in.isAtEnd()) {
        in.skipField(in.readTag());
      }
      return in.getTotalBytesRead();
    } catch (IOException e) {
      return frame.size(); // For the client to reject.
    }
  }
}
