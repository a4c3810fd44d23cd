package org.lattice.domain.inner;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.domain.link.PeerChannel;
import org.lattice.domain.proto.InnerProto.Hello;
import org.lattice.platform.Siblings;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.protocol.proto.FederationProto.Listing;
import org.lattice.protocol.proto.FederationProto.Packet;

class TestimonyTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final List<Integer> served = new ArrayList<>();
  private final Packet.Builder out = Packet.newBuilder();
  private final Testimony testimony =
      new Testimony(Reflection.newProxy(PeerChannel.class, (_, _, _) -> out));

  @Test
  void aPageGoesOnlyToTheShardsThatAskedForIt() {
    testimony.ask(leg(1), Packet.newBuilder().setReportAfter("a.test/m").build());
    testimony.ask(leg(2), Packet.newBuilder().setReportAfter("a.test/c").build());
    testimony.ask(leg(3), Packet.newBuilder().setReportAfter("a.test/m").build());

    answer("a.test/m");
    assertThat(served).containsExactly(1, 3);

    answer("a.test/c");
    assertThat(served).containsExactly(1, 3, 2);
  }

  private void answer(String after) {
    assertThat(out.getReportAfter()).isEqualTo(after);
    testimony.receive(Packet.newBuilder().setReport(Listing.getDefaultInstance()).build());
    scheduler.runFor(Duration.ofMillis(1));
  }

  private Leg leg(int shard) {
    Siblings mesh =
        new Siblings() {
          @Override
          public void send(int address, byte[] message) {
            served.add(address);
          }

          @Override
          public void listen(Receiver receiver) {}
        };
    var session = new InnerSession(scheduler.newProcess("home"), mesh, shard, 1, _ -> {});
    return new Leg(new HostedShard(Hello.getDefaultInstance(), session), 1);
  }
}
