package org.lattice.domain;

import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.lattice.domain.inbox.Inboxes;
import org.lattice.domain.lead.Leader;
import org.lattice.domain.lead.Leadership;
import org.lattice.domain.ledger.Acquaintances;
import org.lattice.domain.ledger.Auditor;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.program.Rewinds;
import org.lattice.domain.proto.LedgerProto.Note;
import org.lattice.domain.schedule.Scope;
import org.lattice.domain.session.Balance;
import org.lattice.domain.session.Sessions;
import org.lattice.domain.session.Views;
import org.lattice.domain.standing.Standings;
import org.lattice.platform.Loop;
import org.lattice.replication.ReplicatedLog;

/** Everything that a node builds on its store. It is thrown away whole if the store is replaced. */
public final class Live {
  private static final long BARRIER_NANOS = 10 * SECOND;

  private final Scope scope;
  private final Ledger ledger;
  private final Leadership leadership;
  private final Views views;
  private final Sessions sessions;
  private final Balance balance;
  private final Inboxes inboxes;
  private final Rewinds rewinds;
  private final Standings standings;
  private final Map<Object, CompletableFuture<?>> calls = new LinkedHashMap<>();
  private boolean closed;

  Live(Settings settings, Domain.Parts parts) {
    scope = new Scope(parts.loop());
    ledger =
        new Ledger(
            settings, scope, parts.aside(), parts.store(), parts.keyring(), parts.log()::settled);
    leadership = new Leadership(settings, parts.on(scope), ledger);
    views = new Views(scope, ledger, leadership, parts.log(), settings.budget());
    inboxes = new Inboxes(scope, views.chores(), ledger, leadership::send);
    sessions = new Sessions(settings, scope, views, inboxes);
    balance =
        new Balance(
            settings,
            scope,
            sessions,
            burden -> leadership.tellSiblings(Note.newBuilder().setBurden(burden)));
    rewinds = new Rewinds(this, scope);
    scope.execute(ledger.keyClock()::keepSaving);
    standings = new Standings(scope, ledger, leadership::send);
    leadership.listen(views);

    ledger.listen(views);
    ledger.listen(sessions);
    ledger.listen(inboxes);
    ledger.listen(standings);
    ledger.listen(new Auditor(scope, ledger, leadership::send));
    // With the signers in memory, a new leader seals its first frames without waiting for hellos.
    ledger.listen(
        new Acquaintances(
            scope, parts.store(), parts.keyring(), signer -> ledger.signers().find(signer.id())));
  }

  public Loop loop() {
    return scope;
  }

  public Ledger ledger() {
    return ledger;
  }

  public Leadership leadership() {
    return leadership;
  }

  public Views views() {
    return views;
  }

  public Sessions sessions() {
    return sessions;
  }

  public Inboxes inboxes() {
    return inboxes;
  }

  public Rewinds rewinds() {
    return rewinds;
  }

  /** Reads state that includes the domain's latest commit. */
  public <T> CompletableFuture<T> read(Supplier<T> reader) {
    CompletableFuture<T> result = call();
    Loop.Timer timeout = failWithoutLeader(result);
    views.barrier(
        () -> {
          timeout.cancel();
          result.complete(reader.get());
        });
    return result;
  }

  /** Completes once {@link Views#status} knows which of these the leader knows to be behind. */
  public CompletableFuture<Void> learnTargets(List<String> conversations) {
    CompletableFuture<Void> result = call();
    Loop.Timer timeout = failWithoutLeader(result);
    Runnable done =
        () -> {
          timeout.cancel();
          result.complete(null);
        };
    views.targets().learn(conversations, () -> !result.isDone(), done);
    return result;
  }

  private Loop.Timer failWithoutLeader(CompletableFuture<?> call) {
    return scope.schedule(
        BARRIER_NANOS,
        () -> call.completeExceptionally(new UnavailableException("the domain has no leader")));
  }

  /** Repeats a step of about a millisecond, between live traffic, until it completes the result. */
  public <T> CompletableFuture<T> inSteps(Consumer<CompletableFuture<T>> step) {
    CompletableFuture<T> result = call();
    views
        .chores()
        .add(
            () -> {
              step.accept(result);
              return !result.isDone();
            });
    return result;
  }

  /** As {@link #inSteps}, starting from the domain's latest commit. */
  public <T> CompletableFuture<T> readInSteps(Consumer<CompletableFuture<T>> step) {
    return read(() -> true).thenCompose(_ -> inSteps(step));
  }

  /** Completes once no deposed leader acts on what it knew. That is at once, but for a failover. */
  public CompletableFuture<Void> outlastEarlierLeaders() {
    CompletableFuture<Void> result = call();
    long nanos = leadership.overlapNanos();
    if (nanos == 0) {
      result.complete(null);
    } else {
      scope.schedule(nanos, () -> result.complete(null));
    }
    return result;
  }

  /** A result that fails if the store is replaced first. */
  public <T> CompletableFuture<T> call() {
    CompletableFuture<T> result = new CompletableFuture<>();
    Object key = new Object();
    calls.put(key, result);
    var _ = result.whenComplete((_, _) -> calls.remove(key));
    if (closed) {
      fail(result);
    }
    return result;
  }

  void apply(long index, byte[] entry) {
    Leader leader = leadership.leader();
    ledger.apply(index, entry);
    if (leader != null) {
      leader.roundApplied();
    }
  }

  void changed(ReplicatedLog.Status status) {
    leadership.changed(status);
    standings.setLeading(status.leading());
    sessions.setServing(status.serving());
    balance.changed(status.serving(), status.leading());
  }

  void receive(int sibling, Note note) {
    if (note.hasBurden()) {
      balance.heard(sibling, note.getBurden());
    } else if (note.hasTargetQuestion() || note.hasTargetAnswer()) {
      views.targets().receive(note);
    } else {
      leadership.receive(sibling, note);
    }
  }

  void close() {
    closed = true;
    scope.close();
    sessions.setServing(false);
    leadership.close();
    List.copyOf(calls.values()).forEach(Live::fail);
  }

  private static void fail(CompletableFuture<?> call) {
    call.completeExceptionally(new UnavailableException("the node is repairing itself"));
  }
}
