package org.lattice.domain.passage;

import static org.lattice.domain.schedule.Nanos.MILLI;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.PassageProto.TunnelPacket;
import org.lattice.platform.Load;
import org.lattice.platform.Loop;
import org.lattice.platform.Siblings;

/** The {@link Tunnel}s of one part of the mesh, on one channel. */
public final class Tunnels implements Siblings.Receiver {
  private static final long LONGEST_GAP_NANOS = 12 * MILLI;

  /** Between these shares of the thread, the gap grows from nothing to the longest. */
  private static final double EASY_SHARE = 0.2;

  private static final double BUSY_SHARE = 0.5;

  private final Loop loop;
  private final Load load;
  private final Siblings mesh;
  private final Tunnel.Limits limits;
  private final Owner owner;
  private final Map<Long, Tunnel> open = new LinkedHashMap<>();
  private final Map<Integer, SharedWindow> windows = new HashMap<>();

  /** Hears what belongs to no open tunnel. */
  public interface Owner {
    /** Another part has opened one. Its first items follow. */
    default void accepted(Tunnel tunnel) {
      tunnel.close();
    }

    default void noted(int address, ByteString note) {}
  }

  public Tunnels(Loop loop, Siblings mesh, Tunnel.Limits limits, Owner owner) {
    this.loop = loop;
    this.load = new Load(loop);
    this.mesh = mesh;
    this.limits = limits;
    this.owner = owner;
  }

  public void listen() {
    mesh.listen(this);
  }

  /** It can be used at once. */
  public Tunnel open(int address) {
    Tunnel tunnel = add(address, loop.random().nextLong());
    tunnel.begin();
    return tunnel;
  }

  /** It may be lost. */
  public void note(int address, ByteString note) {
    send(address, TunnelPacket.newBuilder().setNote(note));
  }

  @Override
  public void receive(int address, byte[] message) {
    TunnelPacket packet = Stored.parse(TunnelPacket.parser(), message);
    if (packet.hasNote()) {
      owner.noted(address, packet.getNote());
      return;
    }
    Tunnel tunnel = open.get(packet.getTunnel());
    if (tunnel == null && packet.getOpens()) {
      tunnel = add(address, packet.getTunnel());
      owner.accepted(tunnel);
    }
    if (tunnel != null) {
      tunnel.receive(packet);
    } else if (!packet.getEnds()) {
      close(address, packet.getTunnel());
    }
  }

  @Override
  public void disconnected(int address) {
    open.values().stream().filter(it -> it.address() == address).toList().forEach(Tunnel::fail);
  }

  /**
   * A packet costs its two threads far more than its items do. See journal/twelve-small-nodes.md.
   */
  long leisurelyGapNanos() {
    double busy = (load.share() - EASY_SHARE) / (BUSY_SHARE - EASY_SHARE);
    return (long) (LONGEST_GAP_NANOS * Math.clamp(busy, 0, 1));
  }

  SharedWindow windowTo(int address) {
    return windows.computeIfAbsent(address, _ -> new SharedWindow());
  }

  void send(int address, TunnelPacket.Builder packet) {
    mesh.send(address, packet.build().toByteArray());
  }

  void close(int address, long id) {
    open.remove(id);
    send(address, TunnelPacket.newBuilder().setTunnel(id).setEnds(true));
  }

  private Tunnel add(int address, long id) {
    Tunnel tunnel = new Tunnel(this, loop, limits, address, id);
    open.put(id, tunnel);
    return tunnel;
  }
}
