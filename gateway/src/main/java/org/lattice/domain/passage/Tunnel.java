package org.lattice.domain.passage;

import static org.lattice.domain.schedule.Nanos.MILLI;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.lattice.domain.proto.PassageProto.TunnelPacket;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;
import org.lattice.platform.Mesh;

/**
 * Two streams of items between parts of different nodes. Items arrive once and in order, until the
 * tunnel ends. Nothing is sent again: the mesh loses messages only when a connection fails, so a
 * gap ends the tunnel, and its users start afresh. One turn's items go in one packet.
 */
public final class Tunnel {
  private static final int PACKET_BYTES = 256 << 10;

  /** What an item costs beside its bytes, so that tiny ones are bounded too. */
  private static final int ITEM_BYTES = 48;

  private final Tunnels tunnels;
  private final Loop loop;
  private final Limits limits;
  private final SharedWindow shared;
  private final int address;
  private final long id;
  private final Alarm tick;
  private final Queue<MessageLite> unsent = new ArrayDeque<>();
  private final Queue<Runnable> afterSending = new ArrayDeque<>(0);
  private final Runnable flush = this::flush;
  private Consumer<ByteString> items = _ -> {};
  private Runnable failed = () -> {};

  /** Some unsent item has no time to spare. */
  private boolean pressing;

  private boolean opens;
  private boolean ended;
  private boolean flushDue;
  private boolean packetDue;
  private boolean sentSinceTick;
  private int silentTicks;
  private long sentPackets;
  private long receivedPackets;
  private long unsentBytes;
  private long sentBytes;
  private long confirmedBytes;
  private long takenBytes;
  private long reportedBytes;

  /**
   * The same at both ends.
   *
   * @param windowBytes what may be on its way
   * @param tickNanos an end that has sent nothing for a tick sends an empty packet
   * @param mostSilentTicks they are counted, so that an end's own pause is no silence of the other
   */
  public record Limits(int windowBytes, long tickNanos, int mostSilentTicks) {
    public static final Limits PASSAGE = new Limits(2 << 20, 250 * MILLI, 20);
  }

  Tunnel(Tunnels tunnels, Loop loop, Limits limits, int address, long id) {
    this.tunnels = tunnels;
    this.loop = loop;
    this.limits = limits;
    this.shared = tunnels.windowTo(address);
    this.address = address;
    this.id = id;
    this.tick = new Alarm(loop, this::tick);
    tick.roughlyWithin(limits.tickNanos());
  }

  /** {@code whenFailed} runs if it ends other than by this end's {@link #close}. */
  public void listen(Consumer<ByteString> eachItem, Runnable whenFailed) {
    items = eachItem;
    failed = whenFailed;
  }

  /** The other end's, in the mesh. */
  public int address() {
    return address;
  }

  /** An item has a few megabytes at most. Nothing is called back before this returns. */
  public void send(MessageLite item) {
    pressing = true;
    sendAtLeisure(item);
  }

  /** The same, for one that may wait for others in the mesh. */
  public void sendAtLeisure(MessageLite item) {
    if (!ended) {
      unsent.add(item);
      unsentBytes += ITEM_BYTES + item.getSerializedSize();
      flushSoon();
    }
  }

  /** A note to the same part of another node, outside any tunnel. It may be lost. */
  public void noteBeside(int node, MessageLite note) {
    tunnels.note(Mesh.address(node, Mesh.partOf(address)), note.toByteString());
  }

  /** What has yet to be sent. Its user keeps this bounded. */
  public long unsentBytes() {
    return unsentBytes;
  }

  /** Runs the task in a turn of its own, once no item waits here. That is so at its end too. */
  public void whenSent(Runnable task) {
    afterSending.add(task);
    tellIfSent();
  }

  public boolean hasEnded() {
    return ended;
  }

  /** Drops what has not been sent. */
  public void close() {
    if (!ended) {
      ended = true;
      unsent.clear();
      unsentBytes = 0;
      tick.cancel();
      tunnels.close(address, id);
      shared.ended(this, sentBytes - confirmedBytes);
      tellIfSent();
    }
  }

  /** The same, and tells its own listener. */
  public void fail() {
    if (!ended) {
      close();
      failed.run();
    }
  }

  void begin() {
    opens = true;
    sendPacketSoon();
  }

  void receive(TunnelPacket packet) {
    if (packet.getEnds() || packet.getNumber() > receivedPackets) {
      fail();
    } else if (packet.getNumber() == receivedPackets) {
      receivedPackets++;
      silentTicks = 0;
      long freed = packet.getTakenBytes() - confirmedBytes;
      confirmedBytes += freed;
      shared.confirmed(freed);
      long takenBefore = takenBytes;
      for (int i = 0; i < packet.getItemsCount() && !ended; i++) {
        takenBytes += weight(packet.getItems(i));
        items.accept(packet.getItems(i));
      }
      if (takenBytes > takenBefore && !ended) {
        shared.taken(this, takenBytes - takenBefore);
      }
      if (takenBytes - reportedBytes >= limits.windowBytes() / 4) {
        sendPacketSoon();
      } else if (canSend()) {
        flushSoon();
      }
    }
  }

  void reportTaken() {
    if (takenBytes > reportedBytes) {
      sendPacketSoon();
    }
  }

  private void tick() {
    if (++silentTicks > limits.mostSilentTicks()) {
      fail();
      return;
    }
    tick.roughlyWithin(limits.tickNanos());
    if (!sentSinceTick) {
      packetDue = true;
      flush();
    }
    sentSinceTick = false;
  }

  private void sendPacketSoon() {
    packetDue = true;
    pressing = true;
    flushSoon();
  }

  private void flushSoon() {
    if (!flushDue) {
      flushDue = true;
      loop.atEndOfTurn(flush);
    }
  }

  void flush() {
    flushDue = false;
    while (!ended && (packetDue || canSend())) {
      TunnelPacket.Builder packet =
          TunnelPacket.newBuilder()
              .setTunnel(id)
              .setOpens(opens && sentPackets == 0)
              .setNumber(sentPackets++)
              .setTakenBytes(takenBytes);
      for (long end = sentBytes + PACKET_BYTES; sentBytes < end && canSend(); ) {
        ByteString item = unsent.remove().toByteString();
        packet.addItems(item);
        unsentBytes -= weight(item);
        sentBytes += weight(item);
        shared.sent(weight(item));
      }
      packetDue = false;
      sentSinceTick = true;
      reportedBytes = takenBytes;
      tunnels.send(address, packet, pressing);
    }
    pressing &= !unsent.isEmpty();
    tellIfSent();
  }

  private void tellIfSent() {
    while (unsent.isEmpty() && !afterSending.isEmpty()) {
      loop.execute(afterSending.remove());
    }
  }

  private boolean canSend() {
    return !unsent.isEmpty()
        && sentBytes - confirmedBytes < limits.windowBytes()
        && shared.admits(this);
  }

  private static int weight(ByteString item) {
    return ITEM_BYTES + item.size();
  }
}
