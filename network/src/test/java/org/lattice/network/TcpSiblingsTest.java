package org.lattice.network;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.network.Waiting.next;
import static org.lattice.network.Waiting.until;

import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lattice.platform.Mesh;
import org.lattice.platform.Siblings;
import org.lattice.trust.folder.FederationFolders;
import org.lattice.trust.folder.TlsKeys;

/** Three nodes over mutual TLS. */
class TcpSiblingsTest {
  private static final String DOMAIN = "a.test";
  @TempDir static Path keys;

  private record Message(int from, int channel, ByteString bytes) {}

  private final List<Node> nodes = new ArrayList<>();
  private final List<Throwable> bugs = new ArrayList<>();
  private final List<InetSocketAddress> addresses = Ports.free(3);

  TcpSiblingsTest() throws IOException {}

  private final class Node {
    final NettyLoop loop = new NettyLoop("node", bugs::add);
    final BlockingQueue<Message> inbox = new LinkedBlockingQueue<>();
    final BlockingQueue<Integer> departures = new LinkedBlockingQueue<>();
    final TcpSiblings siblings;

    Node(int self) throws IOException {
      TlsKeys tls = TlsKeys.open(keys.resolve(DOMAIN), FederationFolders.nodeName(self));
      siblings =
          new TcpSiblings(
              loop,
              Security.tls(tls.keyManager(), tls.siblings()),
              new TcpSiblings.Members(DOMAIN, self, addresses, addresses.get(self)),
              512 << 20);
      for (int channel : List.of(0, 1)) {
        siblings
            .channel(channel)
            .listen((from, m) -> inbox.add(new Message(from, channel, ByteString.copyFrom(m))));
      }
      siblings
          .channel(2)
          .listen(
              new Siblings.Receiver() {
                @Override
                public void receive(int from, byte[] message) {}

                @Override
                public void disconnected(int node) {
                  departures.add(node);
                }
              });
      siblings.start();
    }

    /** Sends them all in one turn, and waits until it has. */
    void send(int to, Message... messages) {
      loop.call(
          () -> {
            for (Message message : messages) {
              siblings.channel(message.channel()).send(to, message.bytes().toByteArray());
            }
            return true;
          });
    }
  }

  @BeforeAll
  static void makeKeys() throws IOException {
    FederationFolders.generate(keys, List.of(DOMAIN), List.of());
  }

  @BeforeEach
  void start() throws Exception {
    for (int self = 0; self < 3; self++) {
      nodes.add(new Node(self));
    }
    awaitConnections();
  }

  @AfterEach
  void stop() {
    nodes.forEach(node -> node.loop.close());
    assertThat(bugs).isEmpty();
  }

  @Test
  void aSiblingsMessageDoesNotWaitBehindACrowd() throws Exception {
    int crowd = 640;
    Node busy = nodes.get(1);
    AtomicInteger accepted = new AtomicInteger();
    AtomicInteger served = new AtomicInteger();
    BlockingQueue<Integer> servedFirst = new LinkedBlockingQueue<>();
    busy.loop.execute(
        () -> busy.siblings.channel(3).listen((_, _) -> servedFirst.add(served.get())));
    SocketAddress door = openDoor(busy.loop, accepted, served);

    try (Closer clients = Closer.create()) {
      List<SocketChannel> sockets = new ArrayList<>();
      while (sockets.size() < crowd) {
        sockets.add(clients.register(SocketChannel.open(door)));
      }
      until(() -> accepted.get() == crowd);
      busy.loop.call(
          () -> {
            sockets.forEach(TcpSiblingsTest::knock);
            nodes.getFirst().send(1, new Message(0, 3, ByteString.copyFromUtf8("heartbeat")));
            return nodes.getFirst().loop.call(() -> flush(nodes.getFirst()));
          });

      assertThat(servedFirst.take()).isLessThan(crowd / 2);
    }
  }

  private static boolean flush(Node node) {
    node.siblings.channel(0).flush();
    return true;
  }

  private static void knock(SocketChannel socket) {
    try {
      socket.write(ByteBuffer.allocate(1));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Listens for clients, each of whose requests takes the loop a millisecond. */
  private static SocketAddress openDoor(
      NettyLoop loop, AtomicInteger accepted, AtomicInteger served) {
    @ChannelHandler.Sharable
    final class Client extends SimpleChannelInboundHandler<Object> {
      @Override
      public void channelActive(ChannelHandlerContext context) {
        accepted.incrementAndGet();
      }

      @Override
      protected void channelRead0(ChannelHandlerContext context, Object request) {
        loop.guard(() -> Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1)));
        served.incrementAndGet();
      }
    }
    return Transport.server(loop.eventLoop())
        .childHandler(new Client())
        .bind(InetAddress.getLoopbackAddress(), 0)
        .syncUninterruptibly()
        .channel()
        .localAddress();
  }

  private void awaitConnections() throws InterruptedException {
    for (int from = 0; from < 3; from++) {
      Node node = nodes.get(from);
      for (int to : List.of((from + 1) % 3, (from + 2) % 3)) {
        until(() -> node.loop.call(() -> node.siblings.isConnected(to)));
      }
    }
  }

  private static Message message(int from, int channel, int length) {
    byte[] bytes = new byte[length];
    new Random(length).nextBytes(bytes);
    return new Message(from, channel, ByteString.copyFrom(bytes));
  }

  @Test
  void everyPairKeepsAChannelsMessagesWholeAndInOrder() throws Exception {
    for (int from = 0; from < 3; from++) {
      for (int to : List.of((from + 1) % 3, (from + 2) % 3)) {
        List<Message> sent = new ArrayList<>();
        for (int length : List.of(0, 1, 65_535, 65_536, 65_537, 1_000_000, 2, 0)) {
          sent.add(message(from, 1, length));
        }
        nodes.get(from).send(to, sent.toArray(Message[]::new));
        for (Message expected : sent) {
          assertThat(next(nodes.get(to).inbox)).isEqualTo(expected);
        }
      }
    }
  }

  @Test
  void partsOnOtherLoopsReachEachOtherFromTheFirstMessageOn() throws Exception {
    List<Integer> addresses =
        List.of(Mesh.address(0, 5), Mesh.address(0, 6), Mesh.address(1, 5), Mesh.address(2, 7));
    List<NettyLoop> loops = NettyLoop.several("parts", addresses.size(), bugs::add);
    Map<List<Integer>, BlockingQueue<Integer>> heard = new ConcurrentHashMap<>();
    List<Siblings> channels = new ArrayList<>();
    for (int own : addresses) {
      NettyLoop loop = loops.get(channels.size());
      channels.add(nodes.get(Mesh.nodeOf(own)).siblings.part(Mesh.partOf(own), loop).channel(1));
      addresses.forEach(from -> heard.put(List.of(from, own), new LinkedBlockingQueue<>()));
      Siblings channel = channels.getLast();
      loop.call(
          () -> {
            channel.listen(
                (from, message) ->
                    requireNonNull(heard.get(List.of(from, own)))
                        .add(loop.eventLoop().inEventLoop() ? message.length : -1));
            return true;
          });
    }
    // All at once, so that both ends of a pair may dial.
    for (int i = 0; i < addresses.size(); i++) {
      Siblings channel = channels.get(i);
      for (int length : List.of(1, 100_000, 2)) {
        loops.get(i).execute(() -> addresses.forEach(to -> channel.send(to, new byte[length])));
      }
    }

    try {
      for (BlockingQueue<Integer> lengths : heard.values()) {
        assertThat(List.of(next(lengths), next(lengths), next(lengths)))
            .containsExactly(1, 100_000, 2);
      }
    } finally {
      loops.forEach(NettyLoop::close);
    }
  }

  @Test
  void aPartThatBeginsLaterIsReached() throws Exception {
    Node early = nodes.get(2);
    Node late = nodes.get(0);
    Siblings channel = early.siblings.part(5, early.loop).channel(1);
    Runnable knock = () -> channel.send(Mesh.address(0, 5), new byte[1]);
    early.loop.execute(knock);
    BlockingQueue<Integer> callers = new LinkedBlockingQueue<>();
    late.loop.execute(
        () -> late.siblings.part(5, late.loop).channel(1).listen((from, _) -> callers.add(from)));

    until(
        () -> {
          early.loop.execute(knock);
          return !callers.isEmpty();
        });
    assertThat(callers).containsOnly(Mesh.address(2, 5));
  }

  @Test
  void aShortMessageOvertakesTheLongestOnAnotherChannel() throws Exception {
    Message longest = message(0, 1, TcpSiblings.MAX_MESSAGE_BYTES);
    Message urgent = message(0, 0, 100);
    nodes.get(0).send(1, longest, urgent);
    assertThat(next(nodes.get(1).inbox)).isEqualTo(urgent);
    assertThat(next(nodes.get(1).inbox)).isEqualTo(longest);
  }

  @Test
  void aLongerMessageIsLostAndEndsNothing() throws Exception {
    Message after = message(0, 1, 100);
    nodes.get(0).send(1, message(0, 1, TcpSiblings.MAX_MESSAGE_BYTES + 1), after);
    assertThat(next(nodes.get(1).inbox)).isEqualTo(after);
  }

  @Test
  void aFloodedChannelDropsItsExcessAndSparesTheOthers() throws Exception {
    Message[] flood = new Message[100];
    Arrays.fill(flood, message(0, 1, 1 << 20));
    flood[99] = message(0, 0, 1);
    nodes.get(0).send(1, flood);
    Message end = message(0, 1, 2);
    BlockingQueue<Message> inbox = nodes.get(1).inbox;
    until(() -> inbox.size() > 10);
    nodes.get(0).send(1, end);
    until(() -> inbox.contains(end));
    assertThat(inbox).hasSizeBetween(30, 40).contains(flood[99]);
  }

  @Test
  void floodedChannelsShareOneRoomAndGiveItBack() throws Exception {
    Node sender = nodes.getFirst();
    byte[] large = new byte[1 << 20];
    Runnable flood =
        () -> {
          for (int i = 0; i < 400; i++) {
            sender.siblings.channel(i % 2).send(1 + i / 2 % 2, large);
          }
        };
    long room = sender.siblings.freeBytes.get();

    sender.loop.execute(flood);
    until(() -> sender.loop.call(() -> sender.siblings.freeBytes.get() == room));
    Message end = message(0, 1, 2);
    sender.send(1, end);
    until(() -> nodes.get(1).inbox.contains(end));
    assertThat(nodes.get(1).inbox.size()).isBetween(20, 40);

    nodes.get(2).loop.execute(nodes.get(2).loop::close);
    sender.loop.execute(flood);
    until(() -> sender.loop.call(() -> sender.siblings.freeBytes.get() == room));
  }

  @Test
  void aCutNodeNeitherSendsNorHearsUntilHealed() throws Exception {
    Node cut = nodes.get(0);
    cut.siblings.setCut(true);
    cut.send(1, message(0, 0, 1));
    // Node 2 hangs up after its message, so node 0 has read that once it sees the end.
    Node leaving = nodes.get(2);
    leaving.send(0, message(2, 0, 1));
    leaving.loop.execute(() -> leaving.loop.atEndOfTurn(leaving.loop::close));
    until(() -> !cut.loop.call(() -> cut.siblings.isConnected(2)));

    cut.siblings.setCut(false);
    cut.send(1, message(0, 0, 2));
    nodes.get(1).send(0, message(1, 0, 2));
    assertThat(next(nodes.get(1).inbox)).isEqualTo(message(0, 0, 2));
    assertThat(next(cut.inbox)).isEqualTo(message(1, 0, 2));
  }

  @Test
  void aNodesEndIsNoticedAndItRejoinsAfterARestart() throws Exception {
    Node survivor = nodes.get(0);
    nodes.get(1).loop.close();
    assertThat(next(survivor.departures)).isEqualTo(1);
    survivor.send(1, message(0, 0, 1));
    nodes.set(1, new Node(1));
    awaitConnections();
    survivor.send(1, message(0, 0, 2));
    assertThat(next(nodes.get(1).inbox)).isEqualTo(message(0, 0, 2));
  }
}
