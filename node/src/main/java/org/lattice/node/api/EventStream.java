package org.lattice.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.gateway.ClientInput;
import org.lattice.domain.gateway.ClientLink;
import org.lattice.domain.gateway.Gateway;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.program.EventId;
import org.lattice.domain.program.EventSubscription;
import org.lattice.domain.program.Greeting;
import org.lattice.domain.program.LocalConnection;
import org.lattice.domain.schedule.BackgroundWork;
import org.lattice.node.http.Response;
import org.lattice.node.http.ResponseStream;
import org.lattice.node.http.Worker;
import org.lattice.platform.Loop;
import org.lattice.protocol.proto.ClientProto.Goodbye;
import org.lattice.protocol.proto.ClientProto.ServerFrame;
import org.lattice.protocol.proto.ClientProto.ServerMessage;
import org.lattice.protocol.proto.ClientProto.Update;

/**
 * Turns a subscription's frames into server-sent events. Frames wait as they came, shared with the
 * conversation's other readers, and each is rendered only when this reader can take it.
 */
final class EventStream implements LocalConnection.Listener {
  /** A frame with more, as when a reader catches up, is rendered off the loop. */
  private static final int FEW_CHANGES = 100;

  /** A larger frame waits its turn among the node's streams. */
  private static final int SMALL_FRAME_BYTES = 4 << 10;

  private static final int FRAME_OVERHEAD_BYTES = 64;

  private final ResponseStream out;
  private final Desk desk;
  private final Function<ClientLink, ClientInput> door;
  private final EventSubscription subscription;

  // One frame is rendered at a time, so only one thread at a time touches these two.
  private final StringBuilder events = new StringBuilder();
  private boolean ended;

  private final ArrayDeque<ByteString> frames = new ArrayDeque<>();
  private long frameBytes;

  /** A frame is being rendered, or the reader has yet to take the last. */
  private boolean busy;

  private boolean shed;

  /** The loop that some streams run on, and what they share there. */
  record Desk(Loop loop, Worker renderer, BackgroundWork turns) {
    private static final int MOST_WAITING = 64;

    static Desk on(Loop loop) {
      return new Desk(loop, new Worker(loop, "events", MOST_WAITING), BackgroundWork.awaited(loop));
    }
  }

  /** Only a gateway hears from every shard, so the streams of inboxes run at one. */
  record Inboxes(Gateway gateway, Desk desk) {
    Inboxes(List<Gateway> gateways) {
      this(gateways.getFirst(), Desk.on(gateways.getFirst().loop()));
    }

    Response stream(String token) {
      return respond(desk, gateway::connect, EventSubscription.toInbox(token));
    }

    /** For a token that has not been checked. Completes on {@code home}. */
    CompletableFuture<Response> admit(String token, Loop home) {
      return completedFuture(token)
          .thenComposeAsync(_ -> Greeting.check(gateway, token), gateway.loop()::execute)
          .thenApply(address -> stream(token).forAccount(address))
          .whenCompleteAsync((_, _) -> {}, home::execute);
    }
  }

  private record Ready(@Nullable Long version) {}

  private record Changed(String conversation) {}

  private record End(String cause, @Nullable String reason) {}

  private EventStream(
      ResponseStream out,
      Desk desk,
      Function<ClientLink, ClientInput> door,
      EventSubscription subscription) {
    this.out = out;
    this.desk = desk;
    this.door = door;
    this.subscription = subscription;
  }

  /** The header wins, since a client that reconnects sends it to the URL that it began with. */
  static CompletableFuture<Response> ofConversation(Call call) {
    var follower =
        new EventSubscription.Follower(
            call.address(), call.request().bearer(), call.conversation());
    String last = call.request().header("Last-Event-ID");
    return (last == null
            ? EventSubscription.after(call.domain(), follower, call.version("after"))
            : EventSubscription.resume(call.domain(), follower, EventId.parse(last)))
        .thenApply(
            subscription -> respond(call.server().streams(), call.domain()::connect, subscription));
  }

  static CompletableFuture<Response> ofInbox(Call call) {
    return call.server().inboxes().stream(call.request().bearer()).now();
  }

  @Override
  public void receive(ByteString frame) {
    if (!shed) {
      frames.add(frame);
      count(frame.size() + FRAME_OVERHEAD_BYTES);
      if (!busy) {
        next();
      }
    }
  }

  @Override
  public long unreadBytes() {
    return out.queuedBytes() + frameBytes;
  }

  /** The reader reconnects, and misses nothing. */
  @Override
  public void fail() {
    dropFrames();
    out.abort();
  }

  private void start() {
    Runnable hangUp = subscription.start(desk.loop(), door, this);
    out.whenClosed(
        () -> {
          hangUp.run();
          dropFrames();
        });
    out.whenShed(
        reason -> {
          hangUp.run();
          dropFrames();
          out.write(
              event("end", new End(Bodies.name(Goodbye.Cause.TOO_SLOW), reason)).getBytes(UTF_8));
          out.end();
        });
  }

  private void dropFrames() {
    shed = true;
    frames.clear();
    count(-frameBytes);
  }

  private void count(long bytes) {
    frameBytes += bytes;
    out.setBacklog(frameBytes);
  }

  private void next() {
    busy = !frames.isEmpty();
    if (busy && frames.getFirst().size() <= SMALL_FRAME_BYTES) {
      renderFirst();
    } else if (busy) {
      desk.turns()
          .add(
              () -> {
                renderFirst();
                return false;
              },
              () -> {
                fail();
                return false;
              });
    }
  }

  private void renderFirst() {
    if (shed) {
      return;
    }
    ServerFrame frame = Stored.parse(ServerFrame.parser(), frames.getFirst().toByteArray());
    if (changesIn(frame) > FEW_CHANGES) {
      var _ = desk.renderer().run(() -> render(frame)).whenComplete(this::rendered);
    } else {
      write(render(frame));
    }
  }

  private static int changesIn(ServerFrame frame) {
    return frame.getMessagesList().stream().mapToInt(m -> m.getUpdate().getChangesCount()).sum();
  }

  private void rendered(byte[] bytes, @Nullable Throwable failure) {
    if (failure != null) {
      fail();
    } else if (!shed) {
      write(bytes);
    }
  }

  private byte[] render(ServerFrame frame) {
    frame.getMessagesList().forEach(this::add);
    byte[] bytes = (events.isEmpty() ? ":\n\n" : events.toString()).getBytes(UTF_8);
    events.setLength(0);
    events.trimToSize();
    return bytes;
  }

  private void write(byte[] bytes) {
    count(-frames.removeFirst().size() - FRAME_OVERHEAD_BYTES);
    out.write(bytes);
    if (ended) {
      dropFrames();
      out.end();
    } else {
      out.whenWritable(this::next);
    }
  }

  private void add(ServerMessage message) {
    switch (message.getKindCase()) {
      case WELCOME -> {
        if (subscription.isOfInbox()) {
          add("ready", new Ready(null));
        }
      }
      case RESUMED -> {
        long version = message.getResumed().getVersion();
        add(subscription.startId(), "ready", new Ready(version));
      }
      case UPDATE -> add(message.getUpdate());
      case STATUS -> add("status", CopyStatus.of(message.getStatus()));
      case INBOX_CHANGED -> add("changed", new Changed(message.getInboxChanged()));
      case CLOSED ->
          end(message.getClosed().getCause(), message.getClosed().getErased() ? "erased" : null);
      case GOODBYE -> {
        Goodbye goodbye = message.getGoodbye();
        boolean plain = goodbye.getCause() == Goodbye.Cause.UNAUTHORIZED;
        end(goodbye.getCause(), plain ? null : goodbye.getReason());
      }
      default -> {}
    }
  }

  private void add(Update update) {
    for (ChangeBody change : ChangeBody.all(update)) {
      add(
          subscription.idOf(change.version(), update.getVersion(), update.getHash()),
          "change",
          change);
    }
  }

  private void add(EventId id, String event, Object data) {
    events.append("id: ").append(id).append('\n');
    add(event, data);
  }

  private void add(String event, Object data) {
    events.append(event(event, data));
  }

  private static String event(String name, Object data) {
    return "event: " + name + "\ndata: " + Bodies.JSON.writeValueAsString(data) + "\n\n";
  }

  private void end(Enum<?> cause, @Nullable String reason) {
    add("end", new End(Bodies.name(cause), reason));
    ended = true;
  }

  private static Response respond(
      Desk desk, Function<ClientLink, ClientInput> door, EventSubscription subscription) {
    return Response.stream(
            "text/event-stream",
            desk.loop(),
            out -> new EventStream(out, desk, door, subscription).start())
        .header("X-Accel-Buffering", "no");
  }
}
