package org.lattice.node.http;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AcceptPaceTest {
  private long nanos;
  private final EmbeddedChannel server = new EmbeddedChannel(new AcceptPace(() -> nanos));

  @ParameterizedTest
  @CsvSource({"100, 1", "2000, 4", "5000000, 64"})
  void longerTurnsAcceptMore(long turnMicros, int connections) {
    nanos += MICROSECONDS.toNanos(turnMicros);
    server.pipeline().fireChannelReadComplete();

    DefaultMaxMessagesRecvByteBufAllocator reads = server.config().getRecvByteBufAllocator();
    assertThat(reads.maxMessagesPerRead()).isEqualTo(connections);
    assertThat(reads.respectMaybeMoreData()).isFalse();
  }
}
