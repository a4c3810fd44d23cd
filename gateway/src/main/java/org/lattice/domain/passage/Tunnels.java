package org.lattice.domain.passage;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.PassageProto.TunnelPacket;
import org.lattice.platform.Loop;
import org.lattice.platform.Siblings;

/** The {@link Tunnel}s of one part of the mesh, on one channel. */
public final class Tunnels implements Siblings.Receiver {
  private final Loop loop;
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
    send(address, TunnelPacket.newBuilder().setNote(note), true);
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

  SharedWindow windowTo(int address) {
    return windows.computeIfAbsent(address, _ -> new SharedWindow());
  }

  void send(int address, TunnelPacket.Builder packet, boolean pressing) {
    byte[] message = packet.build().toByteArray();
    if (pressing) {
      mesh.send(address, message);
    } else {
      mesh.sendAtLeisure(address, message);
    }
  }

  void close(int address, long id) {
    open.remove(id);
    send(address, TunnelPacket.newBuilder().setTunnel(id).setEnds(true), true);
  }

  private Tunnel add(int address, long id) {
    Tunnel tunnel = new Tunnel(this, loop, limits, address, id);
    open.put(id, tunnel);
    return tunnel;
  }
}
