package org.lattice.node.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AcceptPaceTest {
  private final Traffic traffic = new Traffic();
  private long nanos;
  private boolean leading;
  private final EmbeddedChannel server =
      new EmbeddedChannel(new AcceptPace(() -> nanos, traffic, () -> leading));

  @Test
  void aFollowerTakesACrowdSlowlyButTurnsNobodyAway() {
    turn(1, 1000);
    assertThat(turn(1, 1000)).isEqualTo(2);
    for (int i = 0; i < 20; i++) {
      turn(200, 1000);
    }
    assertThat(turn(200, 1000)).isEqualTo(8);
    assertThat(traffic.connectionsShed).isZero();
  }

  @Test
  void aLeaderShedsAStandingQueueAndThenRecovers() {
    leading = true;
    for (int i = 0; i < 3; i++) {
      turn(100, 1000);
    }
    long before = traffic.connectionsShed;
    assertThat(turn(100, 50)).isEqualTo(2);
    assertThat(traffic.connectionsShed - before).isEqualTo(48);
    assertThat(turn(1000, 6)).isEqualTo(6);
  }

  @Test
  void aLeaderTakesBurstsThatPass() {
    leading = true;
    for (int i = 0; i < 20; i++) {
      turn(300, 8);
      turn(1, 1);
    }
    assertThat(traffic.connectionsShed).isZero();
  }

  /** Returns how many of the waiting connections were taken. */
  private int turn(long afterMillis, int waiting) {
    nanos += MILLISECONDS.toNanos(afterMillis);
    MaxMessagesRecvByteBufAllocator reads = server.config().getRecvByteBufAllocator();
    server.inboundMessages().clear();
    Stream<Channel> read = Stream.generate(EmbeddedChannel::new);
    server.writeInbound(read.limit(Math.min(waiting, reads.maxMessagesPerRead())).toArray());
    return server.inboundMessages().size();
  }
}
