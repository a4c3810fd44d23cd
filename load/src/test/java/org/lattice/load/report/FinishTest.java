package org.lattice.load.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import org.junit.jupiter.api.Test;
import org.lattice.load.measure.CaughtUp;
import org.lattice.load.progress.Timeline;

final class FinishTest {
  @Test
  void givesHalfNineTenthsAndADomainThatMissedTheDeadline() {
    var domains = new HashMap<Integer, CaughtUp>();
    for (int domain = 1; domain <= 9; domain++) {
      domains.put(domain, new CaughtUp((100 + domain) * 1_000_000L, domain));
    }
    domains.put(0, new CaughtUp(Timeline.UNKNOWN, 500));

    Finish finish = Finish.of(domains, 100_000_000, domain -> "about " + domain);

    assertThat(finish.halfS()).isEqualTo(5);
    assertThat(finish.nineTenthsS()).isEqualTo(9);
    assertThat(finish.allS()).isNull();
    assertThat(finish.last())
        .startsWith(
            new Finish.Straggler(0, null, 500, "about 0"),
            new Finish.Straggler(9, 9.0, 9, "about 9"));
  }
}
