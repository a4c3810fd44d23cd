package org.lattice.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import java.util.ArrayDeque;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.program.Subscription;
import org.lattice.node.http.HttpException;
import org.lattice.node.http.Response;
import org.lattice.node.http.ResponseStream;
import org.lattice.node.http.Worker;
import org.lattice.protocol.proto.ClientProto.ServerFrame;
import org.lattice.protocol.proto.ClientProto.ServerMessage;
import org.lattice.protocol.proto.ClientProto.Status;

/** Turns a subscription's frames into server-sent events. An event's id is its version. */
final class EventStream implements Subscription.Subscriber {
  /** A frame with more, as when a reader catches up, is rendered off the loop. */
  private static final int FEW_CHANGES = 100;

  /** About how much larger a frame gets as JSON. */
  private static final int GROWTH = 4;

  private final ResponseStream out;
  private final Worker renderer;
  private final boolean ofInbox;

  // One frame is rendered at a time, so only one thread at a time touches these two.
  private final StringBuilder events = new StringBuilder();
  private boolean ended;

  /** The first is being rendered. */
  private final ArrayDeque<ServerFrame> frames = new ArrayDeque<>();

  private long frameBytes;
  private long unreadBytes;

  private record Ready(@Nullable Long version) {}

  private record State(String state, @Nullable String reason) {}

  private record Changed(String conversation) {}

  private record End(String cause) {}

  private EventStream(ResponseStream out, Worker renderer, boolean ofInbox) {
    this.out = out;
    this.renderer = renderer;
    this.ofInbox = ofInbox;
  }

  static CompletableFuture<Response> ofConversation(Call call) {
    return Subscription.toConversation(
            call.domain(),
            call.address(),
            call.request().bearer(),
            call.conversation(),
            after(call))
        .thenApply(subscription -> respond(call, subscription, false));
  }

  static CompletableFuture<Response> ofInbox(Call call) {
    return respond(call, Subscription.toInbox(call.domain(), call.request().bearer()), true).now();
  }

  @Override
  public void receive(ServerFrame frame) {
    frames.add(frame);
    frameBytes += frame.getSerializedSize();
    if (frames.size() == 1) {
      drain();
    }
  }

  @Override
  public long unreadBytes() {
    return unreadBytes + GROWTH * frameBytes;
  }

  private void drain() {
    while (!frames.isEmpty() && !ended) {
      ServerFrame frame = frames.getFirst();
      if (changesIn(frame) > FEW_CHANGES) {
        var _ = renderer.run(() -> render(frame)).whenComplete(this::rendered);
        return;
      }
      write(render(frame));
    }
  }

  private static int changesIn(ServerFrame frame) {
    return frame.getMessagesList().stream().mapToInt(m -> m.getUpdate().getChangesCount()).sum();
  }

  private void rendered(byte[] bytes, @Nullable Throwable failure) {
    if (failure != null) {
      out.abort(); // The reader reconnects, and misses nothing.
      return;
    }
    write(bytes);
    drain();
  }

  private byte[] render(ServerFrame frame) {
    frame.getMessagesList().forEach(this::add);
    byte[] bytes = (events.isEmpty() ? ":\n\n" : events.toString()).getBytes(UTF_8);
    events.setLength(0);
    events.trimToSize();
    return bytes;
  }

  private void write(byte[] bytes) {
    frameBytes -= frames.removeFirst().getSerializedSize();
    out.write(bytes);
    unreadBytes += bytes.length;
    out.whenWritable(() -> unreadBytes = 0);
    if (ended) {
      out.end();
    }
  }

  private void add(ServerMessage message) {
    switch (message.getKindCase()) {
      case WELCOME -> {
        if (ofInbox) {
          add("ready", new Ready(null));
        }
      }
      case RESUMED -> {
        long version = message.getResumed().getVersion();
        add(version, "ready", new Ready(version));
      }
      case UPDATE ->
          ChangeBody.all(message.getUpdate())
              .forEach(change -> add(change.version(), "change", change));
      case STATUS -> {
        Status status = message.getStatus();
        String reason = status.getReason().isEmpty() ? null : status.getReason();
        add("status", new State(Bodies.name(status.getState()), reason));
      }
      case INBOX_CHANGED -> add("changed", new Changed(message.getInboxChanged()));
      case CLOSED -> end(message.getClosed().getCause());
      case GOODBYE -> end(message.getGoodbye().getCause());
      default -> {}
    }
  }

  private void add(long id, String event, Object data) {
    events.append("id: ").append(id).append('\n');
    add(event, data);
  }

  private void add(String event, Object data) {
    events.append("event: ").append(event);
    events.append("\ndata: ").append(Bodies.JSON.writeValueAsString(data)).append("\n\n");
  }

  private void end(Enum<?> cause) {
    add("end", new End(Bodies.name(cause)));
    ended = true;
  }

  private static Response respond(Call call, Subscription subscription, boolean ofInbox) {
    return Response.stream(
            "text/event-stream",
            out ->
                out.whenClosed(
                    subscription.start(
                        call.server().loop(),
                        new EventStream(out, call.server().renderer(), ofInbox))))
        .header("X-Accel-Buffering", "no");
  }

  /** The header wins, since a client that reconnects sends it to the URL that it began with. */
  private static OptionalLong after(Call call) {
    String last = call.request().header("Last-Event-ID");
    if (last == null) {
      return call.version("after");
    }
    Long version = Longs.tryParse(last);
    if (version == null) {
      throw HttpException.badRequest("Last-Event-ID must be a version.");
    }
    return OptionalLong.of(version);
  }
}
