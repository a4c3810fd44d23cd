package org.lattice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.simulation.IdentityModel.Step;

/** Plays every life of two steps, or of as many as {@code -Dlattice.steps} says. */
class IdentityModelTest {
  @Test
  void everyLifeKeepsWhatWasSavedAndGoesOn() {
    int steps = Integer.getInteger("lattice.steps", 2);

    List<String> failures =
        Lists.cartesianProduct(Collections.nCopies(steps, List.of(Step.values()))).stream()
            .filter(IdentityModel::isPossible)
            .flatMap(IdentityModelTest::failureOf)
            .toList();

    assertThat(failures).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "RESTORE_A_NEW_BACKUP RESTORE_THE_FIRST_BACKUP DISKS_FROM_BEFORE_THE_LAST_STEP",
        "RESTORE_A_NEW_BACKUP GO_BACK_A_RELEASE DISKS_FROM_BEFORE_THE_LAST_STEP",
        "ADD_TWO_NODES RESTORE_A_NEW_BACKUP ADD_TWO_NODES DISKS_FROM_BEFORE_THE_LAST_TWO_STEPS",
        "SPLIT ADD_TWO_NODES RESTORE_A_NEW_BACKUP ADD_TWO_NODES DISKS_FROM_BEFORE_THE_LAST_TWO_STEPS"
      })
  void soDoLongerOnes(String life) {
    assertThat(failureOf(Splitter.on(' ').splitToStream(life).map(Step::valueOf).toList()))
        .isEmpty();
  }

  private static Stream<String> failureOf(List<Step> life) {
    try {
      life.forEach(new IdentityModel(life.toString().hashCode())::take);
      return Stream.of();
    } catch (AssertionError | RuntimeException e) {
      return Stream.of(life + ": " + e);
    }
  }
}
