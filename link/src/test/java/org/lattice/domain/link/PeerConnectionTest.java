package org.lattice.domain.link;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.domain.schedule.Nanos.MILLI;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.domain.budget.Commons;
import org.lattice.platform.Loop;
import org.lattice.platform.simulated.NoRelay;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.protocol.proto.FederationProto.Header;
import org.lattice.protocol.proto.FederationProto.Traffic;

/** Two ends of a connection, 40 to 50 ms apart. */
class PeerConnectionTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final Loop loop = scheduler.newProcess("both");
  private final SplittableRandom random = new SplittableRandom(1);
  private final End sender = new End();
  private final End receiver = new End();
  private BooleanSupplier lost = () -> false;

  private final class End implements PeerConnection.Owner {
    final Delays delays = new Delays(new LoopLateness(loop), 1);
    final PeerConnection connection =
        new PeerConnection(
            loop,
            delays,
            new Patience(delays),
            new Routes("peer", List.of(new NoRelay()), loop.nanos()),
            new Windows(() -> 200, Commons.whole(Windows.LENT_BYTES)),
            loop.meters().counter("resent", ""),
            this);
    final List<String> packets = new ArrayList<>();
    boolean handles = true;
    boolean gaveUp;
    long frames;

    @Override
    public void transmit(Header.Builder builder, ByteString packet, int times, boolean spread) {
      connection.stamp(builder, false);
      delays.stamp(builder, loop.nanos());
      Header header = builder.build();
      long sequence = ++frames;
      End other = equals(sender) ? receiver : sender;
      if (!lost.getAsBoolean()) {
        loop.schedule(
            40 * MILLI + random.nextLong(10 * MILLI),
            () -> other.receive(header, sequence, packet));
      }
    }

    @Override
    public void acknowledge() {
      connection.sendUnnumbered(ByteString.EMPTY);
    }

    @Override
    public boolean hasNewKey() {
      return false;
    }

    @Override
    public void silent(long sinceNanos) {
      gaveUp = true;
    }

    void receive(Header header, long sequence, ByteString packet) {
      if (connection.receive(header, sequence, packet, 0) && header.getNumber() > 0 && handles) {
        if (!packet.isEmpty()) {
          packets.add(packet.toStringUtf8().strip());
        }
        connection.handled(header.getNumber(), packet.size(), header.getTraffic());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.01, 0.3})
  void everyPacketArrivesOnce(double loss) {
    lost = () -> random.nextDouble() < loss;
    List<String> all = IntStream.range(0, 2000).mapToObj(Integer::toString).toList();
    for (String packet : all) {
      send(packet, Traffic.LIVE);
      scheduler.runFor(ofMillis(5));
    }
    scheduler.runFor(ofSeconds(8));

    assertThat(receiver.packets).containsExactlyInAnyOrderElementsOf(all);
  }

  @Test
  void aLostLastPacketIsSentAgainThoughNothingFollowsIt() {
    warmUp();
    lost = () -> true;
    send("last" + " ".repeat(100_000), Traffic.BULK);
    lost = () -> false;
    scheduler.runFor(ofSeconds(1));

    assertThat(receiver.packets).endsWith("last");
  }

  @Test
  void aSteadyStreamIsAcknowledgedAFewTimesASecond() {
    warmUp();
    long before = receiver.frames;
    for (int i = 0; i < 500; i++) {
      send("key", Traffic.LIVE);
      scheduler.runFor(ofMillis(20));
    }

    assertThat(receiver.frames - before).isBetween(10L, 30L);
  }

  @Test
  void aReceiverThatHandlesNothingGrantsNoMoreOfThatKind() {
    warmUp();
    receiver.handles = false;
    int sent = 0;
    for (int i = 0; i < 1000; i++) {
      if (sender.connection.hasRoom(Traffic.BULK, 0)) {
        send(" ".repeat(1000), Traffic.BULK);
        sent += 1000;
      }
      scheduler.runFor(ofMillis(2));
    }

    assertThat(sent).isBetween(40_000, 60_000);
    assertThat(sender.connection.hasRoom(Traffic.LIVE, 0)).isTrue();
  }

  @Test
  void anIdlePeerThatHasGoneIsNoticed() {
    warmUp();
    lost = () -> true;
    scheduler.runFor(ofSeconds(14));

    assertThat(sender.gaveUp).isTrue();
  }

  private void warmUp() {
    for (int i = 0; i < 40; i++) {
      sender.connection.probe();
      scheduler.runFor(ofMillis(100));
    }
  }

  private void send(String packet, Traffic traffic) {
    int copies = traffic == Traffic.LIVE ? 2 : 0;
    sender.connection.send(ByteString.copyFromUtf8(packet), traffic, copies, false);
  }
}
