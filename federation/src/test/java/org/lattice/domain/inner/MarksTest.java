package org.lattice.domain.inner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.domain.proto.InnerProto.Mark;

class MarksTest {
  @Test
  void aPeerIsListedAtMostHalfAsMuchAgainAsItWasAwayFor() {
    int week = 7 * 24 * 3600;
    List<Mark> marks = new ArrayList<>();
    for (int second = 0; second <= week; second++) {
      marks.add(Mark.newBuilder().setNumber(second).build());
      Marks.thin(marks);
    }

    assertThat(marks).hasSizeLessThan(100);
    assertThat(marks.getFirst().getNumber()).isZero();
    for (int i = 1; i < marks.size(); i++) {
      long gap = marks.get(i).getNumber() - marks.get(i - 1).getNumber();
      assertThat(gap).isLessThanOrEqualTo(1 + (week - marks.get(i).getNumber()) / 2);
    }
  }
}
