package org.lattice.simulation.hostile;

import com.google.protobuf.ByteString;
import org.lattice.domain.gateway.ClientInput;
import org.lattice.domain.gateway.ClientLink;
import org.lattice.protocol.proto.ClientProto.ClientFrame;
import org.lattice.simulation.SimulatedNode;

/** A signed-in connection to one node, which sends any frame and ignores the answers. */
final class RawConnection implements ClientLink {
  private final ClientInput connection;
  private boolean reading = true;
  private long unreadBytes;
  private boolean closed;

  RawConnection(SimulatedNode node, String token) {
    node.process().onKill(this::close);
    connection = node.connect(this);
    ClientFrame.Builder frame = ClientFrame.newBuilder();
    frame.addMessagesBuilder().getHelloBuilder().setProtocol(1).setToken(token);
    send(frame);
  }

  void send(ClientFrame.Builder frame) {
    connection.receive(frame.build().toByteString());
  }

  void stopReading() {
    reading = false;
  }

  boolean isClosed() {
    return closed;
  }

  @Override
  public void send(ByteString frame) {
    unreadBytes += reading ? 0 : frame.size();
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
