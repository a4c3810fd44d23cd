package org.lattice.platform.meter;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class SamplingTest {
  @Test
  void followsItsShareOfOneWritersDeltasAndOfManyWritersFirst() {
    var sampling = new Sampling(100);

    assertThat(
            LongStream.range(0, 100_000).filter(n -> sampling.follows(Sampling.id(7, n))).count())
        .isBetween(900L, 1100L);
    assertThat(
            LongStream.range(0, 100_000).filter(w -> sampling.follows(Sampling.id(w, 1))).count())
        .isBetween(900L, 1100L);
    assertThat(LongStream.range(0, 1000).anyMatch(Sampling.NONE::follows)).isFalse();
  }

  @Test
  void aGatewayFollowsEveryViewerThatIsFollowedInTheWholeCrowd() {
    List<String> crowd = IntStream.range(0, 2000).mapToObj(i -> "u" + i + "@a.example").toList();
    int followed = 0;
    for (int number = 1; number <= 200; number++) {
      long id = Sampling.id(7, number);
      for (String address : crowd) {
        if (Sampling.followsViewer(id, address, crowd.size())) {
          followed++;
          assertThat(Sampling.followsViewer(id, address, 150)).isTrue();
        }
      }
    }

    assertThat(followed / Sampling.viewerShare(crowd.size())).isBetween(360_000.0, 440_000.0);
  }
}
