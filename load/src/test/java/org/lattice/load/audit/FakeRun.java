package org.lattice.load.audit;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.lattice.document.Attributes;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Entry;
import org.lattice.document.MalformedException;
import org.lattice.document.Op;
import org.lattice.document.Refusal;
import org.lattice.document.Role;
import org.lattice.document.Step;
import org.lattice.document.WriterId;
import org.lattice.load.Scenarios;
import org.lattice.load.plan.Actions;
import org.lattice.load.plan.Plan;
import org.lattice.load.plan.Share;
import org.lattice.load.progress.Timeline;
import org.lattice.platform.meter.Sampling;
import org.lattice.protocol.proto.ClientProto.Change;
import org.lattice.protocol.proto.ClientProto.Saved;
import org.lattice.protocol.proto.ClientProto.ServerMessage;
import org.lattice.protocol.proto.ClientProto.Snapshot;
import org.lattice.protocol.proto.ClientProto.Update;

/**
 * An honest run of {@link Scenarios#SMALL}, as lists that a test may tamper with before the audit.
 * Each action is saved after 80 ms and read after 90, or when the link is back.
 */
final class FakeRun implements Servers {
  static final long AWAY_MICROS = 5_000_000;
  static final long BACK_MICROS = 7_000_000;
  static final long END_MICROS = 9_000_000;

  private static final long MESSAGE = 7;

  record Sent(long micros, Delta delta) {}

  record Received(long micros, ServerMessage message) {}

  final Plan plan;
  final String id;
  final List<Sent> sent = new ArrayList<>();
  final List<Received> acks = new ArrayList<>();

  /** A snapshot of version 1, then an update for each version. */
  final List<Received> shown = new ArrayList<>();

  final List<List<Entry>> stored = new ArrayList<>();
  final List<ByteString> contentHashes = new ArrayList<>();
  ByteString readersContentHash;
  long readerSinceMicros;
  double copiesRead = 1;
  boolean converged = true;

  private final Conversation host;
  private final List<Entry> entries = new ArrayList<>();

  FakeRun() throws Refusal {
    this(Scenarios.SMALL);
  }

  FakeRun(String scenario) throws Refusal {
    plan = new Plan(Scenarios.parse(scenario));
    id = plan.conversations().getFirst().id();
    host = Conversation.empty(id);
    var creator = new WriterId("u0@d0.test", 1);
    List<Op> creation =
        List.of(
            new Op.SetParticipant(creator.author(), Role.OWNER),
            new Op.SetParticipant("u1@d1.test", Role.EDITOR),
            new Op.SetParticipant("u1@d2.test", Role.EDITOR),
            new Op.AddMessage(MESSAGE, 0));
    entries.add(host.order(Delta.of(creator, 1, 0, host.hash(), ByteString.EMPTY, creation), 1));
    var snapshot = Snapshot.newBuilder().setVersion(1).setHash(host.hash());
    snapshot.setContent(host.content());
    shown.add(new Received(0, ServerMessage.newBuilder().setSnapshot(snapshot).build()));

    Actions actions = plan.actionsOf(plan.clients().getFirst());
    for (long at = actions.next().offsetMicros();
        at < END_MICROS;
        at = actions.next().offsetMicros()) {
      type(at, at >= AWAY_MICROS && at < BACK_MICROS ? BACK_MICROS : at);
    }
    for (int domain = 0; domain < 3; domain++) {
      stored.add(new ArrayList<>(entries));
      contentHashes.add(host.contentHash());
    }
    readersContentHash = host.contentHash();
  }

  private void type(long sentMicros, long orderedMicros) throws Refusal {
    Delta delta =
        Delta.of(
            new WriterId("u1@d1.test", 2),
            sent.size() + 1,
            host.version(),
            host.hash(),
            sent.isEmpty() ? ByteString.EMPTY : sent.getLast().delta().link(),
            List.of(new Op.Edit(MESSAGE, List.of(new Step.Insert(0, "x", Attributes.NONE)))));
    entries.add(host.order(delta, (orderedMicros + 40_000) / 1000));
    sent.add(new Sent(sentMicros, delta));
    var saved = Saved.newBuilder().setWriter(2).setNumber(delta.number());
    saved.setVersion(host.version()).setHash(host.hash());
    acks.add(
        new Received(orderedMicros + 80_000, ServerMessage.newBuilder().setSaved(saved).build()));
    var update = Update.newBuilder().setVersion(host.version()).setHash(host.hash());
    update.addChanges(Change.newBuilder().setWriter(2).setNumber(delta.number()));
    shown.add(
        new Received(orderedMicros + 90_000, ServerMessage.newBuilder().setUpdate(update).build()));
  }

  /** Audits as one worker that held both clients. */
  Audit audit(Path scratch) throws IOException, InterruptedException {
    var timeline = new Timeline(4);
    long[] begins = {0, 1_000_000, AWAY_MICROS, BACK_MICROS, END_MICROS};
    IntStream.range(0, begins.length).forEach(phase -> timeline.setBegin(phase, begins[phase]));
    timeline.setFaulted(2, AWAY_MICROS);
    try (var log = new ObservationLog(scratch.resolve("log"))) {
      var typist = new ClientObserver(log, 0, 0);
      typist.opening(0);
      sent.forEach(event -> typist.sent(event.micros(), event.delta()));
      acks.forEach(event -> typist.received(event.micros(), event.message()));
      var reader = new ClientObserver(log, 0, 1);
      reader.opening(readerSinceMicros);
      for (Received event : shown) {
        if (event.message().hasUpdate()) {
          reader.received(event.micros(), read(event.message().getUpdate()));
        } else {
          reader.received(event.micros(), event.message());
        }
      }
      reader.ended(host.version(), readersContentHash);
      log.seal();
      return Audit.run(
          new Audit.Subject(
              plan,
              timeline,
              new Share(0, 1),
              0,
              copiesRead,
              converged,
              new Sampling(1),
              List.of(log)),
          this,
          null);
    }
  }

  private static org.lattice.client.Update read(Update update) throws IOException {
    try {
      return org.lattice.client.Update.parse(update.toByteArray());
    } catch (MalformedException e) {
      throw new AssertionError(e);
    }
  }

  @Override
  public List<Copy> heads(int domain, List<String> conversations) {
    Copy copy = inspect(domain, conversations).getFirst();
    return List.of(new Copy(copy.version(), copy.hash(), ByteString.EMPTY));
  }

  @Override
  public List<Copy> inspect(int domain, List<String> conversations) {
    ByteString hash = Conversation.firstHash(id);
    for (Entry entry :
        domain == 0 ? stored.get(0) : entries.subList(0, stored.get(domain).size())) {
      hash = entry.hashAfter(hash);
    }
    return List.of(new Copy(stored.get(domain).size(), hash, contentHashes.get(domain)));
  }

  /** Short pages, as a node may give. */
  @Override
  public List<List<ByteString>> history(int domain, List<Page> pages) {
    return List.of(
        stored.get(domain).stream()
            .skip(pages.getFirst().afterVersion())
            .limit(Math.min(5, pages.getFirst().limit()))
            .map(Entry::bytes)
            .toList());
  }
}
