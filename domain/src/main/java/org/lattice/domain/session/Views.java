package org.lattice.domain.session;

import static org.lattice.domain.schedule.Nanos.MILLI;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.lattice.document.WriterId;
import org.lattice.domain.budget.Budget;
import org.lattice.domain.budget.Loads;
import org.lattice.domain.budget.Pool;
import org.lattice.domain.lead.HostHeads;
import org.lattice.domain.lead.HostStates;
import org.lattice.domain.lead.Leadership;
import org.lattice.domain.lead.Targets;
import org.lattice.domain.ledger.Access;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Refusals;
import org.lattice.domain.ledger.Vouchings;
import org.lattice.domain.presence.CursorQueue;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Health;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;
import org.lattice.protocol.Segment;
import org.lattice.protocol.proto.ClientProto.Cursor;
import org.lattice.protocol.proto.ClientProto.Cursors;
import org.lattice.protocol.proto.ClientProto.Status;
import org.lattice.protocol.proto.FederationProto.Refusal;

/**
 * The conversations that this node's clients are using. It passes each the news that concerns it.
 */
public final class Views implements Ledger.Listener, Leadership.Listener {
  private static final long TARGET_GAP_NANOS = 500 * MILLI;
  private static final int TARGETS_PER_QUESTION = 2048;
  private static final ByteString RECOVERY = ByteString.copyFrom(Keys.RECOVERY.of());
  private static final long CURSOR_GAP_NANOS = 100 * MILLI;

  private final SessionParts parts;
  private final Ledger ledger;
  private final Leadership leadership;
  private final View.Limits limits;
  private final View.Owner owner = new Owner();
  private final CursorQueue cursors;
  private final HostStates hosts;
  private final HostHeads hostHeads;
  private final Glances glances;
  private final Targets targets;
  private final Alarm targetCheck;
  private final Map<String, View> views = new LinkedHashMap<>();
  private final Set<String> catchingUp = new LinkedHashSet<>();
  private final Queue<String> unchecked = new ArrayDeque<>();
  private long checkedNanos;

  public Views(SessionParts parts, Budget budget) {
    Loop loop = parts.loop();
    this.parts = parts;
    this.ledger = parts.ledger();
    this.leadership = parts.leadership();
    this.limits =
        new View.Limits(
            new Quotas(loop, budget.deltas()),
            new Pool(loop::execute, budget.openDocuments(), "open conversations"),
            new Loads(loop));
    this.hosts = new HostStates(loop, ledger, leadership);
    this.hostHeads = new HostHeads(loop, leadership);
    this.glances = new Glances(loop, ledger, hostHeads, this::isWatched);
    this.targets = new Targets(loop, leadership, hosts);
    this.targetCheck = new Alarm(loop, this::checkTargets);
    this.checkedNanos = loop.nanos() - TARGET_GAP_NANOS;
    // By the turn after a barrier, the viewers whose tokens had ended have left.
    this.cursors =
        new CursorQueue(
            loop,
            CURSOR_GAP_NANOS,
            task -> parts.barrier(() -> loop.execute(task)),
            leadership::share);
  }

  public int count() {
    return views.size();
  }

  public Targets targets() {
    return targets;
  }

  public HostHeads hostHeads() {
    return hostHeads;
  }

  /** Runs {@code done} once the hosts have sent what they held back, or that has taken too long. */
  public void prepareRead(List<String> conversations, String account, Runnable done) {
    List<ConversationCopy> copies =
        conversations.stream()
            .map(ledger::conversation)
            .filter(copy -> isFollowed(copy, account))
            .toList();
    copies.forEach(leadership.watches()::glance);
    glances.catchUp(copies.stream().map(ConversationCopy::id).toList(), account, done);
  }

  /** Whether the copy lacks only its host's word to be live, and that can be expected soon. */
  public boolean isAnswerDue(String conversation, String account) {
    ConversationCopy copy = ledger.conversation(conversation);
    return isFollowed(copy, account)
        && (isBehind(copy) || isUnconfirmed(copy) || hosts.isUnreachable(copy.host()))
        && glances.isAnswerDue(conversation, isBehind(copy));
  }

  /** Whether a call that began then can go by the copy's status without asking anyone. */
  public boolean isKeptCurrent(ConversationCopy copy, long sinceNanos) {
    return copy.hosted()
        || (hosts.isSteadySince(copy.host(), sinceNanos) && glances.isAsked(copy.id()));
  }

  /** Whether the copy may lack what this domain had before it was restored. */
  public boolean mayHaveLost(ConversationCopy copy) {
    return copy.hosted()
        ? isRecovering()
        : ledger.cache().restores().any()
            && (copy.stop() != null || !hosts.wasEverSteady(copy.host()));
  }

  /** Whether the account has left. A departure from a backup may have been answered long ago. */
  public boolean isShutOut(ConversationCopy copy, String account) {
    return Access.isLeaving(copy, account) && !mayHaveLost(copy);
  }

  private boolean isBehind(ConversationCopy copy) {
    return targets.of(copy.id()) > copy.version();
  }

  private boolean isFollowed(ConversationCopy copy, String account) {
    return !copy.hosted()
        && copy.stop() == null
        && (!hosts.isUnreachable(copy.host()) || hosts.mayBeSending(copy.host()))
        && ledger.access().lists(copy, account);
  }

  private boolean isUnconfirmed(ConversationCopy copy) {
    return targets.isUnconfirmed(copy.id()) || glances.mayLack(copy.id());
  }

  private boolean isWatched(String conversation) {
    View view = views.get(conversation);
    return view != null && view.isWatched();
  }

  /** Why the account cannot open the conversation now, or null if it can. */
  public @Nullable String refusal(String account, String conversation) {
    ConversationCopy copy = ledger.conversation(conversation);
    if (!ledger.access().lists(copy, account)) {
      return null; // An outsider is told only that it is not there.
    }
    View view = views.get(conversation);
    return view != null
        ? view.holders().refusal(account)
        : limits.openDocuments().refusal(account, copy.documentWeight());
  }

  @Override
  public void appended(ConversationCopy copy, Segment segment) {
    ConversationCopy.Reader reader = copy.reader();
    if (reader != null) {
      reader.refresh();
    }
  }

  @Override
  public void held(ConversationCopy copy, WriterId writer) {
    ConversationCopy.Reader reader = copy.reader();
    if (reader != null) {
      reader.held(writer);
    }
  }

  @Override
  public void refused(ConversationCopy copy, Refusal refusal) {
    tell(copy.id(), view -> view.submissions().pump(Refusals.writer(refusal)));
  }

  @Override
  public void stopChanged(ConversationCopy copy) {
    if (!copy.hosted() && copy.stop() == null) {
      // The host may have written any amount during the stop or the loan that has just ended.
      copy.locals().stream()
          .filter(account -> ledger.access().lists(copy, account))
          .findFirst()
          .ifPresent(account -> glances.doubt(copy.id(), account));
    }
    tell(copy.id(), View::stopChanged);
  }

  @Override
  public void applied(Command command) {
    for (Row row : command.getRows().getRowsList()) {
      String reliant = Vouchings.reliant(row);
      if (reliant != null) {
        tell(reliant, View::showStatus);
      } else if (row.getKey().startsWith(RECOVERY)) {
        views.values().forEach(View::showStatus);
      }
    }
  }

  @Override
  public void newLeader() {
    List.copyOf(views.values()).forEach(view -> view.submissions().sendAgain());
  }

  @Override
  public void cursors(Cursors heard) {
    tell(heard.getConversation(), view -> view.room().heard(heard.getCursorsList()));
  }

  @Override
  public void health(Health before, Health now) {
    hosts.take(now);
    Set<String> changed = new HashSet<>(differing(before, now, Health::getConfirmedList));
    changed.addAll(differing(before, now, Health::getUnreachableList));
    if (!changed.isEmpty() || !before.getLackingList().equals(now.getLackingList())) {
      targets.forgetSettled();
      List.copyOf(catchingUp).forEach(id -> tell(id, View::showStatus));
      targetCheck.within(Math.max(0, checkedNanos + TARGET_GAP_NANOS - parts.loop().nanos()));
    }
    if (!now.getConfirmedList().containsAll(before.getConfirmedList())) {
      parts.loop().schedule(HostStates.GRACE_NANOS, this::showUnconfirmed);
    }
    Set<String> newlyBehind = new HashSet<>(now.getBehindList());
    before.getBehindList().forEach(newlyBehind::remove);
    changed.addAll(newlyBehind);

    if (changed.isEmpty()) {
      return;
    }
    for (View view : views.values()) {
      if (changed.contains(view.copy().host())) {
        view.showStatus();
      }
      if (newlyBehind.contains(view.copy().host())) {
        leadership.want(view.copy().id());
      }
    }
  }

  private static Set<String> differing(
      Health one, Health other, Function<Health, List<String>> list) {
    return Sets.symmetricDifference(
        new HashSet<>(list.apply(one)), new HashSet<>(list.apply(other)));
  }

  private void showUnconfirmed() {
    views.values().stream()
        .filter(view -> targets.isUnconfirmed(view.copy().id()))
        .forEach(View::showStatus);
  }

  /**
   * Keeps the status of open conversations fresh while some host's copies are behind. On a busy
   * node some always are, so its views take turns, and only those known to be behind go each time.
   */
  private void checkTargets() {
    if (leadership.health().getLackingCount() > 0 || !catchingUp.isEmpty()) {
      targetCheck.after(TARGET_GAP_NANOS);
      checkedNanos = parts.loop().nanos();
      if (unchecked.isEmpty()) {
        unchecked.addAll(views.keySet());
      }
      Set<String> due = new LinkedHashSet<>(catchingUp);
      due.stream().filter(id -> !targets.mayBeBehind(id)).forEach(id -> tell(id, View::showStatus));
      for (int i = 0; i < TARGETS_PER_QUESTION && !unchecked.isEmpty(); i++) {
        due.add(unchecked.remove());
      }
      List<String> doubtful = due.stream().filter(targets::mayBeBehind).toList();
      for (List<String> some : Lists.partition(doubtful, TARGETS_PER_QUESTION)) {
        targets.learn(some, () -> false, () -> some.forEach(this::learntTarget));
      }
    }
  }

  private void learntTarget(String conversation) {
    if (targets.of(conversation) > 0
        || targets.isUnconfirmed(conversation)
        || catchingUp.contains(conversation)) {
      tell(conversation, View::showStatus);
    }
  }

  boolean has(String conversation) {
    return views.containsKey(conversation);
  }

  View of(String conversation) {
    return views.computeIfAbsent(
        conversation,
        _ -> {
          ConversationCopy copy = ledger.conversation(conversation);
          leadership.watches().add(copy);
          return new View(parts, limits, targets, owner, copy);
        });
  }

  /** How this domain's copy stands at this moment, for all that this node has learnt. */
  public Status status(ConversationCopy copy) {
    return status(copy, copy.version());
  }

  /** As {@link #status(ConversationCopy)}, for a reader who has been brought only so far. */
  private Status status(ConversationCopy copy, long shown) {
    Status.Builder status = hostStatus(copy).addAllVouched(ledger.vouchings().domains(copy));
    var stop = copy.stop();
    if (stop != null) {
      return status.setState(Status.State.STOPPED).setReason(stop.getReason()).build();
    }
    if (!copy.hosted()
        && (status.getState() == Status.State.LIVE
            || (isBehind(copy) && hosts.mayBeSending(copy.host())))) {
      long target = Math.max(copy.version(), targets.of(copy.id()));
      if (target > shown || copy.isBorrowed() || isUnconfirmed(copy)) {
        status.setState(Status.State.CATCHING_UP).setVersion(shown).setTarget(target);
      }
    }
    return status.build();
  }

  private Status.Builder hostStatus(ConversationCopy copy) {
    Status.Builder status = Status.newBuilder().setConversation(copy.id());
    if (copy.hosted()) {
      if (isRecovering()) {
        status.setState(Status.State.STOPPED).setReason("the server is recovering from a backup");
      }
    } else if (hosts.isUnreachable(copy.host())) {
      status.setState(Status.State.HOST_UNREACHABLE);
    }
    return status;
  }

  /** A domain that was never restored is spared the look at the store. */
  private boolean isRecovering() {
    return ledger.cache().restores().any() && ledger.isRecovering();
  }

  private void tell(String conversation, Consumer<View> news) {
    View view = views.get(conversation);
    if (view != null) {
      news.accept(view);
    }
  }

  private final class Owner implements View.Owner {
    @Override
    public HostHeads hostHeads() {
      return hostHeads;
    }

    @Override
    public boolean isShutOut(ConversationCopy copy, String account) {
      return Views.this.isShutOut(copy, account);
    }

    @Override
    public void prepareRead(ConversationCopy copy, String account, Runnable done) {
      glances.catchUp(isFollowed(copy, account) ? List.of(copy.id()) : List.of(), account, done);
    }

    @Override
    public Status hostStatus(ConversationCopy copy) {
      return Views.this.hostStatus(copy).build();
    }

    @Override
    public Status status(ConversationCopy copy, long shown) {
      Status status = Views.this.status(copy, shown);
      if (status.getState() == Status.State.CATCHING_UP) {
        catchingUp.add(copy.id());
        targetCheck.within(TARGET_GAP_NANOS);
      } else {
        catchingUp.remove(copy.id());
      }
      return status;
    }

    @Override
    public void share(String conversation, Cursor cursor) {
      cursors.add(conversation, cursor);
    }

    @Override
    public void closed(ConversationCopy copy) {
      views.remove(copy.id());
      catchingUp.remove(copy.id());
      leadership.watches().remove(copy);
    }
  }
}
