package org.lattice.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.lattice.protocol.proto.ClientProto.ClientFrame;
import org.lattice.protocol.proto.ClientProto.Hello;
import org.lattice.protocol.proto.ClientProto.Open;

/** Connections whose client asks for something and then stops reading. */
final class Unread implements AutoCloseable {
  private final Queue<Socket> sockets = new ConcurrentLinkedQueue<>();

  /** The request is "METHOD path". Each header ends in a line break. */
  Socket request(Program user, String request, String headers) throws IOException {
    Socket socket = new Socket();
    sockets.add(socket);
    socket.setReceiveBufferSize(16 << 10);
    socket.connect(new InetSocketAddress(user.node().getHost(), user.node().getPort()));
    String head =
        "%s HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\n%s\r\n"
            .formatted(request.replace(" ", " /v1/"), user.token(), headers);
    socket.getOutputStream().write(head.getBytes(UTF_8));
    return socket;
  }

  /** Returns once the response has begun, with its status. */
  int get(Program user, String path) throws IOException {
    return status(request(user, "GET " + path, ""));
  }

  static int status(Socket socket) throws IOException {
    String start = new String(socket.getInputStream().readNBytes("HTTP/1.1 200".length()), UTF_8);
    return Integer.parseInt(start.substring(start.indexOf(' ') + 1));
  }

  /** A WebSocket that opens some conversations. */
  void open(Program user, List<String> conversations) throws IOException {
    Socket socket =
        request(
            user,
            "GET socket",
            """
            Connection: Upgrade\r
            Upgrade: websocket\r
            Sec-WebSocket-Version: 13\r
            Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r
            """);
    status(socket);
    ClientFrame.Builder frame = ClientFrame.newBuilder();
    frame.addMessagesBuilder().setHello(Hello.newBuilder().setProtocol(1).setToken(user.token()));
    conversations.forEach(
        id -> frame.addMessagesBuilder().setOpen(Open.newBuilder().setConversation(id)));
    byte[] payload = frame.build().toByteArray();
    var out = new DataOutputStream(socket.getOutputStream());
    out.writeByte(0x82);
    if (payload.length < 126) {
      out.writeByte(0x80 | payload.length);
    } else {
      out.writeByte(0x80 | 126);
      out.writeShort(payload.length);
    }
    out.writeInt(0); // The mask.
    out.write(payload);
  }

  @Override
  public void close() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
