package org.lattice.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.lattice.document.Change;
import org.lattice.document.Delta;
import org.lattice.document.Role;
import org.lattice.platform.Loop;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ClientProto.Closed;
import org.lattice.protocol.proto.ClientProto.Goodbye;

/**
 * Ann and Bob, each 10 ms from a fake server with three nodes. Ann owns the conversation, and both
 * have its one empty message open.
 */
final class World {
  static final long MESSAGE = 7;
  static final List<URI> NODES =
      List.of(URI.create("http://n0"), URI.create("http://n1"), URI.create("http://n2"));
  private static final long DELAY_NANOS = MILLISECONDS.toNanos(10);

  private final Scheduler scheduler;
  final Loop loop;
  FakeServer server = new FakeServer();

  /** These refuse connections. */
  final Set<URI> dead = new HashSet<>();

  /** These accept connections and never answer. */
  final Set<URI> paused = new HashSet<>();

  long uplinkNanosPerByte;

  final User ann;
  final User bob;

  World(long seed) {
    scheduler = new Scheduler(seed);
    loop = scheduler.newProcess("clients");
    ann = new User("ann");
    ann.conversation =
        ann.client.create(
            FakeServer.ID,
            ann,
            editor -> editor.setParticipant("bob@a.test", Role.EDITOR).addMessage(MESSAGE, 0));
    settle();
    bob = new User("bob").open();
    ann.events.clear();
    bob.events.clear();
  }

  void pass(long millis) {
    scheduler.runFor(Duration.ofMillis(millis));
  }

  void settle() {
    pass(200);
  }

  void assertEveryoneSees(String text) {
    settle();
    assertThat(server.document.text(MESSAGE)).isEqualTo(text);
    for (User user : List.of(ann, bob)) {
      assertThat(user.conversation.saveState()).isEqualTo(SaveState.SAVED);
      assertThat(user.conversation.hash()).isEqualTo(server.document.hash());
      assertThat(user.conversation.document().content()).isEqualTo(server.document.content());
    }
  }

  /** A client, its network, and what its listeners have heard. */
  @SuppressWarnings("NullAway.Init")
  final class User implements ClientTransport, ClientListener, ConversationListener {
    final Client client;
    final List<String> events = new ArrayList<>();
    final List<String> dialled = new ArrayList<>();
    final List<Unsaved> refused = new ArrayList<>();
    OpenConversation conversation;
    Wire wire;
    long submittedBytes;
    Runnable onChange = () -> {};

    User(String name) {
      Credentials credentials = new Credentials(name + "@a.test", name);
      client = new Client(loop, this, new Client.Settings(credentials, NODES), this);
      client.connect();
    }

    User open() {
      conversation = client.open(FakeServer.ID, this);
      settle();
      return this;
    }

    String text() {
      return conversation.document().text(MESSAGE);
    }

    long insert(int position, String text) {
      return conversation.edit(editor -> editor.insert(MESSAGE, position, text));
    }

    long append(String text) {
      return insert(conversation.document().length(MESSAGE), text);
    }

    @Override
    public Socket connect(URI node, Receiver receiver) {
      dialled.add(node.getHost());
      wire = new Wire(node, receiver);
      return wire;
    }

    @Override
    public void sent(ClientMessage message) {
      submittedBytes += message.getSubmit().getDelta().size();
    }

    @Override
    public void disconnected(String reason) {
      events.add("disconnected: " + reason);
    }

    @Override
    public void rejected(Goodbye goodbye) {
      events.add("rejected " + goodbye.getCause());
    }

    @Override
    public void inboxChanged(String id) {
      events.add("inbox " + id);
    }

    @Override
    public void loaded(OpenConversation loaded) {
      events.add("loaded " + loaded.version());
    }

    @Override
    public void changed(long version, Change change) {
      events.add(change.author() + " " + change.number() + " at " + version);
      onChange.run();
    }

    @Override
    public void held(long writer, long number) {
      events.add("held " + number);
    }

    @Override
    public void saved(Delta delta, long version, ByteString hash) {
      events.add("saved " + delta.number() + " at " + version);
    }

    @Override
    public void refused(Unsaved edits, String code, String reason) {
      events.add("refused " + code);
      refused.add(edits);
    }

    @Override
    public void closed(Closed.Cause cause) {
      events.add("closed " + cause);
    }
  }

  /** One connection. */
  final class Wire implements ClientTransport.Socket {
    final FakeServer.Session session;
    final ClientTransport.Receiver receiver;
    private final URI node;
    private boolean broken;
    private long uploadingUntil = loop.nanos();

    /** Loses what the server sends. */
    boolean deaf;

    Wire(URI node, ClientTransport.Receiver receiver) {
      this.node = node;
      this.receiver = receiver;
      this.session = server.accept(this::answer);
      later(dead.contains(node) ? () -> receiver.closed("refused") : receiver::opened);
    }

    private void answer(ByteString frame) {
      if (!deaf) {
        later(() -> receiver.received(frame));
      }
    }

    @Override
    public void send(ByteString frame) {
      if (!paused.contains(node)) {
        long now = loop.nanos();
        uploadingUntil = Math.max(now, uploadingUntil) + frame.size() * uplinkNanosPerByte;
        later(uploadingUntil - now, () -> session.receive(frame));
      }
    }

    @Override
    public void close() {
      broken = true;
      server.sessions.remove(session);
    }

    void cut() {
      close();
      receiver.closed("cut");
    }

    private void later(Runnable delivery) {
      later(0, delivery);
    }

    private void later(long waitNanos, Runnable delivery) {
      loop.schedule(
          waitNanos + DELAY_NANOS,
          () -> {
            if (!broken) {
              delivery.run();
            }
          });
    }
  }
}
