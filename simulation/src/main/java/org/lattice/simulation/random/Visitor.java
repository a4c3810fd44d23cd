package org.lattice.simulation.random;

import java.util.List;
import org.lattice.client.OpenConversation;
import org.lattice.simulation.SimulatedDomain;
import org.lattice.simulation.check.History;

/**
 * A device that comes for the length of one fault, and is then lost with whatever it had not sent.
 */
final class Visitor {
  private final World world;
  private final Dice dice;
  private final Device device;

  Visitor(World world, SimulatedDomain domain) {
    this.world = world;
    this.dice = world.dice();
    this.device = new Device(world, "ann@" + domain.name());
  }

  /** Opens and closes conversations, so that what its domain watches keeps changing. */
  void browse() {
    repeat(
        dice.scaled(20, 4000),
        () -> {
          List<OpenConversation> open = device.editable();
          if (!open.isEmpty() && dice.oneIn(2)) {
            dice.pick(open).close();
          } else {
            device.open(dice.pick(conversations()));
          }
        });
  }

  /** Types in all the conversations that it may, a delta to each key. */
  void flood() {
    conversations().forEach(device::open);
    repeat(
        dice.scaled(10, 200),
        () -> {
          if (!device.editable().isEmpty()) {
            OpenConversation open = dice.pick(device.editable());
            new Edits(dice, device.user().client(), open).type();
            open.endDelta();
          }
        });
  }

  /** Pastes more than a host sends unannounced, into a conversation that then stays quiet. */
  void paste(Strangers trust) {
    device.announce(trust, edits -> edits.paste(dice.between(140_000, 250_000)));
  }

  void leave() {
    device.user().client().disconnect();
    device.user().process().kill();
  }

  private List<String> conversations() {
    return world.checker().histories().stream().map(History::id).toList();
  }

  private void repeat(int longestGapMillis, Runnable step) {
    long gapNanos = dice.millis(longestGapMillis / 4, longestGapMillis).toNanos();
    device
        .user()
        .process()
        .schedule(
            gapNanos,
            () -> {
              step.run();
              repeat(longestGapMillis, step);
            });
  }
}
