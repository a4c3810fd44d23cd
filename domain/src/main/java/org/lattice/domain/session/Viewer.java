package org.lattice.domain.session;

import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.domain.budget.Pool;
import org.lattice.domain.current.HostQuestion;
import org.lattice.domain.passage.ToGateway;
import org.lattice.domain.passage.ToGateway.Shown;
import org.lattice.domain.passage.ToShard;
import org.lattice.domain.presence.Room;
import org.lattice.protocol.Version;
import org.lattice.protocol.proto.ClientProto.Closed;
import org.lattice.protocol.proto.ClientProto.Cursor;
import org.lattice.protocol.proto.ClientProto.Cursors;
import org.lattice.protocol.proto.ClientProto.Open;
import org.lattice.protocol.proto.ClientProto.ServerMessage;
import org.lattice.protocol.proto.ClientProto.Status;

/** One client's interest in one conversation. */
final class Viewer implements Room.Guest {
  private static final long MARK_GAP_NANOS = SECOND;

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
  private final long number;
  final View view;

  /** It was live at another copy a moment ago, and its client knows of no break. */
  final boolean carriesOn;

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

  /** The last version that it has marked as read, and when. */
  private long read;

  private long readNanos;

  Viewer(Session session, View view, ToShard.Open asked, boolean carriesOn) {
    this.carriesOn = carriesOn;
    this.session = session;
    this.view = view;
    this.open = asked.open();
    this.number = asked.viewer();
    this.status = asked.status();
  }

  boolean resumes() {
    return !open.getHash().isEmpty();
  }

  /** Only those who have been let in are seen. */
  void moved(Cursor cursor) {
    if (state == State.LIVE || resumed) {
      view.room().moved(this, session.address(), cursor);
      if (cursor.getRead() > read) {
        markRead(cursor.getRead());
      }
    }
  }

  /** Each mark is a command in the log. One that comes too soon is lost, as any cursor may be. */
  private void markRead(long version) {
    long now = session.nanos();
    if (read == 0 || now - readNanos >= MARK_GAP_NANOS) {
      read = version;
      readNanos = now;
      session.markRead(view.copy(), version);
    }
  }

  @Override
  public boolean isLive() {
    return state == State.LIVE;
  }

  @Override
  public void greet(Cursors whole) {
    tell(ServerMessage.newBuilder().setCursors(whole));
  }

  void tell(ServerMessage.Builder message) {
    session.send(
        new ToGateway.Told(session.number, open.getConversation(), number, message.build()));
  }

  /** A snapshot or a leap, after which it is live. */
  void showDocument(ByteString frame, Conversation document) {
    show(Shown.Kind.DOCUMENT, frame, document.version(), document.hash());
    goLive();
  }

  void showMissed(List<Version> versions) {
    ByteString frame = Messages.encodeUpdate(open.getConversation(), versions);
    position = versions.getLast().number();
    session.countHistory(frame.size());
    show(Shown.Kind.MISSED, frame, position, versions.getLast().hash());
  }

  /** From now on its gateway passes it the view's updates. */
  void goLive() {
    state = State.LIVE;
    view.live().add(session.door);
    session.send(new ToGateway.Live(session.number, open.getConversation(), number));
  }

  private void show(Shown.Kind kind, ByteString frame, long version, ByteString hash) {
    session.send(
        new Shown(session.number, open.getConversation(), number, kind, frame, version, hash));
  }

  void close(Closed.Cause cause) {
    if (view.isErasedFor(session.address())) {
      session.sendErased(open.getConversation(), number);
    } else {
      session.sendClosed(open.getConversation(), number, cause);
    }
    leave();
  }

  void leave() {
    if (state == State.LIVE) {
      view.live().remove(session.door);
    }
    if (state != State.GONE) {
      state = State.GONE;
      session.forget(open.getConversation());
      view.remove(this);
    }
  }
}
