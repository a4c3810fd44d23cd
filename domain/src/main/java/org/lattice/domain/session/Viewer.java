package org.lattice.domain.session;

import org.jspecify.annotations.Nullable;
import org.lattice.domain.budget.Pool;
import org.lattice.domain.current.HostQuestion;
import org.lattice.protocol.proto.ClientProto.Closed;
import org.lattice.protocol.proto.ClientProto.Cursor;
import org.lattice.protocol.proto.ClientProto.Open;
import org.lattice.protocol.proto.ClientProto.Status;

/** One client's interest in one conversation. */
final class Viewer {
  /** A viewer passes through these in order, skipping those that do not apply. */
  enum State {
    /** Until this node has the domain's latest commit. */
    SYNCING,
    /** Until the document is checked up to what the viewer needs, or it is surely not admitted. */
    WAITING,
    /** Being sent the versions that it missed. */
    RESUMING,
    LIVE,
    GONE
  }

  final Session session;
  final Open open;
  private final View view;
  State state = State.SYNCING;

  /** The least version that it may be shown first. */
  long needs;

  /** Null until the host is asked. */
  @Nullable HostQuestion question;

  /** What it takes while its account has never been invited, and so holds no document. */
  Pool.@Nullable Claim asStranger;

  /** The last that it was sent. */
  @Nullable Status status;

  /**
   * A version at which it took part. The next entry that removes it is the last that it is sent.
   */
  long admittedAt;

  /** It has been sent Resumed. */
  boolean resumed;

  /** While resuming, the last version sent. */
  long position;

  final long openedNanos;

  Viewer(Session session, View view, Open open) {
    this.openedNanos = view.nanos();
    this.session = session;
    this.view = view;
    this.open = open;
  }

  boolean resumes() {
    return !open.getHash().isEmpty();
  }

  /** Only those who have been let in are seen. */
  void moved(Cursor cursor) {
    if (state == State.LIVE || resumed) {
      view.room().moved(this, session.address(), cursor);
    }
  }

  void close(Closed.Cause cause) {
    session.sendClosed(open.getConversation(), cause);
    leave();
  }

  void leave() {
    if (state != State.GONE) {
      state = State.GONE;
      session.forget(open.getConversation());
      view.remove(this);
    }
  }
}
