package org.lattice.node.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AcceptPaceTest {
  private long nanos;
  private final EmbeddedChannel server = new EmbeddedChannel(new AcceptPace(() -> nanos));

  @ParameterizedTest
  @CsvSource({"1, 1", "40, 4", "5000, 8"})
  void longerTurnsAcceptMore(long turnMillis, int connections) {
    nanos += MILLISECONDS.toNanos(turnMillis);
    server.pipeline().fireChannelReadComplete();

    DefaultMaxMessagesRecvByteBufAllocator reads = server.config().getRecvByteBufAllocator();
    assertThat(reads.maxMessagesPerRead()).isEqualTo(connections);
    assertThat(reads.respectMaybeMoreData()).isFalse();
  }
}
