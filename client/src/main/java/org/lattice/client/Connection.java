package org.lattice.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.net.URI;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.lattice.platform.Loop;
import org.lattice.protocol.proto.ClientProto.ClientFrame;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ClientProto.Goodbye;
import org.lattice.protocol.proto.ClientProto.ServerFrame;
import org.lattice.protocol.proto.ClientProto.ServerMessage;
import org.lattice.protocol.proto.ClientProto.Welcome;

/**
 * Keeps a client connected to some node of its domain, with a single timer. It is in one of these
 * states:
 *
 * <ul>
 *   <li>offline, with no timer, until {@link #start};
 *   <li>waiting for the next attempt;
 *   <li>dialling: an attempt has until the timer to be welcomed, and may send once it is open;
 *   <li>welcomed: the timer looks for silence, and is not touched when frames arrive.
 * </ul>
 */
final class Connection {
  /** A frame closes once it passes this, so it holds at most this and one more delta. */
  private static final int FRAME_BYTES = 128 << 10;

  /** A node keeps 1 MiB while it checks the token, and then gives up on the client. */
  private static final int EARLY_BYTES = 256 << 10;

  /** A node that welcomes clients and drops them at once must not make them spin. */
  private static final long STABLE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Client client;
  private final Loop loop;
  private final ClientTransport transport;
  private final Redial redial;
  private final ClientListener listener;
  private @Nullable Attempt attempt;
  private Loop.@Nullable Timer timer;

  Connection(Client client, ClientTransport transport, Redial redial, ClientListener listener) {
    this.client = client;
    this.loop = client.loop();
    this.transport = transport;
    this.redial = redial;
    this.listener = listener;
  }

  void start() {
    if (attempt == null) {
      redial.reset();
      dial();
    }
  }

  void stop() {
    cancelTimer();
    Attempt ended = attempt;
    attempt = null;
    if (ended != null) {
      ended.socket.close();
    }
  }

  /** Whether messages can be sent, which they can before the welcome. */
  boolean isOpen() {
    return attempt != null && attempt.open;
  }

  boolean isWelcomed() {
    return attempt != null && attempt.welcomed;
  }

  /** Whether a delta can be sent now. A large backlog waits for the welcome. */
  boolean takesDeltas() {
    return attempt != null && attempt.open && (attempt.welcomed || attempt.sentBytes < EARLY_BYTES);
  }

  /** Adds a message to the next frame. Without a socket it is dropped: a new one starts afresh. */
  void send(ClientMessage message) {
    Attempt current = attempt;
    if (current == null || !current.open) {
      return;
    }
    if (current.frame == null) {
      current.frame = ClientFrame.newBuilder();
    }
    current.frame.addMessages(message);
    current.frameBytes += message.getSerializedSize();
    current.sentBytes += message.getSerializedSize();
    if (current.frameBytes >= FRAME_BYTES) {
      flush();
    }
  }

  void flush() {
    Attempt current = attempt;
    if (current != null && current.frame != null) {
      ClientFrame frame = current.frame.build();
      current.frame = null;
      current.frameBytes = 0;
      frame.getMessagesList().forEach(listener::sent);
      current.socket.send(frame.toByteString());
    }
  }

  /** Drops the current connection and tries the next node. */
  private void fail(String reason) {
    if (attempt != null && attempt.welcomed && loop.nanos() - attempt.welcomedAt > STABLE_NANOS) {
      redial.reset();
    }
    stop();
    setTimer(redial.failed(loop.random()), this::dial);
    listener.disconnected(reason);
  }

  private void dial() {
    attempt = new Attempt(redial.node());
    setTimer(
        redial.handshakeNanos(),
        () -> {
          redial.timedOut();
          fail("the node did not answer");
        });
  }

  private void setTimer(long delayNanos, Runnable task) {
    cancelTimer();
    timer = loop.schedule(delayNanos, task);
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  /** One socket. Once it has been replaced, whatever it still reports is ignored. */
  private final class Attempt implements ClientTransport.Receiver {
    final URI node;
    final ClientTransport.Socket socket;
    boolean open;
    boolean welcomed;
    long welcomedAt;
    long heardAt;
    long silenceNanos;
    ClientFrame.@Nullable Builder frame;
    int frameBytes;
    long sentBytes;

    Attempt(URI node) {
      this.node = node;
      this.socket = transport.connect(node, this);
    }

    @Override
    public void opened() {
      if (attempt == this) {
        open = true;
        client.greet();
      }
    }

    @Override
    public void progressed() {
      heardAt = loop.nanos();
    }

    @Override
    public void received(ByteString bytes) {
      if (attempt != this) {
        return;
      }
      progressed();
      ServerFrame received;
      try {
        received = ServerFrame.parseFrom(bytes);
      } catch (InvalidProtocolBufferException e) {
        fail("the node sent a malformed frame");
        return;
      }
      for (int i = 0; i < received.getMessagesCount() && attempt == this; i++) {
        receive(received.getMessages(i));
      }
    }

    private void receive(ServerMessage message) {
      String violation = null;
      try {
        client.receive(message);
      } catch (ProtocolViolation e) {
        violation = "the node broke the protocol: " + e.getMessage();
      }
      listener.received(message);
      if (attempt != this) {
        return;
      }
      if (violation != null) {
        fail(violation);
      } else if (message.hasWelcome()) {
        welcome(message.getWelcome());
      } else if (message.hasGoodbye()) {
        goodbye(message.getGoodbye());
      }
    }

    private void welcome(Welcome welcome) {
      welcomed = true;
      welcomedAt = loop.nanos();
      silenceNanos = TimeUnit.MILLISECONDS.toNanos(Integer.toUnsignedLong(welcome.getSilenceMs()));
      redial.learn(welcome.getNodesList());
      cancelTimer();
      if (silenceNanos > 0) {
        setTimer(silenceNanos, this::checkSilence);
      }
      client.sendAllDeltas();
      listener.connected(node);
    }

    private void checkSilence() {
      long left = heardAt + silenceNanos - loop.nanos();
      if (left > 0) {
        setTimer(left, this::checkSilence);
      } else {
        fail("the node fell silent");
      }
    }

    private void goodbye(Goodbye goodbye) {
      switch (goodbye.getCause()) {
        case UNAUTHORIZED, BAD_REQUEST -> {
          stop();
          listener.rejected(goodbye);
        }
        case UNAVAILABLE, TOO_SLOW, UNRECOGNIZED ->
            fail("the node said goodbye (" + goodbye.getCause() + "): " + goodbye.getReason());
      }
    }

    @Override
    public void closed(String reason) {
      if (attempt == this) {
        fail(reason);
      }
    }
  }
}
