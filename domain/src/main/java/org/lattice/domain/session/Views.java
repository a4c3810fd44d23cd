package org.lattice.domain.session;

import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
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
import org.lattice.domain.current.Copies;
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
  private static final ByteString RECOVERY = ByteString.copyFrom(Keys.RECOVERY.of());

  private final SessionParts parts;
  private final Ledger ledger;
  private final Leadership leadership;
  private final View.Limits limits;
  private final View.Owner owner = new Owner();
  private final Reports reports;
  private final Copies copies;
  private final Statuses statuses;
  private final Map<String, View> views = new LinkedHashMap<>();

  /** By group, the accounts that the command being applied concerns. The group itself means all. */
  private final SetMultimap<String, String> regrouped = LinkedHashMultimap.create();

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
    this.statuses = new Statuses(parts);
    // By the turn after a barrier, the viewers whose tokens had ended have left.
    this.reports =
        new Reports(loop, task -> parts.barrier(() -> loop.execute(task)), leadership::share);
  }

  /** About how many of them wait for a long check of their history. */
  public int unloaded() {
    return parts.backlogs().unloaded();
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
  public void erased(ConversationCopy copy) {
    tell(
        copy.id(),
        view -> {
          if (view.isErased()) {
            view.erased();
          } else {
            view.showStatus();
          }
        });
  }

  @Override
  public void stopChanged(ConversationCopy copy) {
    tell(copy.id(), View::stopChanged);
  }

  @Override
  public void applied(Command command) {
    if (!regrouped.isEmpty()) {
      judgeRegrouped();
    }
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
  public void regrouped(String group, @Nullable String address) {
    regrouped.put(group, address == null ? group : address);
  }

  /** Once for all of a command's changes, since a directory sends them by the hundred. */
  private void judgeRegrouped() {
    SetMultimap<String, String> changed = ImmutableSetMultimap.copyOf(regrouped);
    regrouped.clear();
    for (View view : List.copyOf(views.values())) {
      for (String group : view.copy().hasGroups() ? changed.keySet() : Set.<String>of()) {
        if (view.copy().locals().contains(group)) {
          view.regrouped(
              changed.containsEntry(group, group) ? _ -> true : changed.get(group)::contains);
        }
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
    statuses.health(before, now);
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
    return of(conversation, false);
  }

  /** {@code wasWatched} at another node a moment ago, so that its host still sends it at once. */
  View of(String conversation, boolean wasWatched) {
    View view = views.get(conversation);
    if (view == null) {
      ConversationCopy copy = ledger.conversation(conversation);
      leadership.watches().add(copy, wasWatched);
      view = new View(parts, limits, owner, copy);
      views.put(conversation, view);
      statuses.add(view);
    }
    return view;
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
      tell(
          copy.id(),
          view -> statuses.setCatchingUp(view, status.getState() == Status.State.CATCHING_UP));
      return status;
    }

    @Override
    public Reports reports() {
      return reports;
    }

    @Override
    public void closed(ConversationCopy copy) {
      tell(copy.id(), statuses::remove);
      views.remove(copy.id());
      leadership.watches().remove(copy);
    }
  }
}
