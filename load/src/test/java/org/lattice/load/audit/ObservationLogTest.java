package org.lattice.load.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ObservationLogTest {
  @Test
  void givesBackOneBucketInOrderAcrossChunks(@TempDir Path folder) throws IOException {
    List<Observation> all =
        IntStream.range(0, 10_000)
            .mapToObj(i -> new Observation(Observation.Kind.UPDATE, i % 4 * 128, -i, i, i, 1, 2, 3))
            .toList();
    var read = new ArrayList<Observation>();

    try (var log = new ObservationLog(folder.resolve("log"))) {
      all.forEach(log::add);
      log.seal();
      log.read(128, read::add);
    }

    assertThat(read).isEqualTo(all.stream().filter(o -> o.conversation() % 256 == 128).toList());
  }
}
