package org.lattice.domain.passage;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.lattice.platform.Siblings;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.platform.simulated.SimulatedNetwork;
import org.lattice.platform.simulated.SimulatedProcess;

/** A copy's messages to a gateway on another node. */
final class TunnelTest implements Tunnels.Owner {
  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedNetwork network = new SimulatedNetwork(scheduler, 2);
  private final SimulatedProcess sender = scheduler.newProcess("copy");
  private final SimulatedProcess receiver = scheduler.newProcess("gateway");
  private final List<ToGateway> received = new ArrayList<>();
  private final List<String> failed = new ArrayList<>();
  private final Tunnel tunnel = tunnels(0, sender).open(1);
  private final OutwardItems out = new OutwardItems(sender, tunnel);

  @BeforeEach
  void connect() {
    var _ = tunnels(1, receiver);
    tunnel.listen(_ -> {}, () -> failed.add("sender"));
    scheduler.runFor(ofMillis(1));
  }

  @Test
  void aTurnsMessagesShareAPacket() {
    long before = network.messagesSent();
    List<ToGateway> sent = IntStream.range(0, 500).mapToObj(i -> update(i, 100)).toList();

    sent.forEach(out::send);
    scheduler.runFor(ofMillis(1));

    assertThat(received).isEqualTo(sent);
    assertThat(network.messagesSent() - before).isOne();
  }

  @Test
  void onlyAPacketWithAnUpdateThatCrossedTheRelayPresses() {
    List<Boolean> pressing = new ArrayList<>();
    Siblings mesh =
        new Siblings() {
          @Override
          public void send(int node, byte[] message) {
            pressing.add(true);
          }

          @Override
          public void sendAtLeisure(int node, byte[] message) {
            pressing.add(false);
          }

          @Override
          public void listen(Receiver receiver) {}
        };
    var items =
        new OutwardItems(sender, new Tunnels(sender, mesh, Tunnel.Limits.PASSAGE, this).open(1));
    scheduler.runFor(ofMillis(1));
    pressing.clear();
    ToGateway local = update(2, 1);
    ToGateway crossed = update(1, 1);

    for (var turn : List.of(List.of(local), List.of(crossed, local), List.of(local, local))) {
      turn.forEach(items::send);
      scheduler.runFor(ofMillis(1));
    }

    assertThat(pressing).containsExactly(false, true, false);
  }

  @Test
  void oneFrameMayBeLargerThanAnyLimit() {
    ToGateway large = update(1, 40 << 20);

    out.send(large);
    out.send(update(2, 1));
    assertThat(out.isFull()).isTrue();
    scheduler.runFor(ofMillis(100));

    assertThat(received.equals(List.of(large, update(2, 1)))).isTrue();
    assertThat(out.isFull()).isFalse();
  }

  @Test
  void theLossOfALastPacketEndsBothEndsAndNothingPassesIt() {
    network.cut(0, 1);
    out.send(update(1, 1));
    scheduler.runFor(ofMillis(1));
    network.heal();
    scheduler.runFor(ofSeconds(1));
    assertThat(failed).containsExactly("receiver", "sender");

    out.send(update(2, 1));
    scheduler.runFor(ofSeconds(1));

    assertThat(received).isEmpty();
  }

  @Test
  void aGatewayThatReadsNothingIsGivenUpBeforeMuchWaitsForIt() {
    receiver.pause();

    for (int i = 0; i < 20; i++) {
      out.send(update(i, (1 << 20) + i));
      scheduler.runFor(ofMillis(1));
    }

    assertThat(failed).containsExactly("sender");
    assertThat(network.bytesSent()).isLessThan(3 << 20);
  }

  @Test
  void manyTunnelsShareOneWindowAndNoneWaitsForATick() {
    Tunnels many = tunnels(0, sender);
    ToGateway piece = update(1, 200_000);
    receiver.pause();
    for (int i = 0; i < 300; i++) {
      new OutwardItems(sender, many.open(1)).send(piece);
    }
    scheduler.runFor(ofMillis(10));
    assertThat(network.bytesSent()).isLessThan(9 << 20);

    receiver.resume();
    scheduler.runFor(ofMillis(100));

    assertThat(received.size()).isEqualTo(300);
    assertThat(failed).isEmpty();
  }

  @Override
  public void accepted(Tunnel other) {
    other.listen(new OutwardItems.Reader(received::add)::read, () -> failed.add("receiver"));
  }

  private Tunnels tunnels(int address, SimulatedProcess process) {
    Tunnels tunnels =
        new Tunnels(process, network.attach(address, 0, process), Tunnel.Limits.PASSAGE, this);
    tunnels.listen();
    return tunnels;
  }

  private static ToGateway update(int version, int bytes) {
    return new ToGateway.Update(
        "a.test/pad",
        ByteString.copyFrom(new byte[bytes]),
        version,
        ByteString.EMPTY,
        version % 2 == 0);
  }
}
