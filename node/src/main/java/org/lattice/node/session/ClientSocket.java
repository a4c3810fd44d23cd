package org.lattice.node.session;

import com.google.protobuf.ByteString;
import java.util.List;
import org.lattice.domain.gateway.ClientInput;
import org.lattice.domain.gateway.ClientLink;
import org.lattice.domain.gateway.Gateway;
import org.lattice.node.http.Response;
import org.lattice.node.http.WebSocket;

/** Joins a client's WebSocket to the gateway of its thread, which does all the rest. */
public final class ClientSocket {
  private ClientSocket() {}

  public static Response accept(List<Gateway> gateways) {
    return Response.webSocket(
        socket -> {
          Gateway gateway =
              gateways.stream()
                  .filter(it -> it.loop().equals(socket.loop()))
                  .findAny()
                  .orElseThrow();
          return new Inward(gateway.connect(new Outward(socket)));
        });
  }

  private record Inward(ClientInput connection) implements WebSocket.Listener {
    @Override
    public void receive(ByteString frame) {
      connection.receive(frame);
    }

    @Override
    public void closed() {
      connection.closed();
    }
  }

  private record Outward(WebSocket socket) implements ClientLink {
    @Override
    public void send(ByteString frame) {
      socket.send(frame);
    }

    @Override
    public void close() {
      socket.close();
    }

    @Override
    public void signedIn(String address) {
      socket.chargeTo(address);
    }

    @Override
    public void setBacklog(long bytes) {
      socket.setBacklog(bytes);
    }

    @Override
    public boolean hasRoom() {
      return socket.serverHasRoom();
    }

    @Override
    public boolean reserve(long bytes) {
      return socket.reserve(bytes);
    }

    @Override
    public long queuedBytes() {
      return socket.queuedBytes();
    }
  }
}
