package org.lattice.domain.passage;

import static org.lattice.domain.schedule.Nanos.MILLI;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.OptionalInt;
import org.lattice.domain.news.NewsMark;
import org.lattice.domain.news.Notice;
import org.lattice.domain.shard.KeyRange;
import org.lattice.protocol.proto.ClientProto;
import org.lattice.protocol.proto.ClientProto.Cursors;
import org.lattice.protocol.proto.ClientProto.ServerMessage;

/** From a shard to one gateway. {@link ToShard} says what sessions and viewers are. */
public sealed interface ToGateway {
  /** The shard answers for these keys until it is {@link Stopped}. */
  record Serving(long generation, KeyRange keys) implements ToGateway {}

  /** Every session has ended, without a word of its own. */
  record Stopped(Why why) implements ToGateway {
    /** It says how long a client should be kept waiting. */
    public enum Why {
      /** Every node's copy stops for a moment, so another node would be no quicker. */
      SPLITTING,
      /** This copy may be behind its shard. */
      BEHIND,
      /** Its store is being replaced. */
      REPAIRING
    }
  }

  /**
   * From a shard on another thread, again and again: that thread is not stuck.
   *
   * @param shortcutNode another node, whose copy leads and takes shortcuts
   */
  record Alive(boolean leads, OptionalInt shortcutNode) implements ToGateway {}

  /** This copy may soon stop serving. */
  record SeemsCutOff() implements ToGateway {
    /** It is repeated sooner than this, for as long as it holds. */
    public static final long LASTS_NANOS = 500 * MILLI;
  }

  /** For all of a conversation's live viewers. A {@code local} one has crossed no relay. */
  record Update(String conversation, ByteString frame, long version, ByteString hash, boolean local)
      implements ToGateway {}

  /** The same. They may wait so long for another frame. Lasting cursors need no {@code repeat}. */
  record Presence(Cursors cursors, long delayNanos, boolean repeat) implements ToGateway {}

  /**
   * The sessions of all tokens that the root had ended by this index of its log have been ended.
   */
  record Accounts(long index) implements ToGateway {}

  /** None of it happened after a later change of {@link Accounts}. */
  record News(String address, List<Notice> notices, long accounts) implements ToGateway {}

  /**
   * All news up to there has been told, for the {@link ToShard.Watch} with that serial and those
   * before.
   */
  record Through(long serial, NewsMark mark) implements ToGateway {}

  /** For one session. */
  sealed interface ForSession extends ToGateway {
    long session();
  }

  record Joined(long session, String address, String nameSuffix, boolean seesInbox)
      implements ForSession {}

  record Checked(long session, boolean valid) implements ForSession {}

  record Receipt(long session, int backlogBytes) implements ForSession {}

  /** The connection must end. */
  record Goodbye(long session, ClientProto.Goodbye.Cause cause, String reason)
      implements ForSession {}

  /** Held, Saved, Refused or Deferred. */
  record Answer(long session, ServerMessage message) implements ForSession {}

  /** Resumed, Status, Closed, Participants, or the whole list of cursors. */
  record Told(long session, String conversation, long viewer, ServerMessage message)
      implements ForSession {}

  /** A frame that takes a viewer's document to a version. */
  record Shown(
      long session,
      String conversation,
      long viewer,
      Kind kind,
      ByteString frame,
      long version,
      ByteString hash)
      implements ForSession {
    /** What the frame holds. */
    public enum Kind {
      /** A snapshot or a leap. */
      DOCUMENT,
      /** Versions that the viewer missed. They are sent only within the {@link ToShard.Room}. */
      MISSED
    }
  }

  /** The viewer stands where the next {@link Update} begins. */
  record Live(long session, String conversation, long viewer) implements ForSession {}
}
