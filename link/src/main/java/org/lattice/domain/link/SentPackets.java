package org.lattice.domain.link;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.protocol.proto.FederationProto.Header;
import org.lattice.protocol.proto.FederationProto.Traffic;

/** One connection's packets that the peer has not acknowledged, and the credit that is left. */
final class SentPackets {
  /** Credit is for the peer's sake. These bounds hold whatever it grants. */
  private static final int MOST_BYTES = 12 << 20;

  private static final int MOST_PACKETS = ReceivedPackets.MOST_AHEAD / 2;

  private final ArrayDeque<Sent> unacknowledged = new ArrayDeque<>(0);
  private long lastNumber;
  private long pacedArrived;
  private long bytes;
  private long liveBytes;
  private final long[] spent = new long[Credit.KINDS];
  private final long[] credits = new long[Credit.KINDS];
  private @Nullable Sent lastSentOfArrived;
  private @Nullable Sent lastUnspreadOfArrived;
  private long unspreadArrived;

  /** A numbered packet. */
  static final class Sent {
    final long number;
    final ByteString packet;
    final Traffic traffic;
    int copies = 1;
    long sentNanos;

    /** Whether it last went by several relays. */
    boolean spread;

    /** Whether its arrival may be that of an earlier sending, by another relay. */
    boolean ambiguous;

    /** When its acknowledgement is overdue. */
    long dueNanos;

    private Sent(long number, ByteString packet, Traffic traffic) {
      this.number = number;
      this.packet = packet;
      this.traffic = traffic;
    }
  }

  boolean isEmpty() {
    return unacknowledged.isEmpty();
  }

  /** Any credit at all lets one more packet go, so that the largest segment always can. */
  boolean hasRoom(Traffic traffic, int pendingBytes) {
    int share = traffic == Traffic.LIVE ? 1 : 2;
    return spent[traffic.getNumber()] + pendingBytes < credits[traffic.getNumber()]
        && bytes < MOST_BYTES / share
        && unacknowledged.size() < MOST_PACKETS / share;
  }

  long creditBytes(Traffic traffic) {
    return Math.max(0, credits[traffic.getNumber()] - spent[traffic.getNumber()]);
  }

  /** Replies do not wait for credit, so a peer that acknowledges none could pile them up. */
  boolean isOverfull() {
    return bytes > 2L * MOST_BYTES || unacknowledged.size() > 2 * MOST_PACKETS;
  }

  Sent add(ByteString packet, Traffic traffic) {
    Sent sent = new Sent(++lastNumber, packet, traffic);
    unacknowledged.add(sent);
    bytes += packet.size();
    liveBytes += traffic == Traffic.LIVE ? packet.size() : 0;
    spent[traffic.getNumber()] += packet.size();
    return sent;
  }

  /** Takes a header's acknowledgements and grants. Returns whether any packet was among them. */
  boolean acknowledge(Header header) {
    for (int kind = 0; kind < Math.min(Credit.KINDS, header.getCreditsCount()); kind++) {
      credits[kind] = Math.max(credits[kind], header.getCredits(kind));
    }
    int before = unacknowledged.size();
    long received = header.getReceived();
    while (!unacknowledged.isEmpty() && unacknowledged.getFirst().number <= received) {
      arrived(unacknowledged.remove());
    }
    BitSet beyond = beyond(header);
    if (!beyond.isEmpty()) {
      unacknowledged.removeIf(
          sent -> {
            long bit = sent.number - received - 1;
            boolean arrived = bit >= 0 && bit < beyond.length() && beyond.get((int) bit);
            if (arrived) {
              arrived(sent);
            }
            return arrived;
          });
    }
    return unacknowledged.size() < before;
  }

  /** The packets, last sent before a time, that one sent after them has overtaken. */
  List<Sent> overtaken(Header header, long beforeNanos) {
    if (header.getReceivedBeyond().isEmpty()) {
      return List.of();
    }
    long highest = header.getReceived() + beyond(header).length();
    return unacknowledged.stream()
        .takeWhile(sent -> sent.number < highest)
        .filter(sent -> sent.sentNanos - beforeNanos <= 0 && !isAfter(sent, lastSentOfArrived))
        .toList();
  }

  /** Whether an overtaken packet may only be queueing at one relay, and was passed by another. */
  boolean mayBeQueueing(Sent sent) {
    return !sent.spread && isAfter(sent, lastUnspreadOfArrived);
  }

  /** Oldest first. */
  Collection<Sent> all() {
    return unacknowledged;
  }

  long liveBytes() {
    return liveBytes;
  }

  /** Of those, what is not known to be lost, since nothing that was sent later has arrived. */
  long liveBytesUnderWay() {
    return unacknowledged.stream()
        .filter(sent -> sent.traffic == Traffic.LIVE && isAfter(sent, lastSentOfArrived))
        .mapToLong(sent -> sent.packet.size())
        .sum();
  }

  long pacedArrived() {
    return pacedArrived;
  }

  long unspreadArrived() {
    return unspreadArrived;
  }

  private void arrived(Sent sent) {
    pacedArrived += sent.traffic == Traffic.LIVE ? 0 : (long) sent.copies * sent.packet.size();
    bytes -= sent.packet.size();
    liveBytes -= sent.traffic == Traffic.LIVE ? sent.packet.size() : 0;
    if (isAfter(sent, lastSentOfArrived)) {
      lastSentOfArrived = sent;
    }
    if (!sent.spread) {
      unspreadArrived++;
      if (!sent.ambiguous && isAfter(sent, lastUnspreadOfArrived)) {
        lastUnspreadOfArrived = sent;
      }
    }
  }

  private static boolean isAfter(Sent sent, @Nullable Sent other) {
    return other == null || sent.sentNanos - other.sentNanos > 0;
  }

  private static BitSet beyond(Header header) {
    ByteString bits = header.getReceivedBeyond();
    return bits.isEmpty() || bits.size() > ReceivedPackets.MOST_AHEAD / Byte.SIZE
        ? new BitSet(0)
        : BitSet.valueOf(bits.asReadOnlyByteBuffer());
  }
}
