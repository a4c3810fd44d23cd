package org.lattice.load.measure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

final class LatenciesTest {
  @Test
  void missingSamplesCountAsInfiniteWaitsAndSurviveStorage() {
    var recorded = new Latencies();
    for (int ms = 1; ms <= 995; ms++) {
      recorded.record(ms * 1000L);
    }
    for (int i = 0; i < 5; i++) {
      recorded.recordMissing();
    }

    String stored = JsonMapper.shared().writeValueAsString(recorded);
    Latencies read = new Latencies().add(JsonMapper.shared().readValue(stored, Latencies.class));

    assertThat(read.samples()).isEqualTo(1000);
    assertThat(read.percentileMs(99)).isCloseTo(990, withinPercentage(0.2));
    assertThat(read.percentileMs(99.9)).isInfinite();
  }
}
