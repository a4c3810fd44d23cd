package org.lattice.load.worker;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.lattice.client.Client;
import org.lattice.client.ClientListener;
import org.lattice.client.ClientTransport;
import org.lattice.client.ConversationListener;
import org.lattice.client.Credentials;
import org.lattice.client.OpenConversation;
import org.lattice.document.Delta;
import org.lattice.document.LocalConversation;
import org.lattice.document.MalformedException;
import org.lattice.document.Ops;
import org.lattice.load.audit.ClientObserver;
import org.lattice.load.audit.ObservationLog;
import org.lattice.load.plan.Actions;
import org.lattice.load.plan.Characters;
import org.lattice.load.plan.Draws;
import org.lattice.load.scenario.Typing;
import org.lattice.platform.Loop;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.protocol.proto.ClientProto.Change;
import org.lattice.protocol.proto.ClientProto.ServerFrame;
import org.lattice.protocol.proto.ClientProto.ServerMessage;
import org.lattice.protocol.proto.ClientProto.Snapshot;
import org.lattice.protocol.proto.ClientProto.Update;

/**
 * What a change costs the load tool's clients, from a frame's bytes to the audit's note, on one
 * thread. Run it with a worker's JVM flags. The argument is {@code stale} or {@code hot}.
 */
final class ApplyBenchmark {
  private record Shape(int clients, int unsavedActions, int writers, int updates, int perUpdate) {}

  private static final Shape STALE = new Shape(20, 1200, 66, 200, 256);
  private static final Shape HOT = new Shape(100, 3, 300, 900, 170);

  private static final String ID = "d0.test/c0";
  private static final ByteString HASH = ByteString.copyFrom(new byte[32]);
  private static final ThreadMXBean THREAD =
      ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
  private static final int ROUNDS = 4;

  private final Loop loop = new Scheduler(1).newProcess("clients");
  private final ObservationLog log;
  private final ByteString snapshot;
  private int seats;

  private ApplyBenchmark(ObservationLog log) {
    this.log = log;
    LocalConversation start = LocalConversation.empty("u0@d0.test");
    start.addMessage(1, 0);
    start.insert(1, 0, "x".repeat(5000));
    var first = Snapshot.newBuilder().setConversation(ID).setVersion(1).setHash(HASH);
    snapshot = frame(ServerMessage.newBuilder().setSnapshot(first.setContent(start.content())));
  }

  public static void main(String[] args) throws IOException, MalformedException {
    Path scratch = Files.createTempFile("observations", "");
    try (var log = new ObservationLog(scratch)) {
      var benchmark = new ApplyBenchmark(log);
      Shape shape = args[0].equals("hot") ? HOT : STALE;
      List<ByteString> frames = benchmark.history(shape);
      for (int round = 0; round < ROUNDS; round++) {
        benchmark.run(shape, frames);
      }
    } finally {
      Files.delete(scratch);
    }
  }

  /** All the typists share one document, so their operations need no rebasing. */
  private List<ByteString> history(Shape shape) throws MalformedException {
    Seat source = new Seat();
    List<Runnable> typists = new ArrayList<>();
    for (int i = 0; i < shape.writers(); i++) {
      typists.add(source.typist(i));
    }
    Random random = new Random(1);
    int changes = shape.updates() * shape.perUpdate();
    int[] writers = random.ints(changes, 0, typists.size()).toArray();
    for (int writer : writers) {
      typists.get(writer).run();
      source.conversation.endDelta();
    }
    List<Delta> deltas = source.client.unsaved().getFirst().deltas();
    List<ByteString> frames = new ArrayList<>();
    for (int next = 0; next < writers.length; ) {
      Update.Builder update = Update.newBuilder().setConversation(ID).setHash(HASH);
      for (int i = 0; i < shape.perUpdate(); i++, next++) {
        update.addChanges(
            Change.newBuilder()
                .setAuthor("u%d@d%d.test".formatted(writers[next], writers[next] % 30))
                .setWriter((1L << 52) + writers[next])
                .setNumber(1 + next / shape.writers())
                .setTimeMs(1_800_000_000_000L + next)
                .addAllOps(deltas.get(next).ops().stream().map(Ops::encode).toList()));
      }
      frames.add(frame(ServerMessage.newBuilder().setUpdate(update.setVersion(1 + next))));
    }
    return frames;
  }

  private void run(Shape shape, List<ByteString> frames) {
    List<Seat> viewers = new ArrayList<>();
    for (int i = 0; i < shape.clients(); i++) {
      viewers.add(new Seat());
      Runnable typist = viewers.getLast().typist(shape.writers() + i);
      for (int action = 0; action < shape.unsavedActions(); action++) {
        typist.run();
      }
    }
    long nanos = -THREAD.getCurrentThreadCpuTime();
    long bytes = -THREAD.getCurrentThreadAllocatedBytes();
    for (ByteString frame : frames) {
      for (Seat viewer : viewers) {
        viewer.receiver.received(ByteString.copyFrom(frame.asReadOnlyByteBuffer()));
      }
    }
    nanos += THREAD.getCurrentThreadCpuTime();
    bytes += THREAD.getCurrentThreadAllocatedBytes();
    long changes = viewers.stream().mapToLong(viewer -> viewer.conversation.version() - 1).sum();
    System.out.printf(
        "%d changes: %d ns and %d bytes each%n", changes, nanos / changes, bytes / changes);
  }

  private static ByteString frame(ServerMessage.Builder message) {
    return ServerFrame.newBuilder().addMessages(message).build().toByteString();
  }

  /** A client whose socket never opens, so its own edits stay unsaved. */
  @SuppressWarnings("NullAway.Init")
  private final class Seat implements ClientTransport, ClientTransport.Socket, ClientListener {
    final ClientObserver observer = new ClientObserver(log, 0, seats++);
    final Client client;
    final OpenConversation conversation;
    Receiver receiver;

    Seat() {
      var credentials = new Credentials("u0@d0.test", "");
      var settings = new Client.Settings(credentials, List.of(URI.create("http://node")));
      client = new Client(loop, this, settings, this);
      client.connect();
      conversation = client.open(ID, ConversationListener.NONE);
      receiver.received(snapshot);
    }

    /** Every other one types in the shared message. */
    Runnable typist(int number) {
      Typing typing = Typing.filler(number % 2 == 0);
      String stream = "typist/" + number;
      var actions = new Actions(typing, Draws.of(1, stream));
      var characters = new Characters(1, stream, typing.alphabet());
      var author = new TypingCursor.Author(typing.shared(), characters, client::newId, 0, _ -> "");
      TypingCursor typingCursor = new TypingCursor(author, conversation.document());
      return () -> conversation.edit(editor -> typingCursor.perform(actions.next(), editor));
    }

    @Override
    public void received(org.lattice.client.Update update) {
      observer.received(0, update);
    }

    @Override
    public Socket connect(URI node, Receiver from) {
      receiver = from;
      return this;
    }

    @Override
    public void send(ByteString frame) {}

    @Override
    public void close() {}
  }
}
