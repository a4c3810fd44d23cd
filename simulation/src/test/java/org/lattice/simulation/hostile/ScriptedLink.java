package org.lattice.simulation.hostile;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.lattice.protocol.proto.FederationProto.Envelope;
import org.lattice.protocol.proto.FederationProto.Header;
import org.lattice.protocol.proto.FederationProto.Traffic;

/**
 * A scripted domain's end of a link, written from the protocol's page. It heeds no credit and sends
 * nothing again, so it suits a relay that loses nothing.
 */
final class ScriptedLink {
  private final Consumer<Envelope.Builder> wire;
  private final LongSupplier wallMillis;
  private final List<ByteString> awaitingConnection = new ArrayList<>();
  private final Set<Integer> pastPeers = new HashSet<>();
  private BitSet received = new BitSet();
  private int offer = 1;
  private int own;
  private int peer;
  private long lastNumber;
  private long credit = Long.MAX_VALUE;
  private int connections;

  ScriptedLink(Consumer<Envelope.Builder> wire, LongSupplier wallMillis) {
    this.wire = wire;
    this.wallMillis = wallMillis;
  }

  int connections() {
    return connections;
  }

  /** The total that it grants from now on, of each kind. */
  void grant(long bytes) {
    credit = bytes;
    if (own != 0) {
      sendHeader(header());
    }
  }

  void offer() {
    wire.accept(envelope(Header.newBuilder().setFrom(offer)));
  }

  /** Returns whether the frame holds a packet that is new. */
  boolean receive(Header header) {
    if ((header.getTo() == offer || header.getTo() == 0) && !pastPeers.contains(header.getFrom())) {
      connect(header.getFrom());
    } else if (header.getTo() != own || header.getFrom() != peer) {
      if (!pastPeers.contains(header.getFrom())) {
        wire.accept(envelope(Header.newBuilder().setFrom(offer).setTo(header.getFrom())));
      }
      return false;
    }
    int number = Math.toIntExact(header.getNumber());
    boolean fresh = number == 0 || !received.get(number);
    if (number > 0) {
      received.set(number);
      sendHeader(header());
    }
    return fresh;
  }

  void send(ByteString packet) {
    if (own == 0) {
      awaitingConnection.add(packet);
    } else {
      wire.accept(envelope(header().setNumber(++lastNumber)).setPacket(packet));
    }
  }

  void sendEmptyBulk() {
    sendHeader(header().setNumber(++lastNumber).setTraffic(Traffic.BULK));
  }

  /** Skips a number, as if that packet were lost for ever. */
  void lose() {
    lastNumber++;
  }

  Header.Builder header() {
    return Header.newBuilder()
        .setFrom(own)
        .setTo(peer)
        .setReceived(received.nextClearBit(1) - 1)
        .addAllCredits(List.of(credit, credit, credit))
        .setWantedCopies(2)
        .setClockMs(wallMillis.getAsLong());
  }

  void sendHeader(Header.Builder header) {
    wire.accept(envelope(header));
  }

  private void connect(int from) {
    pastPeers.add(from);
    own = offer++;
    peer = from;
    lastNumber = 0;
    received = new BitSet();
    connections++;
    sendHeader(header());
    awaitingConnection.forEach(this::send);
    awaitingConnection.clear();
  }

  private static Envelope.Builder envelope(Header.Builder header) {
    return Envelope.newBuilder().setProtocol(2).setHeader(header);
  }
}
