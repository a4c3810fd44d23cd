package org.lattice.network;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.lattice.platform.Alarm;
import org.lattice.platform.Mesh;
import org.lattice.platform.Siblings;

/**
 * Carries the shared channels of all of a node's parts, over one connection to each other node. A
 * write then serves many parts, and is made by none of their threads. It is itself a part, whose
 * messages begin with the numbers of the sending and the receiving one. Used on its own loop. See
 * journal/one-trunk-for-each-pair.md.
 */
final class Trunk {
  static final int PART = 99_970;
  static final int HEADER_BYTES = 2 * Integer.BYTES;

  /** Messages are dropped while so much waits for a thread. Tunnels' windows stay below it. */
  static final long MOST_WAITING_BYTES = 64 << 20;

  private final TcpSiblings node;
  private final MeshPart own;
  private final Map<Integer, Line> lines = new HashMap<>();
  private final Map<MeshPart, Handover> ways = new HashMap<>();

  Trunk(TcpSiblings node, MeshPart own) {
    this.node = node;
    this.own = own;
    for (int channel = 0; channel < TcpSiblings.CHANNELS; channel++) {
      own.channel(channel).listen(new Arrivals(channel));
    }
  }

  NettyLoop loop() {
    return own.loop();
  }

  /** Any thread. */
  static byte[] wrap(int fromPart, int toPart, byte[] message) {
    return ByteBuffer.allocate(HEADER_BYTES + message.length)
        .putInt(fromPart)
        .putInt(toPart)
        .put(message)
        .array();
  }

  /** It leaves with the next write to that node, and at the latest so long after the last one. */
  void send(int channel, int otherNode, byte[] wrapped, long gapNanos) {
    lines.computeIfAbsent(otherNode, Line::new).add(channel, wrapped, gapNanos);
  }

  private Handover wayTo(MeshPart part) {
    return ways.computeIfAbsent(part, _ -> new Handover(loop(), part.loop()));
  }

  /** What waits for one node, in order. */
  private final class Line {
    private final int address;
    private final List<Runnable> unsent = new ArrayList<>();
    private final Runnable flush = this::flush;
    private final Alarm due = new Alarm(loop(), flush);
    private long flushedNanos = loop().nanos();
    private boolean flushesThisTurn;

    Line(int otherNode) {
      this.address = Mesh.address(otherNode, PART);
    }

    void add(int channel, byte[] wrapped, long gapNanos) {
      unsent.add(() -> own.send(channel, address, wrapped));
      if (flushesThisTurn) {
        return;
      }
      long wait = flushedNanos + gapNanos - loop().nanos();
      if (wait > 0) {
        due.within(wait);
      } else {
        flushesThisTurn = true;
        loop().atEndOfTurn(flush);
      }
    }

    private void flush() {
      flushesThisTurn = false;
      due.clear();
      flushedNanos = loop().nanos();
      unsent.forEach(Runnable::run);
      unsent.clear();
    }
  }

  private final class Arrivals implements Siblings.Receiver {
    private final int channel;

    Arrivals(int channel) {
      this.channel = channel;
    }

    @Override
    public void receive(int trunk, byte[] wrapped) {
      ByteBuffer header = ByteBuffer.wrap(wrapped);
      int from = Mesh.address(Mesh.nodeOf(trunk), header.getInt());
      MeshPart part = node.localPart(header.getInt());
      if (part != null && wayTo(part).waitingBytes() < MOST_WAITING_BYTES) {
        byte[] message = Arrays.copyOfRange(wrapped, HEADER_BYTES, wrapped.length);
        wayTo(part).pass(() -> part.deliver(from, channel, message), message.length);
      }
    }

    @Override
    public void disconnected(int trunk) {
      for (MeshPart part : node.localParts()) {
        wayTo(part).pass(() -> part.lostTrunk(channel, Mesh.nodeOf(trunk)));
      }
    }
  }
}
