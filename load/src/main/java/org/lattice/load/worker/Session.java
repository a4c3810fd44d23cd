package org.lattice.load.worker;

import com.google.protobuf.ByteString;
import java.net.URI;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lattice.client.Client;
import org.lattice.client.ClientListener;
import org.lattice.client.ConversationListener;
import org.lattice.client.Editor;
import org.lattice.client.OpenConversation;
import org.lattice.client.Update;
import org.lattice.document.Crowd;
import org.lattice.document.Delta;
import org.lattice.document.MalformedException;
import org.lattice.load.audit.ClientObserver;
import org.lattice.load.imitation.Calls;
import org.lattice.load.imitation.HttpCalls;
import org.lattice.load.imitation.Page;
import org.lattice.load.plan.ConversationPlan;
import org.lattice.load.recording.ClientRecorder;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ClientProto.Goodbye;
import org.lattice.protocol.proto.ClientProto.InboxNews;
import org.lattice.protocol.proto.ClientProto.ServerMessage;

/** A client of the real library, with a tap on its wire for the audit and the recording. */
final class Session implements ClientListener {
  private static final class Tap {
    final ClientObserver observer;

    /** Until its Open is answered, updates belong to an earlier opening on this connection. */
    boolean answered;

    Tap(ClientObserver observer) {
      this.observer = observer;
    }
  }

  private final ClientThread thread;
  private final Client client;
  private final @Nullable ClientRecorder recorder;
  private final Map<String, Tap> taps = new HashMap<>(2);

  private final int domain;
  private final Client.Settings settings;

  private Runnable whenConnected = () -> {};
  private ClientListener page = ClientListener.NONE;
  private URI node;
  private boolean connected;

  /** {@code name} is what the recording calls it. */
  Session(ClientThread thread, int domain, int account, String name) {
    this.thread = thread;
    Federation federation = thread.context.federation();
    this.domain = domain;
    settings = federation.settings(domain, account);
    node = settings.nodes().getFirst();
    client = new Client(thread.loop, federation.transport(domain, thread.loop), settings, this);
    recorder =
        thread.recording == null
            ? null
            : new ClientRecorder(thread.recording, thread::micros, name, client.address());
  }

  Client client() {
    return client;
  }

  boolean isConnected() {
    return connected;
  }

  URI node() {
    return node;
  }

  /** Before it connects. From then on it also sends what the web app does. */
  Page imitatePage() {
    Federation federation = thread.context.federation();
    Calls calls =
        thread.context.run().scenario().domains().focus().isReal(domain)
            ? new HttpCalls(
                thread.loop,
                new HttpCalls.Account(
                    settings.credentials().token(), () -> node, federation.tls(domain)),
                federation.pagesCalls)
            : Calls.NONE;
    Page made = new Page(thread.loop, client, calls);
    page = made;
    return made;
  }

  /** Runs {@code then} once a node has first welcomed it. */
  void connect(Runnable then) {
    whenConnected = then;
    client.connect();
  }

  /** {@code viewer} is the audit's number for whoever opens it. */
  OpenConversation open(
      ConversationPlan plan, int viewer, long sinceMicros, ConversationListener listener) {
    tap(plan, viewer, sinceMicros);
    return client.open(plan.id(), listener);
  }

  OpenConversation create(
      ConversationPlan plan, int viewer, ConversationListener listener, Consumer<Editor> contents) {
    tap(plan, viewer, thread.micros());
    return client.create(plan.id(), listener, contents);
  }

  void close(OpenConversation conversation) {
    conversation.close();
    // The message that is being handled has yet to pass the tap.
    Tap closed = taps.get(conversation.id());
    thread.loop.execute(() -> taps.remove(conversation.id(), closed));
  }

  /** Notes a document as the run ends. */
  void ended(OpenConversation conversation) {
    Tap tap = taps.get(conversation.id());
    ByteString contentHash =
        conversation.hasAllParticipants()
            ? conversation.document().contentHash()
            : Crowd.contentHash(conversation.document());
    if (tap != null) {
      tap.observer.ended(conversation.version(), contentHash);
    }
    if (recorder != null) {
      recorder.document(conversation.id(), conversation.version(), contentHash);
    }
  }

  private void tap(ConversationPlan plan, int viewer, long sinceMicros) {
    var observer = new ClientObserver(thread.observations, plan.index(), viewer);
    observer.opening(sinceMicros);
    taps.put(plan.id(), new Tap(observer));
  }

  @Override
  public void connected(URI node) {
    this.node = node;
    connected = true;
    page.connected(node);
    Runnable first = whenConnected;
    whenConnected = () -> {};
    first.run();
    if (recorder != null) {
      recorder.connected(node.toString());
    }
  }

  @Override
  public void disconnected(String reason) {
    connected = false;
    thread.context.problems().disconnected(reason);
    if (recorder != null) {
      recorder.disconnected(reason);
    }
  }

  @Override
  public void inboxNews(InboxNews news) {
    page.inboxNews(news);
  }

  @Override
  public void inboxChanged(String conversation) {
    page.inboxChanged(conversation);
  }

  @Override
  public void rejected(Goodbye goodbye) {
    thread
        .context
        .problems()
        .problem(
            "%s was sent away (%s): %s"
                .formatted(client.address(), goodbye.getCause(), goodbye.getReason()));
  }

  @Override
  public void sent(ClientMessage message) {
    Tap tap = taps.get(message.getSubmit().getConversation());
    if (tap != null) {
      try {
        tap.observer.sent(thread.micros(), Delta.parse(message.getSubmit().getDelta()));
      } catch (MalformedException e) {
        throw new IllegalStateException("the client library sent a malformed delta", e);
      }
    }
    if (recorder != null) {
      recorder.sent(message);
    }
  }

  @Override
  public void received(ServerMessage message) {
    Tap tap = taps.get(conversationOf(message));
    if (tap != null) {
      tap.answered |= message.hasSnapshot() || message.hasResumed();
      if (tap.answered || message.hasSaved()) {
        tap.observer.received(thread.micros(), message);
      }
    }
    if (recorder != null) {
      recorder.received(message);
    }
  }

  @Override
  public void received(Update update) {
    Tap tap = taps.get(update.conversation());
    if (tap != null && tap.answered) {
      tap.observer.received(thread.micros(), update);
    }
    if (recorder != null) {
      recorder.received(update.toMessage());
    }
    page.received(update);
  }

  private static String conversationOf(ServerMessage message) {
    return switch (message.getKindCase()) {
      case SAVED -> message.getSaved().getConversation();
      case SNAPSHOT -> message.getSnapshot().getConversation();
      case RESUMED -> message.getResumed().getConversation();
      default -> "";
    };
  }
}
