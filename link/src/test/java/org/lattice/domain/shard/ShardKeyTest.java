package org.lattice.domain.shard;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.lattice.domain.link.Interest;

class ShardKeyTest {
  /** If this fails, stored conversations would be looked for in the wrong shards. */
  @Test
  void keysNeverChange() {
    assertThat(ShardKey.of("a.test/pad", "a.test")).isEqualTo(7_122_488_749L);
    assertThat(ShardKey.of("a.test/pad", "b.test")).isEqualTo(4_229_651_846L);
  }

  @Test
  void aWatchedHashAndAPeersNameLeadToTheSameShardAsTheId() {
    assertThat(ShardKey.ofHosted(Interest.hash("a.test/pad")))
        .isEqualTo(ShardKey.of("a.test/pad", "a.test"));
    assertThat(ShardKey.ofPeer("a.test")).isEqualTo(ShardKey.of("a.test/other", "b.test"));
  }

  @Test
  void numberedNamesSpreadEvenly() {
    ShardMap map = ShardMap.first(3);
    for (int shard : new int[] {0, 1, 1, 2}) {
      map =
          map.splitting(requireNonNull(map.shard(shard)).keys().lastPart(2), map.shards().size(), 1)
              .afterSplit();
    }
    ShardMap split = map;
    var counts =
        IntStream.range(0, 4000)
            .mapToObj(n -> split.holding(ShardKey.of("a.test/c" + n, "a.test")).number())
            .collect(groupingBy(shard -> shard, counting()));

    assertThat(counts).containsOnlyKeys(1, 2, 3, 4);
    assertThat(counts.values()).allSatisfy(count -> assertThat(count).isBetween(900L, 1100L));
    assertThat(split.holding(ShardKey.ofPeer("b.test")).number()).isEqualTo(ShardMap.ROOT);
  }
}
