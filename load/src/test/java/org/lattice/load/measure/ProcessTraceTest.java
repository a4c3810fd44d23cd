package org.lattice.load.measure;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.lattice.load.measure.ProcessTrace.Mark;
import org.lattice.platform.meter.Probe;

final class ProcessTraceTest {
  @Test
  void marksComeBackAsTheyWerePacked() throws IOException {
    List<Mark> marks =
        List.of(
            new Mark(Integer.MAX_VALUE, Probe.WRITTEN, -5, 3, -77, 9_000_000_000L),
            new Mark(Integer.MIN_VALUE, Probe.READ, 0, 0, 12, 400),
            new Mark(Integer.MIN_VALUE, Probe.AT_SHARD, 0, 1, 12, 300));

    var trace = new ProcessTrace(ProcessTrace.pack(marks), List.of(), Set.of());

    assertThat(trace.unpack()).containsExactlyInAnyOrderElementsOf(marks);
  }
}
