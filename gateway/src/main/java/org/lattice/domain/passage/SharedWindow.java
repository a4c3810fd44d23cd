package org.lattice.domain.passage;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Bounds what all the tunnels to one address have on its way. They share a channel of the mesh,
 * which drops messages once 32 MiB wait, and each loss would end a tunnel.
 */
final class SharedWindow {
  static final int BYTES = 8 << 20;

  /** In the order in which they found it full. */
  private final SequencedSet<Tunnel> waiting = new LinkedHashSet<>();

  /** Those that took {@code takenBytes}, which may still fill the other end's window. */
  private final SequencedSet<Tunnel> takers = new LinkedHashSet<>();

  private long unconfirmedBytes;
  private long takenBytes;

  /** If not, the tunnel is flushed when its turn comes. */
  boolean admits(Tunnel tunnel) {
    boolean full = unconfirmedBytes >= BYTES;
    if (full) {
      waiting.add(tunnel);
    }
    return !full;
  }

  void sent(long bytes) {
    unconfirmedBytes += bytes;
  }

  void confirmed(long bytes) {
    unconfirmedBytes -= bytes;
    while (unconfirmedBytes < BYTES && !waiting.isEmpty()) {
      waiting.removeFirst().flush();
    }
  }

  /** Many tunnels may each take too little to report it by themselves. */
  void taken(Tunnel tunnel, long bytes) {
    takers.add(tunnel);
    takenBytes += bytes;
    if (takenBytes >= BYTES / 4) {
      takers.forEach(Tunnel::reportTaken);
      takers.clear();
      takenBytes = 0;
    }
  }

  void ended(Tunnel tunnel, long unconfirmed) {
    waiting.remove(tunnel);
    takers.remove(tunnel);
    confirmed(unconfirmed);
  }
}
