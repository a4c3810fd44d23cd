package org.lattice.domain.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.protocol.Segment;
import org.lattice.protocol.testing.ScriptedHistory;
import org.lattice.trust.testing.TestFederation;

final class TailTest {
  private static final String PAD = "a.test/pad";
  private static final String ANN = "ann@a.test";

  private final ScriptedHistory history =
      new ScriptedHistory(PAD, new TestFederation(1)::keyring, () -> 1234)
          .create(ANN, ">", List.of())
          .type(ANN, "a")
          .type(ANN, "b")
          .type(ANN, "c");
  private final Tail tail = new Tail(PAD);

  @Test
  void packedEntriesComeBackUnchanged() {
    List<Segment> lone = List.of(history.segment(0, 1), history.segment(1, 2));
    lone.forEach(tail::add);
    tail.compact();

    assertThat(tail)
        .zipSatisfy(
            lone,
            (unpacked, original) -> {
              assertThat(unpacked).isNotSameAs(original);
              assertThat(unpacked.outline()).isEqualTo(original.outline());
              assertThat(unpacked.bytes()).isEqualTo(original.bytes());
              assertThat(unpacked.head()).isEqualTo(original.head());
            });
    assertThat(Segment.join(tail).bytes()).isEqualTo(Segment.join(lone).bytes());
  }

  @Test
  void aLongerSegmentStaysDecoded() {
    Segment longer = history.segment(0, 3);
    tail.add(longer);
    tail.add(history.segment(3, 4));
    tail.compact();

    assertThat(tail.getFirst()).isSameAs(longer);
    assertThat(tail.getLast().endHash()).isEqualTo(history.hashAt(4));
  }
}
