package org.lattice.node.http;

import java.util.function.Consumer;
import org.lattice.domain.budget.Pool;

/**
 * What one connection holds of the node's memory, whatever it speaks. It counts against the account
 * that is using the connection, or until that is known, against the address that it came from.
 */
final class ConnectionMemory {
  /** The most that is handed to a socket at once, and so the most that waits outside the heap. */
  static final int PIECE_BYTES = 64 << 10;

  private final Traffic traffic;
  private final String source;
  private final Pool.Claim claim;
  private Consumer<String> shed = _ -> {};
  private long inputBytes;
  private long outputBytes;
  private boolean closed;

  ConnectionMemory(Traffic traffic, String source) {
    this.traffic = traffic;
    this.source = source;
    this.claim = traffic.memory.claim(source, this::shed);
  }

  /** What to do, given the reason, when the connection must give its memory up. */
  void onShed(Consumer<String> action) {
    shed = action;
  }

  void chargeTo(String account) {
    claim.moveTo(account);
  }

  /** A proxy may send the next request over this connection for someone else. */
  void chargeToSource() {
    claim.moveTo(source);
  }

  void setInput(long bytes) {
    inputBytes = bytes;
    count();
  }

  void setOutput(long bytes) {
    if (!closed) {
      traffic.queuedOutputBytes += bytes - outputBytes;
      outputBytes = bytes;
      count();
    }
  }

  /** Takes room for output, until that is next set. */
  boolean reserve(long bytes) {
    return closed || claim.tryAdd(bytes);
  }

  void close() {
    setOutput(0);
    closed = true;
    claim.set(0);
  }

  private void count() {
    if (!closed) {
      claim.set(inputBytes + outputBytes);
    }
  }

  private void shed(String reason) {
    traffic.connectionsShed++;
    shed.accept(reason);
  }
}
