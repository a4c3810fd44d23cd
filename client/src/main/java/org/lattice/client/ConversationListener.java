package org.lattice.client;

import org.lattice.document.Change;
import org.lattice.protocol.proto.ClientProto.Closed;
import org.lattice.protocol.proto.ClientProto.Status;

/** Hears about one open conversation, on the client's loop. Any of these may edit or close it. */
public interface ConversationListener extends WriterListener {
  ConversationListener NONE = new ConversationListener() {};

  /**
   * The document has been loaded and can be edited. This happens again, with a new document and a
   * new writer, after a refusal, and if the account was removed and let in again while it was away.
   * It does not happen when a conversation is created.
   */
  default void loaded(OpenConversation conversation) {}

  /** Another writer's change, in version order. The document already holds its whole update. */
  default void changed(long version, Change change) {}

  /**
   * Whether the listener can do without {@link #changed} for what it missed while disconnected. A
   * long absence is then made up much sooner, in one leap.
   */
  default boolean takesLeaps() {
    return false;
  }

  /**
   * Whether a snapshot may leave out the participants, if there are over 1,000. Each of a crowd
   * then opens it as quickly as a small one. See {@link OpenConversation#loadParticipants}.
   */
  default boolean doesWithoutParticipants() {
    return false;
  }

  /** Those that a snapshot left out have all been fetched. */
  default void participantsLoaded(OpenConversation conversation) {}

  /** The document has leapt over some versions. {@link #updated} follows. */
  default void leapt(OpenConversation conversation) {}

  /** The document has moved to a later version. Follows that update's {@link #changed} calls. */
  default void updated(OpenConversation conversation) {}

  default void statusChanged(Status status) {}

  /** See {@link OpenConversation#cursors}. */
  default void cursorsChanged(OpenConversation conversation) {}

  /** No more updates will come. The document can still be read. */
  default void closed(Closed.Cause cause) {}
}
