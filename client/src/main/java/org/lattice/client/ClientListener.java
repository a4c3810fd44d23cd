package org.lattice.client;

import java.net.URI;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ClientProto.Goodbye;
import org.lattice.protocol.proto.ClientProto.InboxNews;
import org.lattice.protocol.proto.ClientProto.ServerMessage;

/** Hears about a client's connection, on its loop. */
public interface ClientListener {
  ClientListener NONE =
      new ClientListener() {
        @Override
        public void received(Update update) {}
      };

  /** A node has accepted the token. */
  default void connected(URI node) {}

  /** A connection or an attempt ended. The client tries again by itself. */
  default void disconnected(String reason) {}

  /**
   * The server wants a new sign-in, or calls our request bad. Trying again would not help, so the
   * client stays offline, with its unsaved edits, until {@link Client#connect} is called.
   */
  default void rejected(Goodbye goodbye) {}

  /** See {@link Client#watchInbox}. */
  default void inboxChanged(String conversation) {}

  /** See {@link Client#watchInboxNews}. A node of release 0.5.0 calls {@link #inboxChanged}. */
  default void inboxNews(InboxNews news) {}

  /**
   * For recording: each message as it is handed to the socket, but for fences. Must not call the
   * client.
   */
  default void sent(ClientMessage message) {}

  /**
   * For recording: each message just after the client has applied or rejected it, but for fences.
   */
  default void received(ServerMessage message) {}

  /**
   * The same for an update. Turning it into a message costs about as much as applying it, so a
   * listener of busy conversations should override this.
   */
  default void received(Update update) {
    received(update.toMessage());
  }
}
