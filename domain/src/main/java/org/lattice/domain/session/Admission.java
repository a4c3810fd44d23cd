package org.lattice.domain.session;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.lattice.document.Conversation;
import org.lattice.document.Leap;
import org.lattice.document.WriterId;
import org.lattice.domain.lead.Targets;
import org.lattice.domain.ledger.Access;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.session.Viewer.State;
import org.lattice.platform.Alarm;
import org.lattice.protocol.Version;
import org.lattice.protocol.proto.ClientProto;
import org.lattice.protocol.proto.ClientProto.Closed;
import org.lattice.protocol.proto.ClientProto.Resumed;
import org.lattice.protocol.proto.ClientProto.ServerMessage;
import org.lattice.protocol.proto.ClientProto.Snapshot;

/**
 * Takes a view's new viewers from Open to live. Each starts no earlier than the domain's latest
 * commit, so a reload through another node never goes back.
 */
final class Admission {
  private static final long ASK_AGAIN_NANOS = SECOND;
  private static final long UNREAD_BYTES = 1 << 20;
  private static final long READER_PAUSE_NANOS = 20 * MILLI;
  private static final long SNAPSHOT_PAUSE_NANOS = 200 * MILLI;

  private final SessionParts parts;
  private final Targets targets;
  private final View view;
  private final ConversationCopy copy;
  private final Set<Viewer> waiting = new LinkedHashSet<>(2);
  private final Alarm askAgain;
  private final Alarm admitLater;

  Admission(SessionParts parts, Targets targets, View view) {
    this.parts = parts;
    this.targets = targets;
    this.view = view;
    this.copy = view.copy();
    this.askAgain = new Alarm(parts.loop(), this::askHost);
    this.admitLater = new Alarm(parts.loop(), this::admitAll);
  }

  /** How many viewers have been shown nothing yet. */
  int waiting() {
    return waiting.size();
  }

  void add(Viewer viewer) {
    waiting.add(viewer);
    if (!viewer.resumes()) {
      view.load();
    }
    if (parts.leadership().health().getBehindList().contains(copy.host())) {
      parts.leadership().want(copy.id());
    }
    targets.learn(
        List.of(copy.id()),
        () -> viewer.state == State.SYNCING,
        () -> {
          if (targets.mayBeBehind(copy.id())) {
            view.showStatus();
          }
          parts.barrier(() -> synced(viewer));
        });
  }

  private void synced(Viewer viewer) {
    if (viewer.state == State.SYNCING) {
      viewer.state = State.WAITING;
      viewer.needs = Math.max(copy.version(), viewer.open.getVersion());
      if (missedNothing(viewer)) {
        sendResumed(viewer);
      } else {
        view.load();
      }
      admit(viewer);
      if (viewer.state == State.WAITING && viewer.needs > copy.version()) {
        askHost();
      }
    }
  }

  void remove(Viewer viewer) {
    waiting.remove(viewer);
  }

  void hostHas(long version) {
    for (Viewer viewer : waiting) {
      if (viewer.state == State.INQUIRING) {
        viewer.state = State.WAITING;
        viewer.needs = Math.max(viewer.needs, version);
      }
    }
    admitAll();
  }

  void historyCut() {
    for (Viewer viewer : waiting) {
      viewer.needs = Math.max(Math.min(viewer.needs, copy.version()), viewer.open.getVersion());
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
        && copy.locals().contains(viewer.session.address())
        && !Access.isLeaving(copy, viewer.session.address())
        && !parts.ledger().access().isBarred(copy, viewer.session.address())
        && viewer.open.getHash().equals(copy.hash());
  }

  private void sendResumed(Viewer viewer) {
    if (!viewer.resumed) {
      viewer.resumed = true;
      Resumed.Builder resumed =
          Resumed.newBuilder().setConversation(copy.id()).setVersion(viewer.open.getVersion());
      viewer.session.send(ServerMessage.newBuilder().setResumed(resumed));
    }
  }

  private void admit(Viewer viewer) {
    Conversation document = view.document();
    if (viewer.state == State.WAITING && wantsLostVersion(viewer)) {
      if (parts.ledger().isRecovering()) {
        admitLater.within(SNAPSHOT_PAUSE_NANOS);
      } else {
        viewer.close(Closed.Cause.DIVERGED);
      }
      return;
    }
    if (viewer.state == State.SYNCING || document == null || document.version() < viewer.needs) {
      return;
    }
    boolean creating = viewer.open.getCreate() && copy.hosted() && document.version() == 0;
    if (creating || parts.ledger().access().admits(copy, document, viewer.session.address())) {
      if (viewer.resumes() || viewer.session.takesSnapshot(document)) {
        waiting.remove(viewer);
        start(viewer, document);
      } else {
        admitLater.within(SNAPSHOT_PAUSE_NANOS);
      }
    } else if (!copy.hosted()
        && !viewer.hostAsked
        && !viewer.resumed
        && !Access.isLeaving(copy, viewer.session.address())) {
      viewer.hostAsked = true;
      viewer.state = State.INQUIRING;
      askHost();
    } else if (viewer.state != State.INQUIRING) {
      boolean hadIt = viewer.resumes() && viewer.open.getVersion() > 0;
      viewer.close(hadIt ? Closed.Cause.REMOVED : Closed.Cause.NOT_FOUND);
    }
  }

  /** A restored host lacks it, and would give its number to another entry. */
  private boolean wantsLostVersion(Viewer viewer) {
    return copy.hosted()
        && viewer.open.getVersion() > copy.version()
        && parts.ledger().cache().restores().any();
  }

  private void start(Viewer viewer, Conversation document) {
    if (!viewer.resumes()) {
      Snapshot.Builder snapshot =
          Snapshot.newBuilder()
              .setConversation(copy.id())
              .setVersion(document.version())
              .setHash(document.hash())
              .setAuthorships(document.authorships());
      viewer.session.sendSnapshot(Messages.encode(snapshot.build(), document.content()));
      viewer.state = State.LIVE;
      return;
    }
    long version = viewer.open.getVersion();
    if (!parts.ledger().histories().hashAt(copy, version).equals(viewer.open.getHash())) {
      viewer.close(Closed.Cause.DIVERGED);
      return;
    }
    sendResumed(viewer);
    if (viewer.open.getWriter() != 0
        && Leap.pays(document, version)
        && viewer.session.takesSnapshot(document)) {
      leap(viewer, document);
      return;
    }
    viewer.position = version;
    viewer.state = version == view.shown() ? State.LIVE : State.RESUMING;
    if (viewer.state == State.RESUMING) {
      parts.background().add(() -> resume(viewer));
    }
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
    viewer.session.sendSnapshot(Messages.encode(leap.build(), document.content()));
    viewer.state = State.LIVE;
  }

  /** Sends one more segment of what the viewer missed, as fast as it reads. */
  private boolean resume(Viewer viewer) {
    if (viewer.state != State.RESUMING) {
      return false;
    }
    // After a cut, the history below what was shown may be new and unchecked.
    if (viewer.session.unreadBytes() > UNREAD_BYTES || view.document() == null) {
      parts.loop().schedule(READER_PAUSE_NANOS, () -> parts.background().add(() -> resume(viewer)));
      return false;
    }
    List<Version> next =
        parts.ledger().histories().after(copy, viewer.position).versionsAfter(viewer.position);
    next = next.subList(0, (int) Math.min(next.size(), view.shown() - viewer.position));
    viewer.session.send(Messages.encodeUpdate(copy.id(), next));
    viewer.position = next.getLast().number();
    if (viewer.position == view.shown()) {
      viewer.state = State.LIVE;
    }
    return viewer.state == State.RESUMING;
  }

  private void askHost() {
    if (!copy.hosted()
        && waiting.stream()
            .anyMatch(viewer -> viewer.state == State.INQUIRING || viewer.needs > copy.version())) {
      parts.leadership().want(copy.id());
      askAgain.after(ASK_AGAIN_NANOS);
    }
  }
}
