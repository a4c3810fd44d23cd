package org.lattice.node.http;

import org.lattice.domain.budget.Pool;

/** What all of a server's connections together hold now, and have done so far. */
public final class Traffic {
  final Pool memory;
  int connections;
  int webSockets;
  long queuedOutputBytes;
  long requests;
  long framesReceived;
  long framesSent;
  long connectionsShed;

  Traffic(Pool memory) {
    this.memory = memory;
  }

  public int connections() {
    return connections;
  }

  public int webSockets() {
    return webSockets;
  }

  public long queuedOutputBytes() {
    return queuedOutputBytes;
  }

  public long requests() {
    return requests;
  }

  public long framesReceived() {
    return framesReceived;
  }

  public long framesSent() {
    return framesSent;
  }

  /** Connections closed to stay within a limit on connections or memory. */
  public long connectionsShed() {
    return connectionsShed;
  }
}
