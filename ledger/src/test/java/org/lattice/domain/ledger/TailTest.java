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
          .type(ANN, "c")
          .type(ANN, "d")
          .type(ANN, "e");
  private final Tail tail = new Tail(PAD);

  @Test
  void packedEntriesComeBackUnchanged() {
    List<Segment> lone = List.of(history.segment(0, 1), history.segment(1, 2));
    lone.forEach(tail::add);
    tail.compact();

    assertThat(tail.after(0))
        .zipSatisfy(
            lone,
            (unpacked, original) -> {
              assertThat(unpacked).isNotSameAs(original);
              assertThat(unpacked.outline()).isEqualTo(original.outline());
              assertThat(unpacked.bytes()).isEqualTo(original.bytes());
              assertThat(unpacked.head()).isEqualTo(original.head());
            });
    assertThat(Segment.join(tail.after(0)).bytes()).isEqualTo(Segment.join(lone).bytes());
  }

  @Test
  void whatArrivesDuringAJoiningFollowsItsBlock() {
    addAndCompact(0, 3);
    Tail.Joining joining = tail.startJoining();
    addAndCompact(3, 5);
    joining.join(_ -> {});
    joining.finish();

    assertThat(tail.blocks())
        .map(block -> Stored.segment(block.bytes()).outline())
        .containsExactly(history.segment(0, 3).outline(), history.segment(3, 5).outline());
  }

  @Test
  void aJoiningOfWhatWasWrittenMeanwhileIsDropped() {
    addAndCompact(0, 3);
    Tail.Joining joining = tail.startJoining();
    tail.clear();
    addAndCompact(3, 5);
    joining.join(_ -> {});
    joining.finish();

    assertThat(tail.blocks())
        .map(Segment::outline)
        .containsExactly(history.segment(3, 5).outline());
  }

  private void addAndCompact(int after, int end) {
    for (int version = after; version < end; version++) {
      tail.add(history.segment(version, version + 1));
      tail.compact();
    }
  }

  @Test
  void aLongerSegmentStaysDecoded() {
    Segment longer = history.segment(0, 5);
    tail.add(longer);
    tail.add(history.segment(5, 6));
    tail.compact();

    assertThat(tail.holding(4)).isSameAs(longer);
    assertThat(tail.holding(5).outline()).isEqualTo(history.segment(5, 6).outline());
  }
}
