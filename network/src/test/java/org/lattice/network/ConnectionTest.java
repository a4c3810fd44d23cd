package org.lattice.network;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lattice.network.Waiting.next;

import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ConnectionTest {
  private static final Protocol PROTOCOL = new Protocol("test/1", 1 << 20, 4 << 20);
  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();
  private final BlockingQueue<Connection> opened = new LinkedBlockingQueue<>();

  @AutoClose
  private final NettyLoop loop = new NettyLoop("test", bug -> events.add("fatal " + bug));

  private final Endpoint endpoint = new Endpoint(loop, Security.loopbackOnly(), PROTOCOL, "me");

  private final class Recorder implements Connection.Listener {
    @Override
    public void opened(Connection connection, String greeting) {
      events.add("opened " + greeting);
      opened.add(connection);
    }

    @Override
    public void received(Connection connection, ByteBuf frame) {
      String text = frame.toString(US_ASCII);
      if (text.equals("bug")) {
        throw new IllegalStateException("bug");
      }
      events.add(text);
    }

    @Override
    public void closed(Connection connection) {
      events.add("closed: " + connection.closeReason);
    }

    @Override
    public void failed(String reason) {
      events.add("failed: " + reason);
    }
  }

  private Socket connect(String... frames) throws IOException {
    InetSocketAddress address = endpoint.listen(ANY_PORT, Recorder::new);
    var socket = new Socket(address.getAddress(), address.getPort());
    socket.setTcpNoDelay(true);
    var out = new DataOutputStream(socket.getOutputStream());
    for (String frame : frames) {
      out.writeInt(frame.length());
      out.writeBytes(frame); // One byte a write.
    }
    return socket;
  }

  @Test
  void triesEachOfANamesAddresses() throws Exception {
    int port = endpoint.listen(ANY_PORT, Recorder::new).getPort();

    endpoint.dial(InetSocketAddress.createUnresolved("two-addresses.test", port), new Recorder());

    assertThat(next(events)).startsWith("failed").contains("127.0.0.2");
    assertThat(next(events)).isEqualTo("opened me");
  }

  @Test
  void exchangesHellosThenJoinsFramesAndHidesHeartbeats() throws Exception {
    try (Socket socket = connect("test/1 you", "one", "", "two")) {
      var in = new DataInputStream(socket.getInputStream());
      assertThat(in.readNBytes(in.readInt())).asString(US_ASCII).isEqualTo("test/1 me");
      assertThat(next(events)).isEqualTo("opened you");
      assertThat(next(events)).isEqualTo("one");
      assertThat(next(events)).isEqualTo("two");
    }
  }

  @Test
  void writesOneTurnsFramesTogether() {
    EmbeddedChannel channel = loop.call(EmbeddedChannel::new);
    var connection = new Connection(loop, channel, 1000);
    loop.call(() -> connection.send(new byte[10]) && connection.send(new byte[20]));
    while (loop.call(connection::queuedBytes) > 0) {
      Thread.onSpinWait();
    }
    assertThat(channel.outboundMessages()).hasSize(1);
    assertThat(channel.<ByteBuf>readOutbound().readableBytes()).isEqualTo(38);
  }

  @Test
  void turnsAwayAnotherVersion() throws Exception {
    try (Socket _ = connect("test/2 you")) {
      assertThat(next(events)).startsWith("failed: it does not speak test/1");
    }
  }

  @Test
  void hangsUpOnAnOversizedFrameBeforeReadingIt() throws Exception {
    try (Socket socket = connect("test/1 you")) {
      new DataOutputStream(socket.getOutputStream()).writeInt(-1);
      assertThat(next(events)).isEqualTo("opened you");
      assertThat(next(events)).isEqualTo("closed: it sent a frame of 4294967295 bytes");
    }
  }

  @Test
  void sendsHeartbeatsAndHangsUpOnSilence() throws Exception {
    try (Socket socket = connect("test/1 you")) {
      var in = new DataInputStream(socket.getInputStream());
      in.skipNBytes(in.readInt());
      assertThat(in.readAllBytes()).isNotEmpty().containsOnly(0);
      assertThat(next(events)).isEqualTo("opened you");
      assertThat(next(events)).isEqualTo("closed: it has gone silent");
    }
  }

  @Test
  void boundsTheQueueForAPeerThatDoesNotRead() throws Exception {
    try (Socket _ = connect("test/1 you")) {
      Connection connection = next(opened);
      byte[] frame = new byte[1 << 20];
      int taken = 0;
      for (int i = 0; i < 100; i++) {
        taken += loop.call(() -> connection.send(frame)) ? 1 : 0;
      }
      assertThat(taken).isBetween(4, 50);
      assertThat(loop.call(connection::queuedBytes)).isLessThan(6 << 20);
    }
  }

  @Test
  void onlySoManyMayStayWithoutAHelloAndAPeerStillGetsIn() throws Exception {
    InetSocketAddress address = endpoint.listen(ANY_PORT, Recorder::new);
    List<Socket> sockets = new ArrayList<>();
    try {
      for (int i = 0; i < 1100; i++) {
        sockets.add(new Socket(address.getAddress(), address.getPort()));
        sockets.getLast().getOutputStream().write(0);
      }
      assertThat(next(events)).isEqualTo("failed: closed by the peer");
      endpoint.dial(address, new Recorder());
      assertThat(next(opened)).isNotNull();
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void aListenersBugIsFatal() throws Exception {
    try (Socket _ = connect("test/1 you", "bug")) {
      assertThat(next(events)).isEqualTo("opened you");
      assertThat(next(events)).isEqualTo("fatal java.lang.IllegalStateException: bug");
    }
  }

  @Test
  void dialsByNameAgainWhenAServerComesBack() throws Exception {
    InetSocketAddress address;
    try (var first = new NettyLoop("first", NettyLoop::halt)) {
      address = listenQuietly(first, Ports.free(1).getFirst(), "first");
      endpoint.dial(
          InetSocketAddress.createUnresolved("localhost", address.getPort()), new Recorder());
      assertThat(next(events)).isEqualTo("opened first");
    }
    assertThat(next(events)).startsWith("closed");
    assertThat(next(events)).startsWith("failed");
    try (var second = new NettyLoop("second", NettyLoop::halt)) {
      listenQuietly(second, address, "second");
      Waiting.until(() -> events.contains("opened second"));
    }
  }

  @Test
  void refusesPlainTextBeyondLoopback() {
    // The check alone, which listening and dialing both make first: no socket is opened.
    assertThatThrownBy(() -> Security.loopbackOnly().check(new InetSocketAddress(1)))
        .hasMessageEndingWith("is not on loopback, so it needs TLS");
  }

  @Test
  void namesAnAddressThatIsTaken() throws Exception {
    InetSocketAddress address = endpoint.listen(ANY_PORT, Recorder::new);
    assertThatThrownBy(() -> endpoint.listen(address, Recorder::new))
        .hasMessageStartingWith("cannot listen on " + Addresses.format(address));
  }

  private static InetSocketAddress listenQuietly(
      NettyLoop on, InetSocketAddress address, String greeting) throws IOException {
    Connection.Listener quiet =
        new Connection.Listener() {
          @Override
          public void opened(Connection connection, String theirs) {}

          @Override
          public void received(Connection connection, ByteBuf frame) {}

          @Override
          public void closed(Connection connection) {}
        };
    return new Endpoint(on, Security.loopbackOnly(), PROTOCOL, greeting)
        .listen(address, () -> quiet);
  }
}
