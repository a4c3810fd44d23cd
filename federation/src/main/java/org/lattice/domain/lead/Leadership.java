package org.lattice.domain.lead;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.call.NodeCalls;
import org.lattice.domain.call.OversizedException;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Need;
import org.lattice.domain.proto.CallProto.Call;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Fitness;
import org.lattice.domain.proto.LedgerProto.Health;
import org.lattice.domain.proto.LedgerProto.Note;
import org.lattice.domain.proto.LedgerProto.Watched;
import org.lattice.domain.proto.ShardProto.CopyReport;
import org.lattice.domain.schedule.Batcher;
import org.lattice.domain.schedule.Pressure;
import org.lattice.domain.setup.Environment;
import org.lattice.domain.setup.Settings;
import org.lattice.domain.shard.Seats;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;
import org.lattice.protocol.proto.ClientProto.Cursors;
import org.lattice.replication.ReplicatedLog;

/**
 * Every node's way to the leader, whichever node that is. It runs the {@link Leader} while this
 * node leads, and otherwise passes notes to the one that does.
 */
public final class Leadership implements Ledger.Listener {
  private static final int NOTE_BYTES = 1 << 20;

  /** Another shard must be able to log a copy of its rows, together with a page of earlier ones. */
  private static final int MOST_REQUEST_BYTES = 6 << 20;

  private static final int MOST_EARLY_NOTES = 64;
  private static final long REQUEST_NANOS = 10 * SECOND;
  private static final long HEALTH_NANOS = 250 * MILLI;
  private static final long HEALTH_REPEAT_NANOS = 2 * SECOND;
  private static final long HEALTH_STALE_NANOS = HEALTH_REPEAT_NANOS * 3 / 2;

  private final Settings settings;
  private final Environment environment;
  private final Loop loop;
  private final Ledger ledger;
  private final Seats seats;
  private final Batcher sender;
  private final Alarm healthCheck;
  private final Watches watches;
  private final DomainPressure pressure;
  private final Succession succession;
  private final NodeCalls calls;
  private final Map<Long, CompletableFuture<Outcome>> requests = new HashMap<>();

  private final List<Command> awaitingLeader = new ArrayList<>();

  /** The tickets of the offers that this node has not applied. */
  private final Set<Long> offers = new LinkedHashSet<>();

  /** Notes that came after this node won, but before it had caught up with earlier terms. */
  private final List<Note> early = new ArrayList<>();

  private final List<Listener> listeners = new ArrayList<>();
  private long term;
  private long lastLedTerm;
  private long movedNanos;
  private int leaderNode = ReplicatedLog.NO_LEADER;
  private @Nullable Leader leader;
  private Note.Builder next = Note.newBuilder();
  private int nextBytes;
  private Health health = Health.getDefaultInstance();
  private long healthSentNanos;
  private long healthHeardNanos;
  private long earlierHealthEndNanos;

  private enum Outcome {
    APPLIED,
    OUTDATED,
    LOST
  }

  /** What a node hears from the leader. */
  public interface Listener {
    /** Commands sent before may have been lost. */
    default void newLeader() {}

    /** Whether somebody would wait if this copy fell behind. */
    default boolean hasClients() {
      return false;
    }

    /** This node leads, and has yet to propose anything. */
    default void leading(Leader leader) {}

    default void health(Health before, Health now) {}

    default void cursors(Cursors cursors) {}
  }

  public Leadership(Settings settings, Environment environment, Ledger ledger) {
    this.settings = settings;
    this.environment = environment;
    this.loop = environment.loop();
    this.ledger = ledger;
    this.seats = environment.neighbours().seats();
    this.sender = new Batcher(loop, settings.roundNanos() / 2, this::flush);
    this.healthCheck = new Alarm(loop, this::checkHealth);
    this.watches = new Watches(loop, this::opened, this::watched);
    this.succession = new Succession(environment, ledger);
    this.calls =
        new NodeCalls(loop, seats.own(), (node, call) -> tell(node, CopyQuestions.toNote(call)));
    this.pressure =
        new DomainPressure(
            loop,
            environment.log(),
            () -> leader == null ? 0 : leader.queueNanos(),
            this::sharePressure);
    ledger.listen(this);
    ledger.readAhead().tellSiblingsBy(ids -> tellSiblings(Note.newBuilder().addAllReadAhead(ids)));
    ledger.joinChecks().tellSiblingsBy(all -> tellSiblings(Note.newBuilder().addAllGoodJoins(all)));
    CopyQuestions.serve(calls, task -> Optional.ofNullable(leader).ifPresent(task));
  }

  public void listen(Listener listener) {
    listeners.add(listener);
  }

  /** Null unless this node leads. */
  public @Nullable Leader leader() {
    return leader;
  }

  /** For questions to any of the three. An answer from an earlier term does not count. */
  public NodeCalls calls() {
    return calls;
  }

  /** The node that leads as far as this one knows, or {@link NodeCalls#NOBODY}. */
  public int leaderNode() {
    return leaderNode == ReplicatedLog.NO_LEADER ? NodeCalls.NOBODY : leaderNode;
  }

  public Health health() {
    return health;
  }

  /** Whether no leader has repeated {@link #health} for too long to go by it. */
  public boolean isHealthStale() {
    return loop.nanos() - healthHeardNanos > HEALTH_STALE_NANOS;
  }

  /** When the note before the latest was replaced, or went stale if that was sooner. */
  public long earlierHealthEndNanos() {
    return earlierHealthEndNanos;
  }

  public Watches watches() {
    return watches;
  }

  /** For how long those who type in a host's conversations should gather their keystrokes. */
  public int gatherMillis(String host) {
    int millis = Math.max(pressure.gatherMillis(), health.getGatherMsOrDefault(host, 0));
    return Pressure.joinsKeys(millis) ? millis : 0;
  }

  /** Sends a command that the caller repeats until it sees the effect. */
  public void send(Command command) {
    if (leader != null) {
      leader.command(command);
    } else {
      next.addCommands(command);
      added(command.getSerializedSize());
    }
  }

  /**
   * Completes when this node has applied the command. It is sent again only once it is sure that a
   * change of leader has lost it, so it is applied at most once. This and the three below fail with
   * {@link OversizedException} if it is too large to log.
   */
  public CompletableFuture<Void> request(Command command) {
    return insist(command).thenAccept(_ -> {});
  }

  /** As {@link #request}, and says whether the rows that the command expects were still so. */
  public CompletableFuture<Boolean> insist(Command command) {
    return await(command, this::sendAsOffer)
        .thenCompose(
            outcome ->
                outcome == Outcome.LOST
                    ? insist(command)
                    : completedFuture(outcome == Outcome.APPLIED));
  }

  /**
   * Sends a command once, and says whether it took effect. It has not if the rows that it expects
   * have changed, or a change of leader has lost it.
   */
  public CompletableFuture<Boolean> attempt(Command command) {
    return attempt(command, this::sendAsOffer);
  }

  /** The same, by another way to the log. */
  public CompletableFuture<Boolean> attempt(Command command, Consumer<Command> way) {
    return await(command, way).thenApply(Outcome.APPLIED::equals);
  }

  private CompletableFuture<Outcome> await(Command command, Consumer<Command> way) {
    if (command.getSerializedSize() > MOST_REQUEST_BYTES) {
      return failedFuture(new OversizedException());
    }
    long ticket = loop.random().nextLong() | 1;
    CompletableFuture<Outcome> done = new CompletableFuture<>();
    requests.put(ticket, done);
    Command ticketed = command.toBuilder().setTicket(ticket).build();
    way.accept(ticketed);
    Loop.Timer timeout =
        loop.schedule(
            REQUEST_NANOS,
            () -> {
              awaitingLeader.remove(ticketed);
              done.completeExceptionally(new UnavailableException("the leader did not answer"));
            });
    return done.whenComplete(
        (_, _) -> {
          requests.remove(ticket);
          offers.remove(ticket);
          timeout.cancel();
        });
  }

  /** For how much longer a deposed leader may send deltas that it has not committed. */
  public long overlapNanos() {
    return Math.max(0, movedNanos + Lease.NANOS - loop.nanos());
  }

  /** Has the leader fetch a followed conversation first. */
  public void want(String conversation) {
    if (leader != null) {
      leader.wanted(conversation);
    } else {
      next.addWanted(conversation);
      added(conversation.length());
    }
  }

  /** Has the leader pass on the cursors of this node's clients. */
  public void share(List<Cursors> all) {
    for (Cursors cursors : all) {
      if (leader != null) {
        leader.exchange().fromNode(seats.own(), cursors);
      } else {
        next.addShared(cursors);
        added(cursors.getSerializedSize());
      }
    }
  }

  /** Returns the note as it was sent. */
  public Note tellSiblings(Note.Builder builder) {
    Note note = stamped(builder);
    byte[] bytes = note.toByteArray();
    for (int node = 0; node < seats.count(); node++) {
      if (node != seats.own()) {
        environment.siblings().send(node, bytes);
      }
    }
    return note;
  }

  @Override
  public void applied(Command command) {
    CompletableFuture<Outcome> done = requests.get(command.getTicket());
    if (done != null) {
      offers.remove(command.getTicket());
      loop.execute(() -> done.complete(command.getOutdated() ? Outcome.OUTDATED : Outcome.APPLIED));
    }
  }

  /** Adds what the other nodes go by when they choose a leader. */
  public CopyReport withFitness(CopyReport report) {
    return succession.describe(report.toBuilder()).build();
  }

  public boolean hasOtherKeysThanLeader() {
    return succession.hasOtherKeysThanLeader();
  }

  public void changed(ReplicatedLog.Status status) {
    succession.setServing(status.serving());
    boolean moved = status.term() != term || status.leader() != leaderNode;
    if (leader != null && (moved || !status.leading())) {
      leader.close();
      leader = null;
    }
    if (moved) {
      term = status.term();
      movedNanos = loop.nanos();
      leaderNode = status.leader();
      early.clear();
      succession.newLeader();
      ledger.joinChecks().setFirst(checksJoins());
    }
    if (leader == null && status.leading()) {
      lead();
    }
    if (moved && leaderNode != ReplicatedLog.NO_LEADER) {
      if (term > lastLedTerm) {
        lastLedTerm = term;
        settleOffers();
      }
      List.copyOf(awaitingLeader).forEach(this::send);
      awaitingLeader.clear();
      watches.repeat();
      calls.repeatAll();
      listeners.forEach(Listener::newLeader);
    }
  }

  public void receive(int sibling, Note note) {
    if (note.hasFitness()) {
      ledger.keyClock().prove(note.getFitness().getProvenTimeMs());
    }
    if (note.hasFitness() && note.getTerm() == term && succession.heard(note.getFitness())) {
      tellSiblings(Note.newBuilder().setFitter(true));
    }
    Call call = CopyQuestions.toCall(note);
    if (call != null) {
      if (call.hasQuestion() || note.getTerm() >= term) {
        calls.receive(sibling, call);
      }
    } else if (note.hasGatherMs()) {
      pressure.heard(sibling, note.getGatherMs());
    } else if (note.getReadAheadCount() > 0) {
      note.getReadAheadList().forEach(id -> ledger.readAhead().with(Need.document(id), () -> {}));
    } else if (note.getGoodJoinsCount() > 0) {
      if (note.getTerm() == term) {
        ledger.cache().heard(note.getGoodJoinsList());
      }
    } else if (note.getFitter()) {
      if (leader != null && note.getTerm() == term) {
        succession.makeWay(sibling);
      }
    } else {
      receive(note);
      if (leader != null && note.getTerm() >= term) {
        for (Cursors cursors : note.getSharedList()) {
          leader.exchange().fromNode(sibling, cursors);
        }
      }
    }
  }

  private void receive(Note note) {
    if (note.getTerm() < term) {
      return; // Its sender repeats what still matters; a late write could undo a newer one.
    }
    if (leader != null) {
      note.getCommandsList().forEach(leader::command);
      note.getWantedList().forEach(id -> withRow(id, () -> want(id)));
      note.getOpenedList().forEach(id -> withRow(id, () -> opened(id)));
      note.getWatchedList().forEach(leader::watched);
    } else if (note.getCommandsCount()
                + note.getWantedCount()
                + note.getOpenedCount()
                + note.getWatchedCount()
            > 0
        && early.size() < MOST_EARLY_NOTES) {
      early.add(note);
    }
    if (note.hasHealth()) {
      earlierHealthEndNanos =
          isHealthStale() ? healthHeardNanos + HEALTH_STALE_NANOS : loop.nanos();
      healthHeardNanos = loop.nanos();
    }
    note.getShownList().forEach(shown -> listeners.forEach(listener -> listener.cursors(shown)));
    if (note.hasHealth() && !note.getHealth().equals(health)) {
      Health before = health;
      health = note.getHealth();
      listeners.forEach(listener -> listener.health(before, health));
    }
  }

  public void close() {
    if (leader != null) {
      leader.close();
      leader = null;
    }
    List<CompletableFuture<Outcome>> waiting = List.copyOf(requests.values());
    requests.clear();
    offers.clear();
    waiting.forEach(
        done ->
            done.completeExceptionally(
                new UnavailableException("the server was interrupted; try again")));
  }

  private void sendAsOffer(Command command) {
    offers.add(command.getTicket());
    if (leaderNode == ReplicatedLog.NO_LEADER) {
      awaitingLeader.add(command);
    } else {
      send(command);
    }
  }

  /** What left in an earlier term is applied before this term's first commit, or never. */
  private void settleOffers() {
    Set<Long> sent = new LinkedHashSet<>(offers);
    Iterables.concat(awaitingLeader, next.getCommandsList())
        .forEach(unsent -> sent.remove(unsent.getTicket()));
    if (!sent.isEmpty()) {
      environment.log().barrier(() -> sent.forEach(this::giveUp));
    }
  }

  private void giveUp(long ticket) {
    if (offers.remove(ticket)) {
      CompletableFuture<Outcome> done = requireNonNull(requests.get(ticket));
      loop.execute(() -> done.complete(Outcome.LOST));
    }
  }

  /** The leader has the most to do, so it is the node after it. */
  private boolean checksJoins() {
    return seats.count() > 1 && seats.own() == (leaderNode + 1) % seats.count();
  }

  private void withRow(String conversation, Runnable task) {
    ledger.readAhead().with(Need.row(conversation), task);
  }

  /** A follower without clients, such as one that is catching up, slows nobody down. */
  private void sharePressure(int millis) {
    if (leader != null || listeners.stream().anyMatch(Listener::hasClients)) {
      tellSiblings(Note.newBuilder().setGatherMs(millis));
    }
  }

  private void opened(String conversation) {
    if (leader != null) {
      leader.opened(conversation);
    } else {
      next.addOpened(conversation);
      added(conversation.length());
    }
  }

  private void watched(Watched watched) {
    if (leader != null) {
      leader.watched(watched);
    } else {
      next.addWatched(watched);
      added(watched.getSerializedSize());
    }
  }

  private void lead() {
    leader = new Leader(settings, environment, ledger, this::broadcast, pressure::gatherMillis);
    leader.start(term, health);
    for (Listener listener : listeners) {
      listener.leading(leader);
    }
    List<Note> notes = List.copyOf(early);
    early.clear();
    notes.forEach(this::receive);
    healthSentNanos = loop.nanos() - HEALTH_REPEAT_NANOS;
    healthCheck.after(0);
  }

  private void checkHealth() {
    if (leader != null) {
      Health now = leader.health();
      Fitness fitness = succession.fitness();
      if (!now.equals(health)
          || !fitness.getHasRelay()
          || loop.nanos() - healthSentNanos >= HEALTH_REPEAT_NANOS) {
        healthSentNanos = loop.nanos();
        broadcast(Note.newBuilder().setHealth(now).setFitness(fitness));
      }
      healthCheck.after(HEALTH_NANOS);
    }
  }

  private void tell(int sibling, Note.Builder builder) {
    environment.siblings().send(sibling, stamped(builder).toByteArray());
  }

  private Note stamped(Note.Builder builder) {
    return builder.setFormat(ledger.format()).setTerm(term).build();
  }

  private void broadcast(Note.Builder builder) {
    Note note = tellSiblings(builder);
    loop.execute(() -> receive(note));
  }

  private void added(int bytes) {
    nextBytes += bytes;
    if (nextBytes >= NOTE_BYTES) {
      flush();
    } else {
      sender.request();
    }
  }

  private void flush() {
    if (nextBytes == 0) {
      return;
    }
    Note note = stamped(next);
    next = Note.newBuilder();
    nextBytes = 0;
    if (leaderNode == seats.own()) {
      receive(note);
    } else if (leaderNode != ReplicatedLog.NO_LEADER && ledger.keys().hasFollowed()) {
      environment.siblings().send(leaderNode, note.toByteArray());
    } else if (leaderNode != ReplicatedLog.NO_LEADER) {
      // What concerns a hosted conversation crosses the relay once at most.
      environment.siblings().sendAtLeisure(leaderNode, note.toByteArray());
    }
  }
}
