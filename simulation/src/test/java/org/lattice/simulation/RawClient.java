package org.lattice.simulation;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.lattice.client.ClientListener;
import org.lattice.document.Delta;
import org.lattice.document.Levels;
import org.lattice.document.Names;
import org.lattice.domain.gateway.ClientInput;
import org.lattice.domain.gateway.ClientLink;
import org.lattice.domain.ledger.Stored;
import org.lattice.protocol.proto.ClientProto.ClientFrame;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ClientProto.Hello;
import org.lattice.protocol.proto.ClientProto.ServerFrame;
import org.lattice.protocol.proto.ClientProto.ServerMessage;
import org.lattice.protocol.proto.ClientProto.Submit;

/** A client without the cache's good manners. It keeps every answer. */
final class RawClient implements ClientLink {
  private final List<ServerMessage> received = new ArrayList<>();
  private final List<Integer> promises = new ArrayList<>();
  private final ClientListener watch;
  private final ClientInput connection;
  private boolean closed;
  private long unreadBytes;

  /** Welcomed by its domain's leader. */
  RawClient(Federation federation, String address) {
    this(federation, address, federation.domain(Names.domainOf(address)).leader());
    federation.await("a welcome", () -> !received(ServerMessage::hasWelcome).isEmpty());
  }

  /** Has only said hello. */
  RawClient(Federation federation, String address, SimulatedNode node) {
    this(federation, address, node, federation.account(address).token());
  }

  RawClient(Federation federation, String address, SimulatedNode node, String token) {
    this(federation, address, node, token, Levels.FIRST);
  }

  RawClient(Federation federation, String address, SimulatedNode node, String token, int level) {
    watch = federation.observer().client(address);
    connection = node.connect(this);
    request(
        ClientMessage.newBuilder()
            .setHello(
                Hello.newBuilder().setProtocol(1).setToken(token).setLevel(Levels.toField(level))));
  }

  void request(ClientMessage.Builder message) {
    watch.sent(message.build());
    write(ClientFrame.newBuilder().addMessages(message).build().toByteString());
  }

  void write(ByteString frame) {
    connection.receive(frame);
  }

  void submit(String conversation, Delta delta) {
    request(
        ClientMessage.newBuilder()
            .setSubmit(Submit.newBuilder().setConversation(conversation).setDelta(delta.bytes())));
  }

  List<ServerMessage> received(Predicate<ServerMessage> kind) {
    return received.stream().filter(kind).toList();
  }

  /** Each frame's promise of the next, in milliseconds. */
  List<Integer> promises() {
    return promises;
  }

  /** Makes the server believe that so much waits in the socket. */
  void leaveUnread(long bytes) {
    unreadBytes = bytes;
  }

  boolean isClosed() {
    return closed;
  }

  @Override
  public void send(ByteString frame) {
    ServerFrame parsed = Stored.parse(ServerFrame.parser(), frame.toByteArray());
    received.addAll(parsed.getMessagesList());
    promises.add(parsed.getNextMs());
  }

  @Override
  public void close() {
    closed = true;
  }

  @Override
  public long queuedBytes() {
    return unreadBytes;
  }
}
