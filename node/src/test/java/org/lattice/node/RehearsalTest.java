package org.lattice.node;

import static org.assertj.core.api.Assertions.assertThatNoException;

import org.junit.jupiter.api.Test;

final class RehearsalTest {
  /** An exception there would end every node as it starts. */
  @Test
  void itsHistoryPassesAFollowersChecks() {
    assertThatNoException().isThrownBy(new Rehearsal()::run);
  }
}
