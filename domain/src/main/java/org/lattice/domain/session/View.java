package org.lattice.domain.session;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Blanks;
import org.lattice.document.Controls;
import org.lattice.document.Conversation;
import org.lattice.document.Group;
import org.lattice.document.Levels;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.document.WriterId;
import org.lattice.domain.budget.Loads;
import org.lattice.domain.budget.Pool;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Documents;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Veils;
import org.lattice.domain.passage.ToGateway;
import org.lattice.domain.presence.Reports;
import org.lattice.domain.presence.Room;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.tracing.Tracing;
import org.lattice.platform.Alarm;
import org.lattice.platform.meter.Probe;
import org.lattice.platform.meter.Stage;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Version;
import org.lattice.protocol.proto.ClientProto.Closed;
import org.lattice.protocol.proto.ClientProto.Cursors;
import org.lattice.protocol.proto.ClientProto.ServerMessage;
import org.lattice.protocol.proto.ClientProto.Status;

/**
 * One conversation as this node shows it. {@code shown} only ever moves forward, one version after
 * another, and never past the checked document; every live viewer stands exactly there.
 */
final class View implements Room.Audience, ConversationCopy.Reader {
  /** More than this is checked in steps. */
  static final int PROMPT_VERSIONS = 256;

  private static final long STEP_NANOS = MILLI;
  private static final long LINGER_NANOS = SECOND;
  private static final long LOAD_PAUSE_NANOS = 100 * MILLI;

  private final SessionParts parts;
  private final Limits limits;
  private final Owner owner;
  private final Ledger ledger;
  private final ConversationCopy copy;
  private final Submissions submissions;
  private final Admission admission;
  private final Set<Viewer> viewers = new LinkedHashSet<>(4);
  private final LiveViewers live = new LiveViewers();
  private final Holders holders;
  private final Backlog backlog;
  private final Alarm housekeeping;

  /** -1 until the document is loaded. */
  private long shown = -1;

  private ByteString shownHash = ByteString.EMPTY;

  /** The copy's last retreat that {@link #shown} has followed. */
  private long retreatIndex;

  private boolean working;

  /** The copy's version when that work began. */
  private long workingFrom;

  private Documents.@Nullable FailedCheck failure;
  private Status status;

  /** The copy's version when it last became live. */
  private long liveFrom;

  /** Some viewer has yet to be brought that far, and told. */
  private boolean owesLive;

  private @Nullable Room room;

  /** The node's limits, which all its views share. */
  record Limits(Quotas quotas, Pool openDocuments, Loads loads) {}

  interface Owner {
    /** {@code shown} is how far its viewers have been brought while it was catching up. */
    Status status(ConversationCopy copy, long shown);

    /** The way of its viewers' cursors to the other nodes and domains. */
    Reports reports();

    /** Nobody uses the view any more. */
    void closed(ConversationCopy copy);
  }

  View(SessionParts shared, Limits limits, Owner owner, ConversationCopy copy) {
    this.parts = shared.attempting(this::fail);
    this.limits = limits;
    this.owner = owner;
    this.ledger = parts.ledger();
    this.copy = copy;
    this.submissions = new Submissions(parts, limits.quotas(), this);
    this.admission = new Admission(parts, this);
    this.holders = new Holders(limits.openDocuments(), ledger.cache(), copy, this::turnAway);
    this.backlog = new Backlog(parts, this::queue, this::step, this::uncheckedPerViewer);
    this.housekeeping = new Alarm(parts.loop(), this::keepHouse);
    this.status = owner.status(copy, copy.version());
    ledger.cache().pin(copy);
    copy.setReader(this);
    housekeeping.after(LINGER_NANOS);
  }

  /** Starts on the document, which is left on disk until someone needs it. */
  void load() {
    if (working) {
      backlog.review();
    } else if (shown < 0) {
      work();
    }
  }

  ConversationCopy copy() {
    return copy;
  }

  Submissions submissions() {
    return submissions;
  }

  LiveViewers live() {
    return live;
  }

  Holders holders() {
    return holders;
  }

  /** Runs {@code done} once the status is true of what a new viewer is shown. */
  void prepareOpen(String address, Runnable done) {
    if (status.getTarget() > copy.version()) {
      done.run(); // It says that it is behind.
      return;
    }
    parts
        .copies()
        .catchUp(
            parts.loop(),
            List.of(copy.id()),
            address,
            () -> {
              if (!copy.hosted() && !viewers.isEmpty()) {
                showStatus();
              }
              done.run();
            });
  }

  @Override
  public boolean isWatched() {
    return viewers.stream()
        .anyMatch(viewer -> viewer.state != Viewer.State.SYNCING && viewer.asStranger == null);
  }

  /** Why the account cannot open it now, or null if it can. */
  @Nullable String refusal(String account) {
    return ledger.access().wasInvited(copy, account)
        ? holders.refusal(account)
        : holders.refusalOfStranger(account);
  }

  long shown() {
    return shown;
  }

  /** The document at the version shown, or null while it is being loaded. */
  @Override
  public @Nullable Conversation document() {
    Conversation document = shown < 0 ? null : ledger.documents().of(copy);
    return document != null
            && document.version() == shown
            && Blanks.agree(document.hash(), shownHash)
        ? document
        : null;
  }

  @Override
  public int viewerCount() {
    return viewers.size();
  }

  /** Made when the first cursor appears. */
  Room room() {
    load();
    if (room == null) {
      room = new Room(parts.loop(), copy.id(), this, owner.reports());
    }
    return room;
  }

  void newLeader() {
    submissions.sendAgain();
    if (room != null) {
      room.newLeader();
    }
  }

  @Override
  public void show(Cursors cursors, long delayNanos, boolean repeat) {
    live.send(new ToGateway.Presence(cursors, delayNanos, repeat));
  }

  void add(Viewer viewer) {
    viewers.add(viewer);
    String address = viewer.session.address();
    if (ledger.access().wasInvited(copy, address)) {
      holders.add(address);
    } else {
      viewer.asStranger = holders.claimForStranger(address);
    }
    if (room != null) {
      room.entered();
    }
    admission.add(viewer);
  }

  /** A stranger has been invited, or is the creator. It is closed if the document is too much. */
  void enrol(Viewer viewer) {
    if (holders.refusal(viewer.session.address()) != null) {
      viewer.close(Closed.Cause.TOO_MANY);
    } else if (viewer.asStranger != null) {
      viewer.asStranger.set(0);
      viewer.asStranger = null;
      holders.add(viewer.session.address());
    }
  }

  void remove(Viewer viewer) {
    viewers.remove(viewer);
    if (viewer.asStranger != null) {
      viewer.asStranger.set(0);
    } else {
      holders.remove(viewer.session.address());
    }
    admission.remove(viewer);
    if (room != null) {
      room.left(viewer);
    }
    mayBeUnused();
  }

  void mayBeUnused() {
    housekeeping.within(LINGER_NANOS);
  }

  @Override
  public void held(WriterId writer) {
    submissions.pump(writer);
  }

  @Override
  public void refresh() {
    if (!parts.loop().attempt(this::showNews)) {
      fail();
    }
  }

  private void showNews() {
    if (working) {
      backlog.review();
      return;
    }
    if (isLong()) {
      work();
      return;
    }
    Stage stage = parts.loop().meters().stage("check_and_show");
    stage.begin(copy.version());
    while (check()) {
      // A round's segments are checked together, and shown as one update.
    }
    show();
    stage.end(copy.version());
  }

  boolean isErased() {
    return copy.isErased() || Veils.of(ledger, copy.id()) == Veils.WHOLE;
  }

  /** Whether the account may be told that the conversation is erased. */
  boolean isErasedFor(String address) {
    return isErased() && ledger.access().tookPart(copy, address);
  }

  /** A stranger is told no more than before. */
  void erased() {
    for (Viewer viewer : List.copyOf(viewers)) {
      if (viewer.asStranger == null) {
        viewer.close(Closed.Cause.REMOVED);
      }
    }
    submissions.sendAgain();
  }

  void stopChanged() {
    failure = null;
    admission.historyCut();
    showStatus();
    refresh();
  }

  void showStatus() {
    updateStatus(false);
  }

  /** Good news is the leader's, so it waits until this node is {@code synced} with the leader. */
  private void updateStatus(boolean synced) {
    boolean lagging = status.getState() != Status.State.LIVE && shown >= 0 && working;
    Status now = owner.status(copy, lagging ? shown : copy.version());
    if (now.getState() == Status.State.LIVE && status.getState() != Status.State.LIVE) {
      if (!synced && !copy.hosted()) {
        parts.barrier(
            () -> {
              if (equals(copy.reader())) {
                updateStatus(true);
              }
            });
        return;
      }
      liveFrom = copy.version();
    }
    if (!now.equals(status)) {
      status = now;
      viewers.forEach(this::showStatus);
    } else {
      admission.showStatus();
    }
  }

  void showStatus(Viewer viewer) {
    if (viewer.state == Viewer.State.SYNCING) {
      return;
    }
    boolean entitled =
        viewer.state != Viewer.State.WAITING || viewer.resumed || admission.takesPart(viewer);
    Status now = entitled ? withGroups(viewer) : parts.copies().hostStatus(copy).build();
    boolean known =
        viewer.status == null
            ? now.getState() == Status.State.LIVE
                && now.getVouchedCount() == 0
                && now.getGroupsCount() == 0
                && now.getHostsWordThrough() == 0
            : now.equals(viewer.status);
    if (!known && entitled && isTooSoonForLive(viewer)) {
      owesLive = true;
    } else if (!known) {
      viewer.status = now;
      viewer.tell(ServerMessage.newBuilder().setStatus(now));
    }
  }

  private Status withGroups(Viewer viewer) {
    List<String> groups = ledger.groups().namedOf(copy, viewer.session.address());
    return groups.isEmpty() ? status : status.toBuilder().addAllGroups(groups).build();
  }

  /** These accounts may have joined or left one of its groups, of which no version tells. */
  void regrouped(Predicate<String> accounts) {
    for (Viewer viewer : List.copyOf(viewers)) {
      String address = viewer.session.address();
      if (!accounts.test(address)) {
        continue;
      }
      boolean isIn = viewer.resumed || viewer.state == Viewer.State.LIVE;
      if (isIn && !copy.locals().contains(address) && !ledger.access().lists(copy, address)) {
        viewer.close(Closed.Cause.REMOVED);
      } else {
        showStatus(viewer);
      }
    }
    admission.admitAll();
  }

  /** One who was told of trouble hears that it is over only after all that it held up. */
  private boolean isTooSoonForLive(Viewer viewer) {
    long reached =
        switch (viewer.state) {
          case RESUMING -> viewer.position;
          case WAITING -> viewer.resumes() ? viewer.open.getVersion() : Math.max(0, shown);
          default -> shown;
        };
    return status.getState() == Status.State.LIVE
        && viewer.status != null
        && viewer.status.getState() != Status.State.LIVE
        && reached < Math.min(liveFrom, copy.version());
  }

  /** Whether what the host has can be expected to arrive. */
  boolean isFollowing() {
    return isCatchingUp() || status.getState() == Status.State.LIVE;
  }

  boolean isCatchingUp() {
    return status.getState() == Status.State.CATCHING_UP;
  }

  private void work() {
    workingFrom = working ? workingFrom : copy.version();
    working = true;
    backlog.start();
  }

  /** One that is typed in faster than a cold one is checked would never catch up among those. */
  private Backlogs.Queue queue() {
    if (isLargeAndUnloaded()) {
      return Backlogs.Queue.COLD;
    }
    if (shown < 0 && !isLong()) {
      return Backlogs.Queue.SHORT;
    }
    if (admission.waiting() < viewers.size()) {
      return Backlogs.Queue.WATCHED;
    }
    boolean grows = !holders.isEmpty() && copy.version() - workingFrom > PROMPT_VERSIONS;
    return grows || submissions.needDocument() ? Backlogs.Queue.TYPED : Backlogs.Queue.COLD;
  }

  private long uncheckedPerViewer() {
    return copy.unchecked() / Math.max(1, viewers.size());
  }

  private boolean isLong() {
    return copy.unchecked() > PROMPT_VERSIONS || isLargeAndUnloaded();
  }

  private boolean step() {
    if (!copy.pinned() || (shown < 0 && holders.isEmpty() && isLargeAndUnloaded())) {
      working = false;
      return false;
    }
    if (!ledger.documents().mayAdvance(copy, this::work)) {
      return false;
    }
    if (!holders.isEmpty() && !holders.mayLoad(limits.loads())) {
      parts.loop().schedule(LOAD_PAUSE_NANOS, this::work);
      return false;
    }
    // An update for each segment would cost a crowd more than keeping up does.
    long endNanos = parts.loop().nanos() + STEP_NANOS;
    long endUnchecked = copy.unchecked() - PROMPT_VERSIONS;
    do {
      working = check();
    } while (working
        && failure == null
        && copy.unchecked() > endUnchecked
        && parts.loop().nanos() - endNanos < 0);
    show();
    return working;
  }

  @Override
  public void reweigh() {
    holders.reweigh();
  }

  @Override
  public void unloading() {
    logChecked();
    shown = -1;
  }

  private boolean isLargeAndUnloaded() {
    return copy.unloadedWeight() >= Loads.LARGE_BYTES;
  }

  /** The account has too much open. It loses nothing, and may come back. */
  private void turnAway(String account, String reason) {
    for (Viewer viewer : List.copyOf(viewers)) {
      if (viewer.session.address().equals(account)) {
        viewer.close(Closed.Cause.TOO_MANY);
      }
    }
    submissions.defer(account, reason);
  }

  /** Work on the conversation has thrown. Its clients lose nothing, and may come back. */
  private void fail() {
    working = false;
    List.copyOf(viewers).forEach(viewer -> viewer.close(Closed.Cause.TOO_MANY));
    submissions.deferAll("the server failed on this conversation; its log says why");
    if (equals(copy.reader())) {
      mayBeUnused();
    }
  }

  /** Checks one more segment. Returns whether more remain. */
  private boolean check() {
    if (failure != null && ledger.documents().of(copy).version() >= failure.goodVersion()) {
      return false;
    }
    try {
      return ledger.documents().advance(copy);
    } catch (Documents.FailedCheck failed) {
      failure = failed;
      parts.leadership().send(failed.remedy());
      housekeeping.within(LINGER_NANOS);
      return true;
    }
  }

  private void show() {
    Conversation document = ledger.documents().of(copy);
    if (document.version() < shown && !copy.hosted() && retreatIndex == copy.retreatIndex()) {
      return;
    }
    retreatIndex = copy.retreatIndex();
    shown = Math.min(shown, document.version());
    holders.reweigh();
    boolean first = shown < 0;
    if (first || (admission.waiting() == viewers.size() && submissions.isEmpty())) {
      shown = document.version();
      shownHash = document.hash();
    }
    ByteString held = ledger.histories().hashAt(copy, shown);
    if (!Blanks.agree(held, shownHash)) {
      // What was shown here was cut with a bad block, and the host then sent another history.
      List.copyOf(viewers).forEach(viewer -> viewer.close(Closed.Cause.DIVERGED));
      shownHash = held;
    }
    List<Version> versions = new ArrayList<>();
    while (shown < document.version()) {
      Segment segment = ledger.histories().after(copy, shown);
      List<Version> next = segment.versionsAfter(shown);
      versions.addAll(next.subList(0, (int) Math.min(next.size(), document.version() - shown)));
      Version last = versions.getLast();
      shown = last.number();
      shownHash = last.hash();
      if (shown == document.version() || last.endsSegment() || versions.size() >= PROMPT_VERSIONS) {
        publish(versions, document);
        versions = new ArrayList<>();
      }
    }
    submissions.shown(first);
    admission.admitAll();
    if (owesLive) {
      owesLive = false;
      viewers.forEach(this::showStatus);
    }
  }

  /** Only the last of the versions may remove anyone, or raise the rule level. */
  private void publish(List<Version> versions, Conversation document) {
    if (versions.getFirst().number() == 1) {
      // A creator is let in before the conversation exists, and someone else may have been quicker.
      String creator = versions.getFirst().writer().author();
      for (Viewer viewer : List.copyOf(viewers)) {
        String address = viewer.session.address();
        if (viewer.state == Viewer.State.LIVE
            && !address.equals(creator)
            && !mayFollow(address, document, 0)) {
          viewer.close(Closed.Cause.NOT_FOUND);
        }
      }
    }
    Tracing.mark(parts.loop().meters().trace(), Probe.SHOWN, versions);
    if (Levels.isRaise(versions.getLast().entry().delta())) {
      dismissOutdated(document);
    }
    if (copy.hasGroups() && versions.stream().anyMatch(View::addsNamedGroup)) {
      viewers.forEach(this::showStatus);
    }
    if (!live.isEmpty()) {
      ByteString frame = Messages.encodeUpdate(copy.id(), versions);
      live.send(new ToGateway.Update(copy.id(), frame, shown, shownHash, areLocal(versions)));
    }
    submissions.saved(versions);
    for (Op op : versions.getLast().entry().ops()) {
      if (op instanceof Op.RemoveParticipant || Controls.bannedBy(op) != null) {
        dismiss(op, document);
      }
    }
  }

  private static boolean addsNamedGroup(Version version) {
    return version.entry().ops().stream()
        .anyMatch(op -> op instanceof Op.SetParticipant set && Group.isNamed(set.address()));
  }

  /** Those who are still waiting are judged when they are admitted. */
  private void dismissOutdated(Conversation document) {
    for (Viewer viewer : List.copyOf(viewers)) {
      boolean isShown = viewer.state == Viewer.State.LIVE || viewer.state == Viewer.State.RESUMING;
      if (isShown && !viewer.session.knowsRulesOf(document)) {
        viewer.close(Closed.Cause.OUTDATED);
      }
    }
  }

  private boolean areLocal(List<Version> versions) {
    boolean local = copy.hosted();
    for (int i = 0; local && i < versions.size(); i++) {
      local = Names.isAt(versions.get(i).writer().author(), copy.host());
    }
    return local;
  }

  /** One who has been added again since stays, if what lies between is theirs to read. */
  private void dismiss(Op removal, Conversation document) {
    for (Viewer viewer : List.copyOf(viewers)) {
      String address = viewer.session.address();
      // One that is still resuming ends when it gets there.
      if (viewer.state == Viewer.State.LIVE
          && Admission.mayShutOut(removal, address)
          && !mayFollow(address, document, shown)) {
        viewer.close(Closed.Cause.REMOVED);
      }
    }
  }

  private boolean mayFollow(String address, Conversation document, long after) {
    return ledger.access().admits(copy, document, address)
        && ledger.access().mayRead(copy, address, after);
  }

  private void keepHouse() {
    if (viewers.isEmpty() && submissions.isEmpty() && !working) {
      retire();
    } else if (failure != null || viewers.isEmpty()) {
      if (failure != null) {
        parts.leadership().send(failure.remedy());
      }
      housekeeping.after(LINGER_NANOS);
    }
  }

  private void retire() {
    ledger.cache().unpin(copy);
    copy.setReader(null);
    owner.closed(copy);
    logChecked();
    ledger.cache().keepDocument(copy);
  }

  private void logChecked() {
    if (!copy.hosted() && shown > copy.checked() && document() != null) {
      // No later check by another node may now cut what was shown here.
      parts
          .leadership()
          .send(Command.newBuilder().setConversation(copy.id()).setChecked(shown).build());
    }
  }
}
