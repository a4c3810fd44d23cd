package org.lattice.relay;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.relay.TestRelay.until;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.lattice.network.NettyLoop;
import org.lattice.network.Security;

/** A relay greets before it has read anything, so its greeting proves only one direction. */
class UnheardNodeTest {
  @Test
  void aNodeThatLostTheRelayHasItAgainOnlyOnceItAnswers() throws Exception {
    List<Throwable> bugs = new CopyOnWriteArrayList<>();
    try (var door = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
        var loop = new NettyLoop("node", bugs::add)) {
      door.setSoTimeout(60_000);
      var address = new InetSocketAddress(door.getInetAddress(), door.getLocalPort());
      var client =
          new RelayClient(loop, Security.loopbackOnly(), new RelayClient.Target("a.test", address));
      try (Socket first = greet(door)) {
        write(first, new byte[] {Wire.DIVIDES});
        until(client::divides);
      }

      try (Socket second = greet(door)) {
        assertThat(loop.<Boolean>call(client::isConnected)).isFalse();
        assertThat(client.problem()).contains("may not hear this node");

        write(second, new byte[] {Wire.DIVIDES});
        until(() -> client.isConnected() && client.problem() == null);
      }
    }
    assertThat(bugs).isEmpty();
  }

  /** Returns once the node has acted on the greeting. */
  private static Socket greet(ServerSocket door) throws IOException {
    Socket socket = door.accept();
    write(socket, "lattice-relay/1 shard 0".getBytes(US_ASCII));
    var in = new DataInputStream(socket.getInputStream());
    byte[] message;
    do {
      message = in.readNBytes(in.readInt());
    } while (message.length == 0 || message[0] != Wire.RELEASE);
    return socket;
  }

  private static void write(Socket socket, byte[] message) throws IOException {
    var out = new DataOutputStream(socket.getOutputStream());
    out.writeInt(message.length);
    out.write(message);
  }
}
