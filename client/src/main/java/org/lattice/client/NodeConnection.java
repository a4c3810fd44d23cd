package org.lattice.client;

import static org.lattice.client.Watchdog.LAST_CHANCE_NANOS;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.URI;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.lattice.document.MalformedException;
import org.lattice.platform.Loop;
import org.lattice.protocol.proto.ClientProto.ClientFrame;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ClientProto.Goodbye;
import org.lattice.protocol.proto.ClientProto.ServerMessage;
import org.lattice.protocol.proto.ClientProto.Standby;
import org.lattice.protocol.proto.ClientProto.Welcome;

/**
 * Keeps a client connected to some node of its domain, with a single timer. It is in one of these
 * states:
 *
 * <ul>
 *   <li>offline, with no timer, until {@link #start};
 *   <li>waiting for the next attempt;
 *   <li>dialling: an attempt has until the timer to be welcomed, and may send once it is open;
 *   <li>welcomed: the timer serves the {@link Watchdog}, and is touched only to bring it forward;
 *   <li>doubting: the node is overdue, so a spare socket is being opened to the next. Whichever of
 *       the two is heard from first is kept;
 *   <li>moving: the node has asked for that, and is used until a spare socket to the other opens.
 * </ul>
 *
 * <p>A crowded node also invites its clients to keep a <i>standby</i>: an idle socket to a sibling,
 * which takes the place of a new one when the client fails over or moves there.
 */
final class NodeConnection {
  /** A frame closes once it passes this, so it holds at most this and one more delta. */
  private static final int FRAME_BYTES = 128 << 10;

  /** On a slow link, more than this takes longer than a node's promises allow for. */
  private static final int SMALL_BYTES = 4 << 10;

  private static final long SLOWEST_NANOS_PER_BYTE = TimeUnit.MILLISECONDS.toNanos(1);
  private static final int MAX_WELCOME_DOUBLINGS = 14;

  /** A node keeps 1 MiB while it checks the token, and then gives up on the client. */
  private static final int EARLY_BYTES = 256 << 10;

  /** A node that welcomes clients and drops them at once must not make them spin. */
  private static final long STABLE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A node writes at least this often to a client that it has not yet welcomed. */
  private static final long ANSWERING_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final int CATCH_UP_PER_CROWD = 4;

  private static final String ASKED_TO_MOVE = "the node asked it to move";
  private static final String BROKE_PROTOCOL = "the node broke the protocol: ";

  private final Client client;
  private final Loop loop;
  private final ClientTransport transport;
  private final Redial redial;
  private final ClientListener listener;
  private final Watchdog watchdog = new Watchdog(this::hasStandby);
  private @Nullable Attempt attempt;
  private @Nullable Attempt spare;
  private @Nullable Attempt standby;
  private boolean doubting;
  private Loop.@Nullable Timer timer;
  private long timerAt;

  /** Of the node that last welcomed it. */
  private int nodeNumber;

  /** The crowd of the node that it last left. */
  private long crowdNanos;

  /** When the user last typed, or was shown a change. */
  private long activeAt;

  /** Waiting only to let busier clients reconnect first. */
  private boolean givingWay;

  /** How many open sockets were given up while bytes came. A large frame may hold the welcome. */
  private int slowWelcomes;

  NodeConnection(Client client, ClientTransport transport, Redial redial, ClientListener listener) {
    this.client = client;
    this.loop = client.loop();
    this.transport = transport;
    this.redial = redial;
    this.listener = listener;
  }

  void start() {
    if (attempt == null) {
      activeAt = loop.nanos();
      redial.start();
      dial();
    }
  }

  void stop() {
    dropStandby();
    leave();
  }

  private void leave() {
    cancelTimer();
    dropSpare();
    givingWay = false;
    crowdNanos = isWelcomed() ? watchdog.crowdNanos() : crowdNanos;
    Attempt ended = attempt;
    attempt = null;
    if (ended != null) {
      client.disconnected();
      ended.socket.close();
    }
  }

  /** The user is waiting for something. */
  void hurry() {
    activeAt = loop.nanos();
    if (givingWay) {
      givingWay = false;
      // Not at once: a standby would be told everything in the middle of the caller's change.
      setTimer(0, this::dial);
    }
  }

  /** Whether messages can be sent, which they can before the welcome. */
  boolean isOpen() {
    return attempt != null && attempt.open;
  }

  boolean isWelcomed() {
    return attempt != null && attempt.welcomed;
  }

  long catchUpNanos() {
    return loop.random().nextLong(CATCH_UP_PER_CROWD * crowdNanos + 1);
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
    boolean holdsHello = current.sentBytes == current.frameBytes;
    if (holdsHello && current.frameBytes + message.getSerializedSize() > SMALL_BYTES) {
      flush(); // The welcome has to come in time, so Hello does not wait for a large frame.
    }
    if (current.frame == null) {
      current.frame = ClientFrame.newBuilder();
    }
    current.frame.addMessages(message);
    current.frameBytes += message.getSerializedSize();
    current.sentBytes += message.getSerializedSize();
    current.submits |= message.hasSubmit();
    if (current.frameBytes >= FRAME_BYTES) {
      flush();
    }
  }

  void flush() {
    Attempt current = attempt;
    if (current != null && current.frame != null) {
      ClientFrame frame = current.frame.build();
      expectAnswer(current);
      current.frame = null;
      current.frameBytes = 0;
      current.submits = false;
      for (ClientMessage message : frame.getMessagesList()) {
        if (!Subscriptions.isFence(message.getOpen().getConversation())) {
          listener.sent(message);
        }
      }
      current.socket.send(frame.toByteString());
    }
  }

  /** While a slow link may still be carrying large frames, only heartbeats can be overdue. */
  private void expectAnswer(Attempt current) {
    long now = loop.nanos();
    long uploadNanos = Math.max(0, current.uploadingUntil - now);
    if (current.frameBytes > SMALL_BYTES) {
      current.uploadingUntil = now + uploadNanos + current.frameBytes * SLOWEST_NANOS_PER_BYTE;
    } else if (uploadNanos == 0 && current.submits && current.welcomed) {
      watchdog.submitted(now);
      armWatchdog();
    }
  }

  /** Drops the current connection and tries the next node. */
  private void fail(String reason) {
    long now = loop.nanos();
    boolean stable = attempt != null && attempt.welcomed && now - attempt.welcomedAt > STABLE_NANOS;
    // Silence ends at another moment for each client, but a node drops all of them at once.
    boolean inCrowd = stable && watchdog.untilSilent(now) > 0;
    if (inCrowd) {
      redial.lost(now - activeAt);
    } else if (stable) {
      redial.reset();
    } else if (isWelcomed()) {
      redial.dropped();
    }
    Attempt next = spare;
    spare = null;
    leave();
    long waitNanos = redial.failed(loop.random());
    if (next != null) {
      dropStandby();
      await(next);
    } else {
      givingWay = inCrowd;
      if (givingWay) {
        waitNanos = redial.turnNanos(now - activeAt, watchdog.crowdNanos(), loop.random());
      }
      setTimer(waitNanos, this::dial);
    }
    listener.disconnected(reason);
    if (next != null && next == attempt && next.open) {
      client.greet();
    }
  }

  private void dial() {
    givingWay = false;
    Attempt next = standby == null ? new Attempt(redial.node()) : standby;
    standby = null;
    await(next);
    if (next.open) {
      client.greet();
    }
  }

  private void await(Attempt next) {
    redial.use(next.node);
    attempt = next;
    setTimer(redial.handshakeNanos(), () -> checkAttempt(next, loop.nanos()));
  }

  /** A node that has begun to answer is only busy, and to leave it is to join another queue. */
  private void checkAttempt(Attempt current, long lateSince) {
    long now = loop.nanos();
    long left = current.answeredAt + ANSWERING_NANOS - now;
    boolean answering = current.answered && left > 0;
    if (answering && now - lateSince < Redial.LEAST_QUEUE_NANOS << slowWelcomes) {
      setTimer(left, () -> checkAttempt(current, lateSince));
    } else {
      if (answering && current.open) {
        slowWelcomes = Math.min(slowWelcomes + 1, MAX_WELCOME_DOUBLINGS);
      }
      redial.timedOut();
      fail("the node did not answer");
    }
  }

  private void armWatchdog() {
    long now = loop.nanos();
    long left = watchdog.untilSilent(now);
    if (!doubting) {
      left = Math.min(left, watchdog.untilOverdue(now));
    }
    long delay = left > LAST_CHANCE_NANOS ? left - LAST_CHANCE_NANOS : Math.max(0, left);
    if (left != Long.MAX_VALUE && (timer == null || now + delay - timerAt < 0)) {
      setTimer(delay, this::checkNode);
    }
  }

  private void checkNode() {
    timer = null;
    long now = loop.nanos();
    if (!doubting
        && Math.min(watchdog.untilOverdue(now), watchdog.untilSilent(now)) <= LAST_CHANCE_NANOS) {
      watchdog.woke(now, now - timerAt);
    }
    if (watchdog.untilSilent(now) <= 0) {
      fail("the node fell silent");
      return;
    }
    if (!doubting && watchdog.untilOverdue(now) <= 0) {
      dropSpare();
      doubting = true;
      watchdog.doubted(now);
      dialSpareAfter(redial.node());
    }
    armWatchdog();
  }

  private void dialSpareAfter(URI node) {
    URI next = redial.after(node);
    spare = next == null ? null : new Attempt(next);
  }

  private void moveTo(String url) {
    URI node = redial.other(url);
    if (standby != null && standby.open && standby.node.equals(node)) {
      moveToStandby();
    } else if (node != null && spare == null) {
      spare = new Attempt(node);
    }
  }

  private void moveToStandby() {
    if (attempt == null) {
      dial();
    } else {
      dropSpare();
      spare = standby;
      standby = null;
      fail(ASKED_TO_MOVE);
    }
  }

  private boolean hasStandby() {
    return standby != null && standby.open;
  }

  private void standByAt(String url) {
    URI node = redial.other(url);
    if (node != null && standby == null) {
      standby = new Attempt(node);
    }
  }

  private void dropStandby() {
    Attempt ended = standby;
    standby = null;
    if (ended != null) {
      ended.socket.close();
    }
  }

  private void dropSpare() {
    doubting = false;
    Attempt ended = spare;
    spare = null;
    if (ended != null) {
      ended.socket.close();
    }
  }

  private void setTimer(long delayNanos, Runnable task) {
    cancelTimer();
    timerAt = loop.nanos() + delayNanos;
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
    boolean answered;
    long answeredAt;
    boolean open;
    boolean welcomed;
    long welcomedAt;
    ClientFrame.@Nullable Builder frame;
    int frameBytes;
    boolean submits;
    long sentBytes;
    long uploadingUntil = loop.nanos();

    Attempt(URI node) {
      this.node = node;
      this.socket = transport.connect(node, this);
    }

    @Override
    public void opened() {
      open = true;
      if (attempt == this) {
        client.greet();
      } else if (spare == this) {
        fail(doubting ? "the node was overdue" : ASKED_TO_MOVE);
      } else if (standby == this) {
        Standby.Builder idle = Standby.newBuilder().setToken(client.token()).setNode(nodeNumber);
        ClientMessage message = ClientMessage.newBuilder().setStandby(idle).build();
        socket.send(ClientFrame.newBuilder().addMessages(message).build().toByteString());
      }
    }

    @Override
    public void progressed() {
      answered = true;
      answeredAt = loop.nanos();
      if (attempt == this) {
        watchdog.heard(loop.nanos());
        if (doubting) {
          dropSpare();
        }
      }
    }

    @Override
    public void received(ByteString bytes) {
      if (standby == this && Frame.asksToMove(bytes)) {
        moveToStandby();
        return;
      }
      if (attempt != this) {
        return;
      }
      progressed();
      Frame received;
      try {
        received = Frame.parse(bytes);
      } catch (IOException e) {
        fail("the node sent a malformed frame");
        return;
      } catch (MalformedException e) {
        fail(BROKE_PROTOCOL + e.getMessage());
        return;
      }
      watchdog.promised(received.nextMillis());
      for (int i = 0; i < received.parts().size() && attempt == this; i++) {
        switch (received.parts().get(i)) {
          case Frame.Versions versions -> receive(versions.update());
          case Frame.Other other -> receive(other.message());
        }
      }
      if (attempt == this && welcomed) {
        armWatchdog();
        if (!received.nodes().isEmpty()) {
          redial.learn(received.nodes());
        }
        if (!received.standbyAt().isEmpty()) {
          standByAt(received.standbyAt());
        }
        if (!received.moveTo().isEmpty()) {
          moveTo(received.moveTo());
        }
      }
    }

    private void receive(Update update) {
      String violation = null;
      try {
        client.receive(update);
      } catch (ProtocolViolation e) {
        violation = e.getMessage();
      }
      listener.received(update);
      if (goesOn(violation)) {
        activeAt = loop.nanos();
      }
    }

    private boolean goesOn(@Nullable String violation) {
      if (attempt == this && violation != null) {
        fail(BROKE_PROTOCOL + violation);
      }
      return attempt == this;
    }

    private void receive(ServerMessage message) {
      String violation = null;
      try {
        client.receive(message);
      } catch (ProtocolViolation e) {
        violation = e.getMessage();
      }
      if (!Subscriptions.isFence(message.getClosed().getConversation())) {
        listener.received(message);
      }
      if (!goesOn(violation)) {
        return;
      }
      if (message.hasWelcome()) {
        welcome(message.getWelcome());
      } else if (message.hasGoodbye()) {
        goodbye(message.getGoodbye());
      } else if (message.hasHeld()) {
        watchdog.askedToGather(message.getHeld().getGatherMs());
      } else if (message.hasSaved()) {
        watchdog.askedToGather(message.getSaved().getGatherMs());
      }
    }

    private void welcome(Welcome welcome) {
      welcomed = true;
      slowWelcomes = 0;
      welcomedAt = loop.nanos();
      nodeNumber = welcome.getNode();
      client.setNameSuffix(welcome.getNameSuffix());
      watchdog.welcomed(welcome);
      redial.learn(welcome.getNodesList());
      cancelTimer();
      client.sendAllDeltas();
      listener.connected(node);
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
      } else if (spare == this && doubting) {
        dialSpareAfter(node);
      } else if (spare == this) {
        spare = null;
      } else if (standby == this) {
        standby = null;
      }
    }
  }
}
