package org.lattice.domain.session;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.lattice.document.Blanks;
import org.lattice.document.Controls;
import org.lattice.document.Conversation;
import org.lattice.document.Crowd;
import org.lattice.document.ErasedMessages;
import org.lattice.document.Group;
import org.lattice.document.Leap;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.document.WriterId;
import org.lattice.domain.current.HostQuestion;
import org.lattice.domain.current.Targets;
import org.lattice.domain.current.Waits;
import org.lattice.domain.ledger.Access;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.DomainLevels;
import org.lattice.domain.ledger.ErasedHashes;
import org.lattice.domain.ledger.Erasures;
import org.lattice.domain.session.Viewer.State;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Version;
import org.lattice.protocol.proto.ClientProto;
import org.lattice.protocol.proto.ClientProto.Closed;
import org.lattice.protocol.proto.ClientProto.Resumed;
import org.lattice.protocol.proto.ClientProto.ServerMessage;
import org.lattice.protocol.proto.ClientProto.Snapshot;

/**
 * Takes a view's new viewers from Open to live. Each starts no earlier than the domain's latest
 * commit, so a reload through another node never goes back. One who does not take part is told
 * nothing that depends on the conversation.
 */
final class Admission {

  private static final int FIRST_FORMAT = 6;
  private static final long MOST_JOINED_BYTES = 32 << 10;
  private static final long READER_PAUSE_NANOS = 20 * MILLI;
  private static final long SNAPSHOT_PAUSE_NANOS = 200 * MILLI;

  /** No news tells that a host is no longer trusted, or that a recovery is over. */
  private static final long SILENCE_NANOS = 2 * SECOND;

  private final SessionParts parts;
  private final Targets targets;
  private final View view;
  private final ConversationCopy copy;
  private final Set<Viewer> waiting = new LinkedHashSet<>(2);
  private final Access access;
  private final Waits.Wait news;

  Admission(SessionParts parts, View view) {
    this.parts = parts;
    this.targets = parts.copies().targets();
    this.view = view;
    this.copy = view.copy();
    this.access = parts.ledger().access();
    this.news = parts.copies().newWait(parts.loop(), List.of(copy.id()), this::admitAll);
  }

  /** How many viewers have been shown nothing yet. */
  int waiting() {
    return waiting.size();
  }

  void add(Viewer viewer) {
    waiting.add(viewer);
    if (!viewer.resumes() && viewer.asStranger == null) {
      view.load();
    }
    if (viewer.carriesOn) {
      parts.barrier(() -> synced(viewer)); // Its status is kept fresh as any live viewer's is.
      return;
    }
    if (parts.leadership().health().getBehindList().contains(copy.host())) {
      parts.leadership().want(copy.id());
    }
    targets.learn(
        List.of(copy.id()),
        () -> viewer.state == State.SYNCING,
        () -> {
          if (targets.mayBeBehind(copy.id()) || view.isCatchingUp()) {
            view.showStatus();
          }
          view.prepareOpen(viewer.session.address(), () -> parts.barrier(() -> synced(viewer)));
        });
  }

  private void synced(Viewer viewer) {
    if (viewer.state == State.SYNCING) {
      viewer.state = State.WAITING;
      viewer.needs = copy.version();
      if (viewer.asStranger == null && missedNothing(viewer)) {
        view.showStatus(viewer);
        sendResumed(viewer);
        viewer.admittedAt = copy.version();
      }
      admit(viewer);
    }
  }

  void remove(Viewer viewer) {
    waiting.remove(viewer);
  }

  void showStatus() {
    waiting.forEach(view::showStatus);
  }

  void historyCut() {
    for (Viewer viewer : waiting) {
      viewer.needs = Math.min(viewer.needs, copy.version());
    }
  }

  void admitAll() {
    if (!waiting.isEmpty()) {
      List.copyOf(waiting).forEach(this::admit);
    }
  }

  /**
   * When a node fails, thousands of its clients resume here at once, and few have missed anything.
   * They already hold the head, so they can wait for the next change before anything is loaded.
   */
  private boolean missedNothing(Viewer viewer) {
    return viewer.open.getVersion() == copy.version()
        && access.lists(copy, viewer.session.address())
        && viewer.open.getHash().equals(copy.hash());
  }

  private void sendResumed(Viewer viewer) {
    if (!viewer.resumed) {
      viewer.resumed = true;
      Resumed.Builder resumed =
          Resumed.newBuilder().setConversation(copy.id()).setVersion(viewer.open.getVersion());
      viewer.tell(ServerMessage.newBuilder().setResumed(resumed));
    }
  }

  private void admit(Viewer viewer) {
    String address = viewer.session.address();
    boolean creating = viewer.open.getCreate() && copy.hosted() && copy.version() == 0;
    if (viewer.state == State.WAITING
        && viewer.asStranger != null
        && (creating || access.wasInvited(copy, address))) {
      view.enrol(viewer);
    }
    if (viewer.state != State.WAITING) {
      return;
    }
    view.showStatus(viewer);
    if (viewer.asStranger != null) {
      turnAway(viewer, copy.version());
      return;
    }
    if (!viewer.resumed) {
      view.load();
    }
    Conversation document = view.document();
    if (document == null || document.version() < viewer.needs) {
      return;
    }
    boolean admitted = creating || (access.admits(copy, document, address) && hasStayed(viewer));
    if (!admitted && !viewer.resumed) {
      turnAway(viewer, document.version());
    } else if (!viewer.session.knowsRulesOf(document)) {
      viewer.close(Closed.Cause.OUTDATED);
    } else if (document.version() < viewer.open.getVersion()) {
      awaitVersion(viewer, document);
    } else if (awaitsRest(viewer, document) || Erasures.isBack(parts.ledger(), copy.id())) {
      news.atMost(SILENCE_NANOS);
    } else if (viewer.resumes() || viewer.session.takesSnapshot(document)) {
      waiting.remove(viewer);
      viewer.admittedAt = admitted ? document.version() : viewer.admittedAt;
      start(viewer, document, admitted);
      if (viewer.state != State.GONE) {
        view.showStatus(viewer);
      }
    } else {
      news.atMost(SNAPSHOT_PAUSE_NANOS);
    }
  }

  /** Closes one whom the history up to a version does not admit, unless more of it may. */
  private void turnAway(Viewer viewer, long version) {
    if (mayBeWithheld(viewer)
        || (!askHost(viewer).allowsDenial(version)
            && !(copy.stop() != null && takesPart(viewer)))) {
      news.atMost(SILENCE_NANOS);
    } else if (!viewer.resumes() || viewer.open.getVersion() == 0) {
      viewer.close(Closed.Cause.NOT_FOUND);
    } else {
      // A restore may have lost the invitation, or the whole conversation.
      boolean lost = viewer.asStranger != null && parts.ledger().cache().restores().any();
      viewer.close(lost ? Closed.Cause.DIVERGED : Closed.Cause.REMOVED);
    }
  }

  private boolean mayBeWithheld(Viewer viewer) {
    return viewer.asStranger != null
        && viewer.resumes()
        && viewer.open.getVersion() > 0
        && DomainLevels.mayBeWithheld(parts.ledger(), copy);
  }

  /** Whether the viewer may know of the copy, which need not hold its invitation yet. */
  boolean takesPart(Viewer viewer) {
    return access.lists(copy, viewer.session.address())
        || (viewer.question != null && viewer.question.takesPart());
  }

  /** One whose invitation had to be fetched starts at the host's head, not at that invitation. */
  private boolean awaitsRest(Viewer viewer, Conversation document) {
    return viewer.question != null
        && viewer.open.getVersion() == 0
        && !viewer.question.endsBy(document.version())
        && view.isFollowing();
  }

  /**
   * A version that once was, and that the host lacks, would be given to another entry. The host's
   * head counts only once it is checked, since it may be a raise, beyond which nothing is named.
   */
  private void awaitVersion(Viewer viewer, Conversation document) {
    if (viewer.open.getVersion() <= copy.version()) {
      return;
    }
    boolean hostLacksIt = askHost(viewer).endsBy(document.version());
    if (hostLacksIt
        && copy.stop() == null
        && (viewer.resumes() || parts.ledger().cache().restores().any())) {
      viewer.close(Closed.Cause.DIVERGED);
    } else if (!hostLacksIt) {
      news.atMost(SILENCE_NANOS);
    }
  }

  private HostQuestion askHost(Viewer viewer) {
    if (viewer.question == null) {
      Runnable answered = parts.loop().guard(() -> admit(viewer));
      viewer.question =
          parts
              .copies()
              .ask(copy, viewer.session.address(), () -> viewer.state == State.WAITING, answered);
    }
    return viewer.question;
  }

  private void start(Viewer viewer, Conversation document, boolean admitted) {
    if (!viewer.resumes()) {
      Snapshot.Builder snapshot =
          Snapshot.newBuilder()
              .setConversation(copy.id())
              .setVersion(document.version())
              .setHash(document.hash())
              .setAuthorships(document.authorships());
      ByteString content;
      if (omitsParticipants(viewer, document)) {
        content = document.contentWithoutParticipants();
        snapshot
            .setOmittedParticipants(document.participants().size())
            .setRole(Crowd.roleOf(document, viewer.session.address()));
      } else {
        content = document.content();
      }
      viewer.showDocument(Messages.encode(snapshot.build(), content), document);
      return;
    }
    long version = viewer.open.getVersion();
    if (!viewer.resumed && !access.mayRead(copy, viewer.session.address(), version)) {
      viewer.close(Closed.Cause.REMOVED);
      return;
    }
    ByteString hash = viewer.open.getHash();
    // An erasure that overtakes a viewer who was on this history a moment ago changes nothing.
    boolean overtaken =
        (viewer.resumed || viewer.open.getContinues())
            && ErasedHashes.at(parts.ledger(), document, version).equals(Blanks.UNKNOWN);
    if (!Blanks.isStandIn(hash)
        && !overtaken
        && !ErasedHashes.isOurs(parts.ledger(), document, version, hash::equals)) {
      viewer.close(Closed.Cause.DIVERGED);
      return;
    }
    boolean straightAfterResumed = !viewer.resumed;
    sendResumed(viewer);
    if (admitted
        && straightAfterResumed
        && viewer.open.getWriter() != 0
        && Leap.pays(document, version)
        && viewer.session.takesSnapshot(document)) {
      leap(viewer, document);
      return;
    }
    viewer.position = version;
    if (version == view.shown()) {
      viewer.goLive();
    } else {
      viewer.state = State.RESUMING;
      if (view.shown() - version <= View.PROMPT_VERSIONS) {
        parts.promptly(() -> resume(viewer));
      } else {
        parts.inSteps(() -> resume(viewer));
      }
    }
  }

  /** A copy of 0.5.0 could not list them, and a member's client needs its groups' roles. */
  private boolean omitsParticipants(Viewer viewer, Conversation document) {
    return viewer.open.getMayOmitParticipants()
        && document.participants().size() > Crowd.MOST_LISTED
        && !copy.hasGroups()
        && document.role(viewer.session.address()) != null
        && parts.ledger().format() >= FIRST_FORMAT;
  }

  private void leap(Viewer viewer, Conversation document) {
    WriterId writer = new WriterId(viewer.session.address(), viewer.open.getWriter());
    ClientProto.Leap.Builder leap =
        ClientProto.Leap.newBuilder()
            .setConversation(copy.id())
            .setAfter(viewer.open.getVersion())
            .setVersion(document.version())
            .setHash(document.hash())
            .setAuthorships(document.authorships())
            .setNumber(document.lastNumber(writer))
            .addAllUnseen(Leap.unseen(document, writer, viewer.open.getVersion()));
    viewer.showDocument(Messages.encode(leap.build(), document.content()), document);
  }

  /** Sends one more update of what the viewer missed, as fast as it reads. */
  private boolean resume(Viewer viewer) {
    if (viewer.state != State.RESUMING) {
      return false;
    }
    Conversation document = view.document();
    // After a cut, the history below what was shown may be new and unchecked.
    if (!viewer.session.takesHistory() || document == null) {
      parts.loop().schedule(READER_PAUSE_NANOS, () -> parts.inSteps(() -> resume(viewer)));
      return false;
    }
    List<Version> next = missedAfter(viewer.position);
    int removal =
        access.admits(copy, document, viewer.session.address()) && hasStayed(viewer)
            ? -1
            : Iterables.indexOf(next, version -> removes(version, viewer));
    next = removal < 0 ? next : next.subList(0, removal + 1);
    viewer.showMissed(viewer.position < copy.hiddenBefore() ? blank(next, document) : next);
    if (removal >= 0) {
      viewer.close(Closed.Cause.REMOVED);
      return false;
    }
    if (viewer.position == view.shown()) {
      viewer.goLive();
    }
    view.showStatus(viewer);
    return viewer.state == State.RESUMING;
  }

  /**
   * A busy conversation has a segment for each round. Sent one by one, they cost a crowd of viewers
   * more than a full node has, and none would catch up. See journal/loads-at-their-limits.md.
   */
  private List<Version> missedAfter(long position) {
    List<Version> missed = new ArrayList<>();
    long bytes = 0;
    for (long at = position; at < view.shown(); at = position + missed.size()) {
      Segment segment = parts.ledger().histories().after(copy, at);
      bytes += segment.entryBytes();
      boolean standsAlone = segment.isBlank() || at < copy.hiddenBefore();
      if (!missed.isEmpty() && (standsAlone || bytes > MOST_JOINED_BYTES)) {
        break;
      }
      List<Version> next = segment.versionsAfter(at);
      missed.addAll(next.subList(0, (int) Math.min(next.size(), view.shown() - at)));
      if (standsAlone || missed.getLast().endsSegment() || missed.size() >= View.PROMPT_VERSIONS) {
        break;
      }
    }
    return missed;
  }

  /** As they will be once this node has made them blank. */
  private static List<Version> blank(List<Version> versions, Conversation document) {
    ErasedMessages erased = document.erased();
    List<Version> shown = new ArrayList<>(versions.size());
    for (Version version : versions) {
      long number = version.number();
      shown.add(
          erased.covers(number)
              ? new Version(
                  number,
                  Blanks.of(version.entry(), id -> erased.covers(number, id)),
                  Blanks.UNKNOWN,
                  null)
              : version);
    }
    return shown;
  }

  /** One who was removed after being let in, and added again, may not see what lies between. */
  private boolean hasStayed(Viewer viewer) {
    return !viewer.resumed || access.mayRead(copy, viewer.session.address(), viewer.admittedAt);
  }

  private static boolean removes(Version version, Viewer viewer) {
    return version.number() > viewer.admittedAt
        && version.entry().ops().stream().anyMatch(op -> mayShutOut(op, viewer.session.address()));
  }

  static boolean mayShutOut(Op op, String address) {
    return op instanceof Op.RemoveParticipant(String gone)
        ? gone.equals(address) || (Group.is(gone) && Names.isAt(gone, Names.domainOf(address)))
        : address.equals(Controls.bannedBy(op));
  }
}
