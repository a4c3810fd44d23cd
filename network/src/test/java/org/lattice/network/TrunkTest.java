package org.lattice.network;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.network.Waiting.next;
import static org.lattice.network.Waiting.until;

import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.lattice.platform.Mesh;
import org.lattice.platform.Siblings;

/** Two nodes, each with two parts on loops of their own. */
class TrunkTest {
  private static final int CHANNEL = 3;

  private final Queue<Throwable> bugs = new ConcurrentLinkedQueue<>();
  private final List<InetSocketAddress> addresses = Ports.free(2);
  private final Node near = new Node(0);
  private final Node far = new Node(1);

  private record Heard(int from, int number) {}

  TrunkTest() throws IOException {}

  @AfterEach
  void stop() {
    near.stop();
    far.stop();
    assertThat(bugs).isEmpty();
  }

  @Test
  void eachPairOfPartsKeepsItsOrderWhateverIsAtLeisure() throws Exception {
    for (Part from : near.parts()) {
      for (Part to : far.parts()) {
        IntStream.range(0, 100).forEach(number -> from.send(to, number, 4));
        for (int number = 0; number < 100; number++) {
          assertThat(next(to.inbox)).isEqualTo(new Heard(from.address, number));
        }
        to.send(from, 7, 500_000);
        assertThat(next(from.inbox)).isEqualTo(new Heard(to.address, 7));
      }
    }
  }

  @Test
  void aMessageThatMayWaitLeavesWithTheNextWriteToItsNode() throws Exception {
    near.one.send(far.one, 0, 4);
    next(far.one.inbox);

    near.sendWithin(Duration.ofHours(1), far.one, 1);
    // This one passes it on the same connection, so it would have come by then.
    near.sendPastTheLine(far.one, 2);
    assertThat(next(far.one.inbox).number()).isEqualTo(2);

    near.one.send(far.one, 3, 4);
    assertThat(next(far.one.inbox).number()).isEqualTo(1);
    assertThat(next(far.one.inbox).number()).isEqualTo(3);
  }

  @Test
  void theShortestWaitCountsForAllThatAreInLine() throws Exception {
    near.one.send(far.one, 0, 4);
    next(far.one.inbox);

    near.sendWithin(Duration.ofHours(1), far.one, 1);
    near.sendWithin(Duration.ofMillis(300), far.one, 2);
    near.sendWithin(Duration.ofHours(1), far.one, 3);

    assertThat(next(far.one.inbox).number()).isEqualTo(1);
    assertThat(next(far.one.inbox).number()).isEqualTo(2);
  }

  @Test
  void onlyThoseWhoUsedItHearOfItsEnd() throws Exception {
    near.one.send(far.other, 1, 4);
    next(far.other.inbox);

    far.trunkLoop.close();

    assertThat(next(near.one.departures)).isEqualTo(far.other.address);
    assertThat(near.other.departures).isEmpty();
  }

  @Test
  void aNodeThatIsNotListedIsReachedWithoutIt() throws Exception {
    near.siblings.setTrunkNodes(Set.of());
    far.trunkLoop.close();

    near.one.send(far.one, 1, 4);

    assertThat(next(far.one.inbox)).isEqualTo(new Heard(near.one.address, 1));
  }

  @Test
  void theFirstMessageToANodeThatCameBackUnnoticedArrives() throws Exception {
    near.siblings.setTrunkNodes(Set.of());
    near.one.send(far.one, 1, 4);
    next(far.one.inbox);
    far.stop();
    next(near.one.departures);
    // A connection that nobody wants is dialed for five seconds.
    Thread.sleep(Duration.ofSeconds(7));
    Node back = new Node(1);

    try {
      near.one.send(back.one, 2, 4);
      assertThat(next(back.one.inbox)).isEqualTo(new Heard(near.one.address, 2));
    } finally {
      back.stop();
    }
  }

  @Test
  void aPartThatHangsHoldsUpNoOtherAndIsKeptOnlySoMuch() throws Exception {
    int megabytes = (int) (Trunk.MOST_WAITING_BYTES >> 20);
    near.one.send(far.one, 0, 4);
    next(far.one.inbox);
    CountDownLatch hangs = new CountDownLatch(1);
    CountDownLatch wakes = new CountDownLatch(1);
    far.one.loop.execute(
        () -> {
          hangs.countDown();
          Uninterruptibles.awaitUninterruptibly(wakes);
        });
    hangs.await();

    try {
      for (int number = 0; number < megabytes + 5; number++) {
        near.one.send(far.one, number, 1 << 20);
        near.one.send(far.other, number, 4);
        assertThat(next(far.other.inbox).number()).isEqualTo(number);
      }
    } finally {
      wakes.countDown();
    }

    until(
        () -> {
          near.one.send(far.one, -1, 4);
          return far.one.inbox.contains(new Heard(near.one.address, -1));
        });
    assertThat(far.one.inbox).filteredOn(heard -> heard.number() >= 0).hasSize(megabytes);
  }

  private final class Node {
    final NettyLoop loop = new NettyLoop("root", bugs::add);
    final NettyLoop trunkLoop = new NettyLoop("trunk", bugs::add);
    final TcpSiblings siblings;
    final Part one;
    final Part other;

    Node(int self) throws IOException {
      var members = new TcpSiblings.Members("a.test", self, addresses, addresses.get(self));
      siblings = new TcpSiblings(loop, Security.loopbackOnly(), members);
      siblings.runTrunkOn(trunkLoop);
      siblings.setTrunkNodes(Set.of(1 - self));
      one = new Part(siblings, Mesh.address(self, 5));
      other = new Part(siblings, Mesh.address(self, Mesh.FIRST_GATEWAY));
      siblings.start();
    }

    List<Part> parts() {
      return List.of(one, other);
    }

    void sendWithin(Duration gap, Part to, int number) {
      int node = Mesh.nodeOf(to.address);
      Trunk trunk = requireNonNull(siblings.trunkTo(node));
      trunkLoop.execute(() -> trunk.send(CHANNEL, node, wrap(to, number), gap.toNanos()));
    }

    void sendPastTheLine(Part to, int number) {
      MeshPart own = requireNonNull(siblings.localPart(Trunk.PART));
      int trunk = Mesh.address(Mesh.nodeOf(to.address), Trunk.PART);
      trunkLoop.execute(
          () -> trunkLoop.schedule(1_000_000, () -> own.send(CHANNEL, trunk, wrap(to, number))));
    }

    private byte[] wrap(Part to, int number) {
      return Trunk.wrap(
          Mesh.partOf(one.address), Mesh.partOf(to.address), Ints.toByteArray(number));
    }

    void stop() {
      List.of(loop, trunkLoop, one.loop, other.loop).forEach(NettyLoop::close);
    }
  }

  private final class Part implements Siblings.Receiver {
    final NettyLoop loop = new NettyLoop("part", bugs::add);
    final BlockingQueue<Heard> inbox = new LinkedBlockingQueue<>();
    final BlockingQueue<Integer> departures = new LinkedBlockingQueue<>();
    final int address;
    private final Siblings channel;

    Part(TcpSiblings siblings, int address) {
      this.address = address;
      this.channel = siblings.part(Mesh.partOf(address), loop).sharedChannel(CHANNEL);
      channel.listen(this);
    }

    void send(Part to, int number, int bytes) {
      byte[] message = Arrays.copyOf(Ints.toByteArray(number), bytes);
      loop.execute(
          () -> {
            if (number % 3 == 0) {
              channel.send(to.address, message);
            } else {
              channel.sendAtLeisure(to.address, message);
            }
          });
    }

    @Override
    public void receive(int from, byte[] message) {
      inbox.add(new Heard(from, Ints.fromByteArray(message)));
    }

    @Override
    public void disconnected(int other) {
      departures.add(other);
    }
  }
}
