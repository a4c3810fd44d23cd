package org.lattice.domain.session;

import static org.lattice.domain.schedule.Nanos.MILLI;

import com.google.common.collect.Lists;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lattice.document.WriterId;
import org.lattice.domain.budget.Budget;
import org.lattice.domain.budget.Loads;
import org.lattice.domain.budget.Pool;
import org.lattice.domain.lead.Leadership;
import org.lattice.domain.lead.Targets;
import org.lattice.domain.ledger.Book;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.OutboxShares;
import org.lattice.domain.ledger.Refusals;
import org.lattice.domain.ledger.Vouchings;
import org.lattice.domain.presence.CursorQueue;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Health;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.schedule.Alarm;
import org.lattice.domain.schedule.Chores;
import org.lattice.domain.schedule.Scope;
import org.lattice.platform.Loop;
import org.lattice.protocol.Segment;
import org.lattice.protocol.proto.ClientProto.Cursors;
import org.lattice.protocol.proto.ClientProto.Status;
import org.lattice.protocol.proto.FederationProto.Head;
import org.lattice.protocol.proto.FederationProto.Refusal;
import org.lattice.replication.ReplicatedLog;

/**
 * The conversations that this node's clients are using. It passes each the news that concerns it.
 */
public final class Views implements Ledger.Listener, Leadership.Listener {
  private static final double CHORE_SHARE = 0.75;
  private static final long TARGET_GAP_NANOS = 500 * MILLI;
  private static final int TARGETS_PER_QUESTION = 2048;
  private static final long CURSOR_GAP_NANOS = 100 * MILLI;

  private final Scope loop;
  private final Ledger ledger;
  private final Leadership leadership;
  private final ReplicatedLog log;
  private final Chores chores;
  private final Quotas quotas;
  private final Pool openDocuments;
  private final Loads loads;
  private final Loads snapshots;
  private final CursorQueue cursors;
  private final Targets targets;
  private final Alarm targetCheck;
  private final Map<String, View> views = new LinkedHashMap<>();

  // The leader's health, indexed: every view may look itself up at each change.
  private Set<String> unreachable = Set.of();

  public Views(Scope loop, Ledger ledger, Leadership leadership, ReplicatedLog log, Budget budget) {
    this.loop = loop;
    this.ledger = ledger;
    this.leadership = leadership;
    this.log = log;
    this.chores = new Chores(loop, CHORE_SHARE);
    this.quotas = new Quotas(loop, budget.deltas());
    this.openDocuments = new Pool(loop::execute, budget.openDocuments(), "open conversations");
    this.loads = new Loads(loop);
    this.snapshots = new Loads(loop);
    this.targets = new Targets(loop, leadership);
    this.targetCheck = new Alarm(loop, this::checkTargets);
    this.cursors = new CursorQueue(loop, CURSOR_GAP_NANOS, leadership::share);
  }

  public int count() {
    return views.size();
  }

  /** Runs a task once this node has applied the domain's latest commit. */
  public void barrier(Runnable task) {
    log.barrier(loop.guard(task));
  }

  public Targets targets() {
    return targets;
  }

  /** For work that someone is waiting for. */
  public Chores chores() {
    return chores;
  }

  /** Why the account cannot open the conversation now, or null if it can. */
  public @Nullable String refusal(String account, String conversation) {
    Book book = ledger.library().get(conversation);
    if (!book.locals().contains(account)) {
      return null; // An outsider is told only that it is not there.
    }
    View view = views.get(conversation);
    return view != null
        ? view.holders().refusal(account)
        : openDocuments.refusal(account, book.documentWeight());
  }

  @Override
  public void appended(Book book, Segment segment) {
    Book.Reader reader = book.reader();
    if (reader != null) {
      reader.refresh();
    }
  }

  @Override
  public void held(Book book, WriterId writer) {
    Book.Reader reader = book.reader();
    if (reader != null) {
      reader.held(writer);
    }
  }

  @Override
  public void refused(Book book, Refusal refusal) {
    tell(book.id(), view -> view.submissions().pump(Refusals.writer(refusal)));
  }

  @Override
  public void stopChanged(Book book) {
    tell(book.id(), View::stopChanged);
  }

  @Override
  public void applied(Command command) {
    for (Row row : command.getRows().getRowsList()) {
      String reliant = Vouchings.reliant(row);
      if (reliant != null) {
        tell(reliant, View::showStatus);
      }
    }
  }

  @Override
  public void newLeader() {
    List.copyOf(views.values()).forEach(view -> view.submissions().sendAgain());
  }

  @Override
  public void reached(Head head) {
    tell(head.getConversation(), view -> view.hostHas(head.getVersion()));
  }

  @Override
  public void cursors(Cursors heard) {
    tell(heard.getConversation(), view -> view.room().heard(heard.getCursorsList()));
  }

  @Override
  public void health(Health before, Health now) {
    unreachable = Set.copyOf(now.getUnreachableList());
    boolean lackingChanged = targets.setLacking(now.getLackingList());
    if (lackingChanged) {
      checkTargets();
    }
    Set<String> newlyBehind = new HashSet<>(now.getBehindList());
    before.getBehindList().forEach(newlyBehind::remove);
    if (newlyBehind.isEmpty()
        && !lackingChanged
        && before.getUnreachableList().equals(now.getUnreachableList())
        && before.getUnreportedList().equals(now.getUnreportedList())) {
      return;
    }
    for (View view : views.values()) {
      view.showStatus();
      if (newlyBehind.contains(view.book().host())) {
        leadership.want(view.book().id());
      }
    }
  }

  /** Keeps the status of open conversations fresh while some host's copies are behind. */
  private void checkTargets() {
    if (leadership.health().getLackingCount() > 0) {
      targetCheck.after(TARGET_GAP_NANOS);
      List<String> doubtful = views.keySet().stream().filter(targets::mayBeBehind).toList();
      for (List<String> some : Lists.partition(doubtful, TARGETS_PER_QUESTION)) {
        targets.learn(some, () -> false, () -> some.forEach(id -> tell(id, View::showStatus)));
      }
    }
  }

  boolean has(String conversation) {
    return views.containsKey(conversation);
  }

  View of(String conversation) {
    return views.computeIfAbsent(
        conversation,
        _ -> {
          Book book = ledger.library().get(conversation);
          leadership.watches().add(book);
          return new View(this, book);
        });
  }

  void remove(View view) {
    views.remove(view.book().id());
    leadership.watches().remove(view.book());
  }

  /** What every read of the conversation says about this domain's copy. */
  public Status status(Book book) {
    Health health = leadership.health();
    Status.Builder status = Status.newBuilder().setConversation(book.id());
    status.addAllVouched(ledger.vouchings().domains(book));
    var stop = book.stop();
    if (stop != null) {
      return status.setState(Status.State.STOPPED).setReason(stop.getReason()).build();
    }
    if (book.hosted()) {
      if (health.getUnreportedCount() > 0) {
        status.setState(Status.State.STOPPED).setReason("the server is recovering from a backup");
      }
    } else if (unreachable.contains(book.host())) {
      status.setState(Status.State.HOST_UNREACHABLE);
    } else {
      long target = targets.of(book.id());
      if (target > book.version()) {
        status.setState(Status.State.CATCHING_UP).setVersion(book.version()).setTarget(target);
      }
    }
    return status.build();
  }

  Loop loop() {
    return loop;
  }

  Ledger ledger() {
    return ledger;
  }

  Leadership leadership() {
    return leadership;
  }

  CursorQueue sharedCursors() {
    return cursors;
  }

  Loads loads() {
    return loads;
  }

  Loads snapshots() {
    return snapshots;
  }

  Pool openDocuments() {
    return openDocuments;
  }

  OutboxShares outboxShares() {
    return ledger.library().outboxShares();
  }

  Quotas quotas() {
    return quotas;
  }

  private void tell(String conversation, Consumer<View> news) {
    View view = views.get(conversation);
    if (view != null) {
      news.accept(view);
    }
  }
}
