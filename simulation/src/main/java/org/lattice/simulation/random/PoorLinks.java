package org.lattice.simulation.random;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.lattice.relay.fault.Impairment;
import org.lattice.relay.fault.LinkDelays;
import org.lattice.simulation.SimulatedDomain;
import org.lattice.simulation.SimulatedNode;
import org.lattice.simulation.SimulatedRelay;

/** For up to minutes, makes the relay very slow or very thin, or takes it away from one node. */
final class PoorLinks {
  private static final int STEPS_PER_FAULT = 25;
  private static final int LONGEST_DELAY_MILLIS = 30_000;
  private static final int LONGEST_FAULT_MILLIS = 200_000;

  private final World world;
  private final Dice dice;
  private final SimulatedRelay relay;
  private final boolean active;
  private final List<Runnable> remedies = new ArrayList<>();

  PoorLinks(World world, Dice dice) {
    this.world = world;
    this.dice = dice;
    this.relay = world.federation().relay();
    this.active = dice.oneIn(4);
  }

  void step() {
    if (!active || !remedies.isEmpty() || !dice.oneIn(STEPS_PER_FAULT)) {
      return;
    }
    Runnable remedy =
        switch (dice.between(0, 2)) {
          case 0 -> impair("slow", dice.scaled(1500, LONGEST_DELAY_MILLIS), 1000);
          case 1 -> impair("thin", dice.scaled(1, 100), dice.scaled(64, 1000) / 1000.0);
          default -> disconnect(dice.pick(world.domains()));
        };
    remedies.add(remedy);
    world.after(
        dice.millis(2000, LONGEST_FAULT_MILLIS),
        () -> {
          if (remedies.remove(remedy)) {
            world.trace().add(() -> "END of a poor link");
            remedy.run();
          }
        });
  }

  void heal() {
    remedies.forEach(Runnable::run);
    remedies.clear();
  }

  private Runnable impair(String kind, int delayMillis, double mbitS) {
    world.trace().add(() -> "FAULT the relay takes " + delayMillis + " ms at " + mbitS + " Mbit/s");
    world.tally().add(kind + " links", 1);
    List<String> names = world.domains().stream().map(SimulatedDomain::name).toList();
    Impairment poor =
        new Impairment(
            LinkDelays.of(names, (_, _) -> delayMillis),
            dice.scaled(1, 500),
            new Impairment.Loss(0.01, 0),
            0.01,
            new Impairment.Reorder(0, 0),
            mbitS);
    AtomicReference<Impairment> before = new AtomicReference<>(poor);
    relay.change(
        faults -> {
          before.set(faults.impairment());
          return faults.impair(poor);
        });
    // Another fault may have replaced it meanwhile, and ends by itself.
    return () ->
        relay.change(
            faults -> faults.impairment().equals(poor) ? faults.impair(before.get()) : faults);
  }

  private Runnable disconnect(SimulatedDomain domain) {
    SimulatedNode node = domain.currentLeader().orElse(dice.pick(domain.nodes()));
    world.trace().add(() -> "FAULT " + node + " loses the relay");
    world.tally().add("nodes without the relay", 1);
    var process = node.process();
    relay.disconnect(process);
    return () -> relay.connect(process);
  }
}
