package org.lattice.domain.link;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Parser;
import java.io.IOException;
import org.lattice.protocol.Packets;
import org.lattice.protocol.proto.FederationProto.Header;
import org.lattice.protocol.proto.FederationProto.Packet;
import org.lattice.protocol.proto.FederationProto.Traffic;

/**
 * Takes one link's new packets to the handler. Each is queued, parsed and checked, and then handled
 * unless its connection has ended meanwhile.
 */
final class IncomingPackets {
  /** Unknown fields would take a hundred times their size in memory. */
  private static final Parser<Packet> PACKETS = DiscardUnknownFieldsParser.wrap(Packet.parser());

  private final Link link;
  private final PacketQueue queue;
  private final PacketQueue.Sender usual;

  /** Live packets that wait in a slower line take turns with its others, and so pass a backlog. */
  private final PacketQueue.Sender slowed;

  private final Links.Handler handler;
  private long handling;
  private Times handlingTimes = new Times(0, 0);

  record Times(long arrivedNanos, long dueNanos) {}

  IncomingPackets(Link link, PacketQueue queue, Links.Handler handler) {
    this.link = link;
    this.queue = queue;
    this.usual = queue.newSender();
    this.slowed = queue.newSender();
    this.handler = handler;
  }

  /** The number of the packet that is being handled. */
  long handling() {
    return handling;
  }

  Times handlingTimes() {
    return handlingTimes;
  }

  /** The packet waits in the given line, which may be a slower one than its header names. */
  void add(PeerConnection from, Header header, ByteString packet, Traffic line, Times times) {
    add(header, line, packet.size(), spare -> read(from, header, packet, line, times, spare));
    if (line == Traffic.BULK) {
      from.queuedAsBulk(header.getNumber());
    }
  }

  private void add(Header header, Traffic line, int bytes, PacketQueue.Unread packet) {
    if (!queue.add(header.getTraffic() == line ? usual : slowed, line, bytes, packet)) {
      link.blame("sends more than it was granted");
      link.restart();
    }
  }

  /** On any thread. */
  private Runnable read(
      PeerConnection from,
      Header header,
      ByteString bytes,
      Traffic line,
      Times times,
      boolean onSpareCore) {
    Runnable rest;
    try {
      CodedInputStream in = bytes.newCodedInput();
      in.enableAliasing(true);
      Packet packet = PACKETS.parseFrom(in);
      if (Packets.isOversized(packet)) {
        rest = () -> link.blame("sent an oversized packet");
      } else if (header.getNumber() == 0 && !Packets.holdsOnlyCursors(packet)) {
        rest = () -> link.blame("sent a packet without its number");
      } else {
        boolean bulk = header.getTraffic() == Traffic.BULK;
        Runnable work = handler.read(link, packet, bulk, onSpareCore);
        Runnable handle =
            () -> {
              handlingTimes = times;
              handle(from, header, bytes.size(), work);
            };
        return () -> {
          // Packets may overtake each other in any case.
          if (handler.isReadyFor(
              packet, bulk, () -> add(header, line, bytes.size(), _ -> handle))) {
            handle.run();
          }
        };
      }
    } catch (IOException e) {
      rest = () -> link.blame("sent a packet that cannot be read");
    } catch (RuntimeException e) {
      rest =
          () -> {
            throw e;
          };
    }
    Runnable handle = rest;
    return () -> handle(from, header, bytes.size(), handle);
  }

  private void handle(PeerConnection from, Header header, int bytes, Runnable handle) {
    if (!from.isClosed()) {
      handling = header.getNumber();
      if (link.attempt(handle) && header.getNumber() != 0) {
        from.handled(header.getNumber(), bytes, header.getTraffic());
        link.restartIfOverfull();
      }
    }
  }
}
