package org.lattice.node.http;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AcceptPaceTest {
  private long nanos;

  @ParameterizedTest
  @CsvSource({"100, 1, 1", "2000, 1, 4", "5000000, 1, 64", "2000, 2, 8"})
  void longerTurnsAndMoreThreadsAcceptMore(long turnMicros, int threads, int connections) {
    EmbeddedChannel server = new EmbeddedChannel(new AcceptPace(() -> nanos, threads));
    nanos += MICROSECONDS.toNanos(turnMicros);
    server.pipeline().fireChannelReadComplete();

    DefaultMaxMessagesRecvByteBufAllocator reads = server.config().getRecvByteBufAllocator();
    assertThat(reads.maxMessagesPerRead()).isEqualTo(connections);
    assertThat(reads.respectMaybeMoreData()).isFalse();
  }
}
