package org.lattice.node.http;

import com.google.protobuf.ByteString;
import org.lattice.platform.Loop;

/** A WebSocket of binary messages, used on the loop that serves its socket. */
public final class WebSocket {
  /** The largest message that a client may send. */
  public static final int MAX_MESSAGE_BYTES = 4 << 20;

  /** A greeting and some opens, so that a crowd behind one address can come back at once. */
  private static final int UNCOUNTED_EARLY_BYTES = 8 << 10;

  /** The most that the client protocol lets a node keep before Welcome. */
  private static final int MOST_EARLY_BYTES = 1 << 20;

  /** What a kept message takes besides its bytes. */
  private static final int MESSAGE_BYTES = 64;

  /**
   * Called on the socket's loop, never from inside a call to the socket. An exception from {@link
   * #receive} closes that socket.
   */
  public interface Listener {
    void receive(ByteString message);

    void closed();
  }

  private final Loop loop;
  private final WebSocketConnection connection;
  private final ConnectionMemory memory;
  private final Traffic traffic;
  private long earlyBytes;
  private boolean signedIn;
  private boolean backlogged;

  WebSocket(Loop loop, WebSocketConnection connection, ConnectionMemory memory, Traffic traffic) {
    this.loop = loop;
    this.connection = connection;
    this.memory = memory;
    this.traffic = traffic;
  }

  public Loop loop() {
    return loop;
  }

  public void send(ByteString message) {
    connection.send(message);
  }

  /** From now on, what it holds counts against this account's share of memory. */
  public void chargeTo(String account) {
    signedIn = true;
    memory.chargeTo(account);
    connection.keepPlace();
  }

  /**
   * Counts the messages that the listener keeps for later, and reads no more while they are many.
   */
  public void setBacklog(long bytes) {
    memory.setKeptInput(bytes);
    boolean much = bytes > ConnectionMemory.PIECE_BYTES;
    if (much != backlogged) {
      backlogged = much;
      connection.setBacklogged(much);
    }
  }

  /** Until someone has signed in, the listener may keep what it is given. */
  void received(int bytes) {
    if (!signedIn) {
      earlyBytes += MESSAGE_BYTES + bytes;
      if (earlyBytes > UNCOUNTED_EARLY_BYTES) {
        memory.setKeptInput(Math.min(earlyBytes, MOST_EARLY_BYTES));
      }
    }
  }

  /** Takes room for a message until the next is sent, unless that is over a share. */
  public boolean reserve(long bytes) {
    return bytes <= ConnectionMemory.PIECE_BYTES || connection.reserve(bytes);
  }

  /** Whether an eighth of the server's connections are still free. */
  public boolean serverHasRoom() {
    return traffic.places.haveRoom();
  }

  /** Bytes waiting for the client to read. */
  public long queuedBytes() {
    return connection.queuedBytes();
  }

  /** Sends what is queued, if the client reads it soon, and then closes. */
  public void close() {
    connection.close();
  }
}
