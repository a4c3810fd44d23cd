package org.lattice.simulation.random;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.lattice.client.OpenConversation;
import org.lattice.document.Controls;
import org.lattice.document.Document;
import org.lattice.document.LevelWish;
import org.lattice.document.Levels;
import org.lattice.document.Op;
import org.lattice.document.Restriction;
import org.lattice.document.Role;
import org.lattice.document.RoleChangeMark;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.setup.Settings;
import org.lattice.simulation.SimulatedDomain;
import org.lattice.simulation.SimulatedNode;

/**
 * In some runs the domains begin with the format of an earlier release, as if their nodes had just
 * been upgraded. Their operators then try to finish that, at any moment and through any node.
 *
 * <p>In some runs, with or without that, users wish for the next rule level. In half of those they
 * also lock messages, make restrictions and add contributors, which imply that wish.
 */
final class Upgrades {
  private static final int RUNS_PER_UPGRADE = 3;
  private static final int STEPS_PER_TRY = 30;
  private static final int STEPS_PER_WISH = 8;
  private static final int STEPS_PER_CONTROL = 4;

  /** Its own, so that it changes no other choice of the run. */
  private final Dice dice;

  private final boolean unfinished;
  private final int firstFormat;
  private final boolean wishes;

  /** Null in a run without controls. */
  private final @Nullable Dice controls;

  Upgrades(long seed) {
    dice = new Dice(new SplittableRandom(Long.reverse(seed)).split());
    unfinished = dice.oneIn(RUNS_PER_UPGRADE);
    firstFormat = dice.between(Stored.EARLIEST_WRITTEN_FORMAT, Stored.FORMAT - 1);
    wishes = dice.oneIn(unfinished ? 2 : 4);
    Dice more = new Dice(new SplittableRandom(~seed).split());
    controls = wishes && more.oneIn(2) ? more : null;
  }

  boolean beginsFinished() {
    return !unfinished;
  }

  Settings begin(Settings settings) {
    return unfinished ? settings.withFirstFormat(firstFormat) : settings;
  }

  void step(World world, List<Device> devices) {
    if (wishes && dice.oneIn(STEPS_PER_WISH)) {
      Device device = dice.pick(devices);
      LevelWish wish = new LevelWish(Levels.SECOND, dice.oneIn(2));
      device.user().process().execute(() -> wish(device, wish));
    }
    if (controls != null && controls.oneIn(STEPS_PER_CONTROL)) {
      Dice own = controls;
      Device device = own.pick(devices);
      String other = own.pick(devices).address();
      device.user().process().execute(() -> control(own, device, other));
    }
    if (!unfinished || !dice.oneIn(wishes ? STEPS_PER_WISH : STEPS_PER_TRY)) {
      return;
    }
    SimulatedNode node = dice.pick(dice.pick(world.domains()).nodes());
    node.process().execute(() -> finish(world, node));
  }

  /** Domains that were left behind catch up, and erase, only once they have finished. */
  void heal(World world, boolean needsLevel) {
    if (unfinished && (wishes || needsLevel)) {
      for (SimulatedDomain domain : world.domains()) {
        SimulatedNode node = dice.pick(domain.nodes());
        node.process().execute(() -> finish(world, node));
      }
      world.after(Duration.ofSeconds(5), () -> heal(world, needsLevel));
    }
  }

  private void wish(Device device, LevelWish wish) {
    if (!device.editable().isEmpty()) {
      device.submit(dice.pick(device.editable()), List.of(wish.op()));
    }
  }

  private static void control(Dice dice, Device device, String other) {
    if (device.editable().isEmpty()) {
      return;
    }
    OpenConversation open = dice.pick(device.editable());
    Document document = open.document();
    boolean on = !dice.oneIn(3);
    if (dice.oneIn(3) && document.role(other) != null) {
      device.submit(
          open, List.of(RoleChangeMark.OP, new Op.SetParticipant(other, Role.CONTRIBUTOR)));
    } else if (dice.oneIn(2) && document.messageCount() > 0) {
      device.submit(open, List.of(Controls.lock(dice.pick(document.messages()).id(), on)));
    } else {
      device.submit(open, List.of(Controls.restrict(dice.pick(List.of(Restriction.values())), on)));
    }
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
