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
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.lattice.document.WriterId;
import org.lattice.domain.budget.Budget;
import org.lattice.domain.budget.Loads;
import org.lattice.domain.budget.Pool;
import org.lattice.domain.current.Copies;
import org.lattice.domain.current.Targets;
import org.lattice.domain.lead.Leadership;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Need;
import org.lattice.domain.ledger.ReadAhead;
import org.lattice.domain.ledger.Refusals;
import org.lattice.domain.ledger.Vouchings;
import org.lattice.domain.presence.Reports;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Health;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.tracing.Tracing;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;
import org.lattice.platform.meter.Probe;
import org.lattice.platform.meter.Trace;
import org.lattice.protocol.Segment;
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

  private final SessionParts parts;
  private final Ledger ledger;
  private final Leadership leadership;
  private final View.Limits limits;
  private final View.Owner owner = new Owner();
  private final Reports reports;
  private final Copies copies;
  private final Targets targets;
  private final Alarm targetCheck;
  private final Map<String, View> views = new LinkedHashMap<>();
  private final Set<String> catchingUp = new LinkedHashSet<>();
  private final Queue<String> unchecked = new ArrayDeque<>();
  private long checkedNanos;

  public Views(SessionParts parts, Budget budget, Strangers strangers) {
    Loop loop = parts.loop();
    this.parts = parts;
    this.ledger = parts.ledger();
    this.leadership = parts.leadership();
    this.limits =
        new View.Limits(
            new Quotas(loop, ledger.cache().commons(), budget.deltas(), strangers),
            new Pool(loop, ledger.cache().commons(), budget.openDocuments(), "open conversations"),
            new Loads(loop, ledger.cache().commons(), "views"));
    this.copies = parts.copies();
    this.targets = copies.targets();
    this.targetCheck = new Alarm(loop, this::checkTargets);
    this.checkedNanos = loop.nanos() - TARGET_GAP_NANOS;
    // By the turn after a barrier, the viewers whose tokens had ended have left.
    this.reports =
        new Reports(loop, task -> parts.barrier(() -> loop.execute(task)), leadership::share);
  }

  public int count() {
    return views.size();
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
    Trace trace = parts.loop().meters().trace();
    // History that nobody reads here is not decoded for the trace's sake.
    if (trace.isOn() && (copy.hosted() || copy.reader() != null)) {
      Tracing.mark(trace, Probe.APPLIED, segment.versions());
    }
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
  public boolean hasClients() {
    return !views.isEmpty();
  }

  @Override
  public void newLeader() {
    List.copyOf(views.values()).forEach(View::newLeader);
  }

  @Override
  public void cursors(Cursors heard) {
    tell(heard.getConversation(), view -> view.room().heard(heard));
  }

  @Override
  public void health(Health before, Health now) {
    Set<String> changed = new HashSet<>(differing(before, now, Health::getConfirmedList));
    changed.addAll(differing(before, now, Health::getUnreachableList));
    if (!changed.isEmpty() || !before.getLackingList().equals(now.getLackingList())) {
      List.copyOf(catchingUp).forEach(id -> tell(id, View::showStatus));
      targetCheck.within(Math.max(0, checkedNanos + targetGapNanos() - parts.loop().nanos()));
    }
    if (!now.getConfirmedList().containsAll(before.getConfirmedList())) {
      parts.loop().schedule(Copies.GRACE_NANOS, this::showUnconfirmed);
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
      long gapNanos = targetGapNanos();
      targetCheck.after(gapNanos);
      long startNanos = parts.loop().nanos();
      BooleanSupplier wanted = () -> parts.loop().nanos() - startNanos < gapNanos;
      checkedNanos = startNanos;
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
        targets.learn(some, wanted, () -> some.forEach(id -> tell(id, View::showStatus)));
      }
    }
  }

  /** Or a node that has fallen far behind would spend its loop on asking how far. */
  private long targetGapNanos() {
    return TARGET_GAP_NANOS * (1 + catchingUp.size() / TARGETS_PER_QUESTION);
  }

  /** Whether opening it needs no wait for the disk. If it does, {@code later} runs after. */
  boolean isAtHand(String account, String conversation, Runnable later) {
    return ledger
        .readAhead()
        .has(Need.documentFor(conversation, account), ReadAhead.Haste.LIVE, later);
  }

  Pool openDocuments() {
    return limits.openDocuments();
  }

  public Strangers strangers() {
    return limits.quotas().strangers;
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
          return new View(parts, limits, owner, copy);
        });
  }

  private void tell(String conversation, Consumer<View> news) {
    View view = views.get(conversation);
    if (view != null) {
      news.accept(view);
    }
  }

  private final class Owner implements View.Owner {
    @Override
    public Status status(ConversationCopy copy, long shown) {
      Status status = copies.status(copy, shown);
      if (status.getState() == Status.State.CATCHING_UP) {
        catchingUp.add(copy.id());
        targetCheck.within(targetGapNanos());
      } else {
        catchingUp.remove(copy.id());
      }
      return status;
    }

    @Override
    public Reports reports() {
      return reports;
    }

    @Override
    public void closed(ConversationCopy copy) {
      views.remove(copy.id());
      catchingUp.remove(copy.id());
      leadership.watches().remove(copy);
    }
  }
}
