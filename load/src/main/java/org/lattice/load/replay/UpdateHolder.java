package org.lattice.load.replay;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.net.URI;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.lattice.client.ClientTransport;
import org.lattice.client.OpenConversation;
import org.lattice.protocol.proto.ClientProto.Change;
import org.lattice.protocol.proto.ClientProto.ServerFrame;
import org.lattice.protocol.proto.ClientProto.ServerMessage;
import org.lattice.protocol.proto.ClientProto.Update;

/**
 * Sits under one client and holds back chosen conversations' updates, as a slow network would, so
 * that the client edits without having seen them. Everything else passes at once.
 */
final class UpdateHolder implements ClientTransport {
  private record Held(NavigableMap<Long, Change> byVersion, Runnable onArrival) {}

  private final ClientTransport transport;
  private final Map<String, Held> held = new HashMap<>();
  private @Nullable Receiver client;

  UpdateHolder(ClientTransport transport) {
    this.transport = transport;
  }

  void hold(String conversation, Runnable onArrival) {
    held.put(conversation, new Held(new TreeMap<>(), onArrival));
  }

  /** Drops whatever is still held. */
  void stopHolding(String conversation) {
    held.remove(conversation);
  }

  /**
   * Brings a conversation up to exactly this version, if its changes have arrived.
   *
   * @param hash at that version; an update carries only its last one
   * @return whether the conversation has reached the version
   */
  boolean advance(OpenConversation conversation, long version, ByteString hash) {
    Held waiting = held.get(conversation.id());
    if (client != null
        && waiting != null
        && conversation.version() < version
        && waiting.byVersion.containsKey(version)) {
      Update.Builder update =
          Update.newBuilder()
              .setConversation(conversation.id())
              .setVersion(version)
              .setHash(hash)
              .addAllChanges(
                  waiting.byVersion.subMap(conversation.version(), false, version, true).values());
      client.received(
          ServerFrame.newBuilder()
              .addMessages(ServerMessage.newBuilder().setUpdate(update))
              .build()
              .toByteString());
      waiting.byVersion.headMap(conversation.version(), true).clear();
    }
    return conversation.version() >= version;
  }

  @Override
  public Socket connect(URI node, Receiver receiver) {
    client = receiver;
    return transport.connect(
        node,
        new Receiver() {
          @Override
          public void opened() {
            receiver.opened();
          }

          @Override
          public void progressed() {
            receiver.progressed();
          }

          @Override
          public void received(ByteString frame) {
            receiver.received(filter(frame));
          }

          @Override
          public void closed(String reason) {
            receiver.closed(reason);
          }
        });
  }

  private ByteString filter(ByteString frame) {
    ServerFrame.Builder passed = ServerFrame.newBuilder();
    try {
      for (ServerMessage message : ServerFrame.parseFrom(frame).getMessagesList()) {
        Held waiting = held.get(message.getUpdate().getConversation());
        if (waiting == null) {
          passed.addMessages(message);
        } else {
          long version = message.getUpdate().getVersion() - message.getUpdate().getChangesCount();
          for (Change change : message.getUpdate().getChangesList()) {
            waiting.byVersion.put(++version, change);
          }
          waiting.onArrival.run();
        }
      }
    } catch (InvalidProtocolBufferException e) {
      return frame; // For the client to reject.
    }
    return passed.build().toByteString();
  }
}
