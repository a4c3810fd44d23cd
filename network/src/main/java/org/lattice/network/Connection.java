package org.lattice.network;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.net.ProtocolException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.lattice.trust.pki.Subject;

/**
 * A connection that carries frames, each a four-byte length and that many bytes. Everything sent in
 * one turn of the loop goes to the socket in one write. Used only on the loop.
 */
public final class Connection {
  static final int LENGTH_BYTES = 4;
  private static final int FIRST_BUFFER_BYTES = 4 << 10;
  private static final int BUFFER_BYTES = 128 << 10;

  /** The gap between heartbeats. See journal/heartbeats-and-crowds.md. */
  private static final long MOST_WORK_NANOS_UNREAD = MILLISECONDS.toNanos(50);

  /** What happens on a connection. Anything thrown but a ProtocolException is fatal. */
  public interface Listener {
    /** The peer speaks our protocol. Throwing turns it away. */
    void opened(Connection connection, String greeting) throws ProtocolException;

    /** The frame is never empty, and is valid only during the call. Throwing disconnects. */
    void received(Connection connection, ByteBuf frame) throws ProtocolException;

    /** Follows every {@link #opened} that returned. */
    void closed(Connection connection);

    /** The connection ended before it had opened. */
    default void failed(String reason) {}
  }

  private final NettyLoop loop;
  private final Channel channel;
  private final long maxQueuedBytes;
  private final Runnable flush = this::flush;

  private @Nullable ByteBuf filling;
  private @Nullable Runnable whenDrained;
  private long queuedBytes;
  private boolean flushDue;

  /** Where the connection is to go on, once {@link Listener#opened} has returned. */
  record Move(NettyLoop loop, Supplier<Listener> listener) {}

  @Nullable Move move;
  @Nullable Subject peer;
  @Nullable String closeReason;
  boolean sentSinceHeartbeat;

  /** How much work the loop had done when it last read the socket. */
  long readBusyNanos;

  boolean reading;

  Connection(NettyLoop loop, Channel channel, long maxQueuedBytes) {
    this.loop = loop;
    this.channel = channel;
    this.maxQueuedBytes = maxQueuedBytes;
  }

  /**
   * Starts a frame, and returns the buffer to which the caller must at once append exactly that
   * many bytes. Returns null, dropping the frame, if the connection is closed or its queue is full.
   */
  public @Nullable ByteBuf startFrame(int bytes) {
    if (closeReason != null || queuedBytes >= maxQueuedBytes) {
      return null;
    }
    int needed = LENGTH_BYTES + bytes;
    if (filling == null || filling.writableBytes() < needed) {
      int capacity = flushDue ? BUFFER_BYTES : FIRST_BUFFER_BYTES;
      handOver();
      filling = channel.alloc().directBuffer(Math.max(capacity, needed));
    }
    queuedBytes += needed;
    sentSinceHeartbeat = true;
    if (!flushDue) {
      flushDue = true;
      loop.firstAtEndOfTurn(flush);
    }
    return filling.writeInt(bytes);
  }

  /** Returns false if the frame was dropped. */
  public boolean send(byte[] frame) {
    ByteBuf out = startFrame(frame.length);
    if (out != null) {
      out.writeBytes(frame);
    }
    return out != null;
  }

  /** Bytes that the socket has not yet taken. */
  public long queuedBytes() {
    return queuedBytes;
  }

  /** Runs a task in a later turn, once nothing is queued. Called while something is. */
  public void whenDrained(Runnable task) {
    whenDrained = task;
  }

  /**
   * For {@link Listener#opened}: goes on as a new connection, on that loop, whose listener hears
   * the same greeting. The peer must send nothing until it has heard from that one.
   */
  void moveTo(NettyLoop other, Supplier<Listener> listener) {
    move = new Move(other, listener);
  }

  /** However many other sockets are ready, this one does not go unread for long. */
  void readUrgently() {
    loop.betweenLogic(channel, this::readIfOverdue);
  }

  private void readIfOverdue() {
    if (!reading && loop.workNanos() - readBusyNanos >= MOST_WORK_NANOS_UNREAD) {
      readBusyNanos = loop.workNanos();
      Transport.readNow(channel);
    }
  }

  /** Refuses a peer whose certificate is for another role. In plain text, any peer passes. */
  public void requirePeer(Subject.Role role) throws ProtocolException {
    if (peer != null && peer.role() != role) {
      throw new ProtocolException("its certificate is not a " + role.label() + "'s");
    }
  }

  /** Refuses a peer whose certificate is not for a node of this domain. */
  public void requireNodeOf(String domain) throws ProtocolException {
    requirePeer(Subject.Role.NODE);
    if (peer != null && !peer.domain().equals(domain)) {
      throw new ProtocolException("its certificate is for " + peer.domain() + ", not " + domain);
    }
  }

  /** Drops what is queued. The listener hears of the close in a later task. */
  public void close(String reason) {
    if (closeReason != null) {
      return;
    }
    closeReason = reason;
    if (filling != null) {
      filling.release();
      filling = null;
    }
    var _ = channel.close();
  }

  @Override
  public String toString() {
    return String.valueOf(channel.remoteAddress());
  }

  void flush() {
    if (flushDue) {
      flushDue = false;
      handOver();
      channel.flush();
    }
  }

  private void handOver() {
    ByteBuf full = filling;
    if (full != null) {
      filling = null;
      int bytes = full.readableBytes();
      // A queue of many tiny writes must not pin a large buffer for each.
      if (queuedBytes > BUFFER_BYTES && bytes < full.capacity() / 2) {
        ByteBuf exact = channel.alloc().directBuffer(bytes).writeBytes(full);
        full.release();
        full = exact;
      }
      channel.write(full).addListener(_ -> written(bytes));
    }
  }

  private void written(int bytes) {
    queuedBytes -= bytes;
    if (queuedBytes == 0 && whenDrained != null) {
      loop.execute(whenDrained);
      whenDrained = null;
    }
  }
}
