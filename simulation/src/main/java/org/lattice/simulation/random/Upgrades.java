package org.lattice.simulation.random;

import java.util.SplittableRandom;
import org.lattice.domain.setup.Settings;
import org.lattice.replication.log.StoreFormat;
import org.lattice.simulation.SimulatedNode;

/**
 * In some runs the domains begin with the format of an earlier release, as if their nodes had just
 * been upgraded. Their operators then try to finish that, at any moment and through any node.
 */
final class Upgrades {
  private static final int RUNS_PER_UPGRADE = 3;
  private static final int STEPS_PER_TRY = 30;

  /** Its own, so that it changes no other choice of the run. */
  private final Dice dice;

  private final boolean unfinished;
  private final int firstFormat;

  Upgrades(long seed) {
    dice = new Dice(new SplittableRandom(Long.reverse(seed)).split());
    unfinished = dice.oneIn(RUNS_PER_UPGRADE);
    firstFormat = dice.between(StoreFormat.UNRAISED, StoreFormat.NEWEST - 1);
  }

  Settings begin(Settings settings) {
    return unfinished ? settings.withFirstFormat(firstFormat) : settings;
  }

  void step(World world) {
    if (!unfinished || !dice.oneIn(STEPS_PER_TRY)) {
      return;
    }
    SimulatedNode node = dice.pick(dice.pick(world.domains()).nodes());
    node.process().execute(() -> finish(world, node));
  }

  private static void finish(World world, SimulatedNode node) {
    if (node.isServing() && node.domain().inspector().status().upgrading()) {
      world.trace().add(() -> "the operator tries to finish the upgrade at " + node);
      var _ =
          node.domain()
              .operator()
              .finishUpgrade()
              .thenAccept(
                  unready ->
                      world.tally().add(unready.isEmpty() ? "upgrades" : "upgrades refused", 1));
    }
  }
}
