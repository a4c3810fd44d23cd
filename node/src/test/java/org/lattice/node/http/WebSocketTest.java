package org.lattice.node.http;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.domain.budget.Budget;
import org.lattice.network.NettyLoop;

/** An echoing server against the JDK's client, which shares no code with it. */
@Timeout(60)
@ParameterizedClass
@ValueSource(ints = {0, 2})
class WebSocketTest {
  static final String HANDSHAKE =
      """
      GET /echo HTTP/1.1\r
      Connection: Upgrade\r
      Upgrade: websocket\r
      Sec-WebSocket-Version: 13\r
      Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r
      \r
      """;

  private final CompletableFuture<Throwable> fatal = new CompletableFuture<>();
  private final NettyLoop loop = new NettyLoop("test", fatal::complete);
  private final BlockingQueue<WebSocket> accepted = new LinkedBlockingQueue<>();
  private final BlockingQueue<WebSocket> closed = new LinkedBlockingQueue<>();
  private final BlockingQueue<Object> heard = new LinkedBlockingQueue<>();
  private final HttpClient http = HttpClient.newHttpClient();
  private final List<NettyLoop> sockets;
  private final HttpServer server;
  private final int port;

  WebSocketTest(int threads) throws IOException {
    sockets = threads == 0 ? List.of(loop) : NettyLoop.several("sockets", threads, fatal::complete);
    server =
        new HttpServer(
            loop,
            sockets,
            new Router().add("GET", "/echo", _ -> Response.webSocket(this::echo).now()),
            Budget.USUAL);
    port = server.listen(InetSocketAddress.createUnresolved("127.0.0.1", 0), null);
  }

  @AfterEach
  void stop() {
    http.shutdownNow();
    loop.close();
    sockets.forEach(NettyLoop::close);
    assertThat(fatal).isNotDone();
  }

  private WebSocket.Listener echo(WebSocket socket) {
    accepted.add(socket);
    return new WebSocket.Listener() {
      @Override
      public void receive(ByteString message) {
        checkState(!message.equals(ByteString.copyFromUtf8("bug")));
        socket.send(message);
      }

      @Override
      public void closed() {
        closed.add(socket);
      }
    };
  }

  private java.net.http.WebSocket connect() {
    var listener =
        new java.net.http.WebSocket.Listener() {
          private ByteString message = ByteString.EMPTY;

          @Override
          public @Nullable CompletionStage<?> onBinary(
              java.net.http.WebSocket socket, ByteBuffer part, boolean last) {
            message = message.concat(ByteString.copyFrom(part));
            if (last) {
              heard.add(message);
              message = ByteString.EMPTY;
            }
            socket.request(1);
            return null;
          }

          @Override
          public @Nullable CompletionStage<?> onPong(
              java.net.http.WebSocket socket, ByteBuffer data) {
            heard.add("pong");
            socket.request(1);
            return null;
          }

          @Override
          public @Nullable CompletionStage<?> onClose(
              java.net.http.WebSocket socket, int status, String reason) {
            heard.add(status);
            return null;
          }
        };
    URI url = URI.create("ws://127.0.0.1:" + port + "/echo");
    return http.newWebSocketBuilder().buildAsync(url, listener).join();
  }

  private Socket connectWithoutReading() throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.getOutputStream().write(HANDSHAKE.getBytes(US_ASCII));
    return socket;
  }

  private static ByteString bytes(int size) {
    byte[] bytes = new byte[size];
    new Random(size).nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }

  private static void onLoop(WebSocket socket, Runnable task) {
    ((NettyLoop) socket.loop())
        .call(
            () -> {
              task.run();
              return true;
            });
  }

  @Test
  void echoesMessagesAtEveryBoundaryOfTheFraming() throws Exception {
    var client = connect();
    for (int size : List.of(0, 1, 125, 126, 65_531, 65_535, 65_536, WebSocket.MAX_MESSAGE_BYTES)) {
      client.sendBinary(bytes(size).asReadOnlyByteBuffer(), true).join();
      assertThat(heard.take()).isEqualTo(bytes(size));
    }
    client.sendPing(ByteBuffer.allocate(3)).join();
    assertThat(heard.take()).isEqualTo("pong");
  }

  @Test
  void sendsEverythingQueuedInOrderBeforeClosing() throws Exception {
    connect();
    WebSocket socket = accepted.take();
    List<ByteString> messages = new ArrayList<>();
    new Random(1).ints(3000, 0, 400).forEach(size -> messages.add(bytes(size)));
    onLoop(
        socket,
        () -> {
          messages.forEach(socket::send);
          socket.close();
        });
    for (ByteString message : messages) {
      assertThat(heard.take()).isEqualTo(message);
    }
    assertThat(heard.take()).isEqualTo(1000);
    assertThat(closed.take()).isSameAs(socket);
  }

  @Test
  void aClientThatIsStillSendingIsNotReset() throws Exception {
    byte[] emptyMessage = {(byte) 0x82, (byte) 0x80, 0, 0, 0, 0};
    try (Socket client = connectWithoutReading()) {
      WebSocket socket = accepted.take();
      onLoop(socket, socket::close);
      assertThat(client.getInputStream().readAllBytes()).endsWith(0x88, 2, 3, 0xE8);

      for (int i = 0; i < 10; i++) {
        client.getOutputStream().write(emptyMessage);
      }
    }
    closed.take();
  }

  @Test
  void aMessageThatTheListenerFailsOnClosesOnlyItsSocket() throws Exception {
    connect().sendBinary(US_ASCII.encode("bug"), true).join();
    assertThat(heard.take()).isEqualTo(1011);
    connect().sendBinary(bytes(5).asReadOnlyByteBuffer(), true).join();
    assertThat(heard.take()).isEqualTo(bytes(5));
  }

  @Test
  void joinsFragmentsAroundAPingAndUpToTheLimit() throws Exception {
    var client = connect();
    client.sendBinary(bytes(5).asReadOnlyByteBuffer(), false).join();
    client.sendPing(ByteBuffer.allocate(3)).join();
    assertThat(heard.take()).isEqualTo("pong");
    client.sendBinary(bytes(70_000).asReadOnlyByteBuffer(), true).join();
    assertThat(heard.take()).isEqualTo(bytes(5).concat(bytes(70_000)));
    client.sendBinary(bytes(WebSocket.MAX_MESSAGE_BYTES).asReadOnlyByteBuffer(), false).join();
    client.sendBinary(bytes(1).asReadOnlyByteBuffer(), true).join();
    assertThat(heard.take()).isEqualTo(1009);
  }

  @Test
  void saysWhyItClosesOnText() throws Exception {
    connect().sendText("hello", true).join();
    assertThat(heard.take()).isEqualTo(1003);
  }

  @Test
  void refusesAnOversizedFrameFromItsHeader() throws Exception {
    try (Socket client = connectWithoutReading()) {
      accepted.take();
      byte[] header = {(byte) 0x82, (byte) 0xff, 0, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0};
      client.getOutputStream().write(header);
      assertThat(client.getInputStream().readAllBytes()).endsWith(0x88, 2, 1009 >> 8, 1009 & 0xff);
    }
  }

  @Test
  void dropsAClientThatDoesNotReadAndServesTheOthers() throws Exception {
    try (Socket _ = connectWithoutReading()) {
      WebSocket stalled = accepted.take();
      ByteString megabyte = bytes(1 << 20);
      while (closed.isEmpty()) {
        onLoop(stalled, () -> stalled.send(megabyte));
      }
      assertThat(loop.call(server.traffic()::connectionsShed)).isEqualTo(1);
      assertThat(loop.call(server.traffic()::queuedOutputBytes)).isZero();
    }
    connect().sendBinary(bytes(5).asReadOnlyByteBuffer(), true).join();
    assertThat(heard.take()).isEqualTo(bytes(5));
  }

  @Test
  void doesNotQueueAPongForEachOfManyPings() throws Exception {
    int pings = 200_000;
    ByteBuffer frames = ByteBuffer.allocate((pings + 1) * 6);
    for (int i = 0; i < pings; i++) {
      frames.put(new byte[] {(byte) 0x89, (byte) 0x80, 0, 0, 0, 0});
    }
    frames.put(new byte[] {(byte) 0x88, (byte) 0x80, 0, 0, 0, 0});
    try (Socket client = connectWithoutReading()) {
      accepted.take();
      client.getOutputStream().write(frames.array());
      byte[] answers = client.getInputStream().readAllBytes();
      assertThat(answers.length).isLessThan(pings / 10);
      assertThat(answers).endsWith(0x8a, 0, 0x88, 2, 1000 >> 8, 1000 & 0xff);
    }
  }

  @Test
  void stopsReadingAFloodWhileItsLoopIsBusyAndThenPassesOnAllOfIt() throws Exception {
    int frameBytes = 1 << 10;
    ByteBuffer frames = ByteBuffer.allocate(64 << 20);
    while (frames.hasRemaining()) {
      frames.put(new byte[] {(byte) 0x82, (byte) 0xfe}).putShort((short) (frameBytes - 8));
      frames.position(frames.position() + frameBytes - 4);
    }
    var resume = new CompletableFuture<Boolean>();
    try (Socket client = connectWithoutReading()) {
      accepted.take().loop().execute(resume::join);
      var writer = Executors.newSingleThreadExecutor();
      var written = writer.submit(() -> write(client, frames.array()));
      writer.shutdown();
      try {
        assertThatThrownBy(() -> written.get(1, SECONDS)).isInstanceOf(TimeoutException.class);
        assertThat(server.traffic().framesReceived()).isLessThan(200);
      } finally {
        resume.complete(true);
      }
      while (client.getInputStream().read() != 0x82) {
        // The answer to the handshake.
      }
      // Each echo is shorter by its mask.
      int count = frames.capacity() / frameBytes;
      client.getInputStream().skipNBytes((long) count * (frameBytes - 4) - 1);
      assertThat(server.traffic().framesReceived()).isEqualTo(count);
    }
  }

  private static boolean write(Socket client, byte[] bytes) throws IOException {
    client.getOutputStream().write(bytes);
    return true;
  }

  @Test
  void boundsWhatUnfinishedFramesHoldAltogether() throws Exception {
    List<Socket> clients = new ArrayList<>();
    byte[] header = {(byte) 0x82, (byte) 0xff, 0, 0, 0, 0, 0, 0x40, 0, 0, 0, 0, 0, 0};
    try {
      for (int i = 0; i < 20; i++) {
        clients.add(connectWithoutReading());
        accepted.take();
        clients.getLast().getOutputStream().write(header);
        clients.getLast().getOutputStream().write(new byte[3 << 20]);
      }
    } catch (IOException shed) {
      // The server has closed this one, which is checked below.
    }
    closed.take();
    assertThat(loop.call(server.traffic()::connectionsShed)).isPositive();
    connect().sendBinary(bytes(5).asReadOnlyByteBuffer(), true).join();
    assertThat(heard.take()).isEqualTo(bytes(5));
    for (Socket client : clients) {
      client.close();
    }
  }

  @Test
  void aSocketThatIsSentNothingGetsPongsSoThatProxiesKeepIt() throws IOException {
    var standby =
        new WebSocket.Listener() {
          @Override
          public void receive(ByteString message) {}

          @Override
          public void closed() {}
        };
    var router = new Router().add("GET", "/echo", _ -> Response.webSocket(_ -> standby).now());
    var traffic =
        new Traffic(loop, Budget.USUAL, AcceptLimits.of(100, Budget.USUAL), SECONDS.toNanos(2));
    int quick =
        new HttpServer(loop, sockets, router, traffic)
            .listen(InetSocketAddress.createUnresolved("127.0.0.1", 0), null);
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), quick)) {
      socket.setSoTimeout(30_000);
      socket.getOutputStream().write(HANDSHAKE.getBytes(US_ASCII));
      assertThat(FullServerTest.head(socket)).contains(" 101 ");
      socket.getOutputStream().write(new byte[] {(byte) 0x82, (byte) 0x80, 0, 0, 0, 0});
      assertThat(socket.getInputStream().readNBytes(4)).containsExactly(0x8A, 0, 0x8A, 0);
    }
  }
}
