package org.lattice.domain.link;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.lattice.protocol.proto.FederationProto.Packet;
import org.lattice.protocol.proto.FederationProto.Traffic;
import org.lattice.trust.Signer;

/**
 * What a host needs of the way to one peer: the {@link Link} itself, or its stand-in at a shard
 * that reaches the peer through another. Packets are numbered in the order that they are sent here.
 */
public interface PeerChannel {
  String peer();

  boolean isConnected();

  /** Unanswered for long enough to tell users, unlike a link that has only just been opened. */
  boolean isLost();

  /** How old the connection is, or 0 without one. */
  long connectedNanos();

  /** When an answer that takes the peer a log round or two is overdue. */
  long timeoutNanos();

  /** The key with which the peer sealed its last frame, if this end judges that. */
  @Nullable Signer keyInUse();

  /** Of the newest of the peer's keys that is known and valid, or empty. For judging a loan. */
  ByteString peerKeyInfo();

  /** When the peer was last heard before this connection began. */
  long heardBeforeNanos();

  long roundTripNanos();

  /** For how long the peer asks that changes be gathered. 0 while it is within its capacity. */
  int gatherMillis();

  /** The highest rule level that the peer can follow. It is the same for a whole connection. */
  int level();

  /** Tells the operator what the peer did wrong. */
  void blame(String error);

  /**
   * Whether to do something for the peer that is costly, and rare between honest domains. Each
   * favour stands for about a millisecond.
   */
  boolean grants(int count);

  /**
   * Whether a live packet may go, after some bytes that are about to be sent. If not, the handler
   * hears when.
   */
  boolean hasLiveRoom(int pendingBytes);

  /** The live packet that leaves at the end of this turn. */
  Packet.Builder out();

  /** Sends the live packet now. */
  void flush();

  /** For after an item of this size, if so many could come in one turn that they fit no frame. */
  default void flushAfterLarge(int bytes) {
    if (bytes > 2 << 10) {
      flush();
    }
  }

  /** Has a source make packets at the link's pace, until it has no more or the connection ends. */
  void addSource(PacedSender.Source source, Traffic traffic);

  /** For a source. Only the {@code last} packet that someone waits for is worth its copies. */
  void sendPaced(Packet.Builder packet, Traffic traffic, boolean last);

  /** The number of the packet that is being handled. */
  long packetNumber();

  /**
   * Runs a task once the packet that is being handled, and all that the peer sent before it, have
   * been. It never runs if the connection ends first.
   */
  void afterEarlierPackets(Runnable task);

  /**
   * As {@link #afterEarlierPackets}, but earlier bulk need only have arrived, since a full node may
   * leave it for long. If the packet that is being handled is bulk too, the task waits for all.
   */
  default void afterEarlierUrgentPackets(Runnable task) {
    afterEarlierPackets(task);
  }

  /** The task, made to do nothing once the present connection has ended. */
  Runnable whileConnected(Runnable task);

  /** Something is waiting for a connection. */
  void wantConnection();

  /** Ends the connection and asks for another. */
  void restart();
}
