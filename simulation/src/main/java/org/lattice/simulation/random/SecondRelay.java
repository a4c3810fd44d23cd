package org.lattice.simulation.random;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.lattice.relay.fault.Impairment;
import org.lattice.relay.fault.LinkDelays;
import org.lattice.simulation.SimulatedDomain;
import org.lattice.simulation.SimulatedNode;
import org.lattice.simulation.SimulatedRelay;

/**
 * Gives a third of the runs two relays. Every domain lists one of them, the <i>common</i> one, and
 * most list both. The other, the <i>spare</i>, may die for good, with or without a word. The usual
 * faults strike the first relay, so this class has some for the second.
 */
final class SecondRelay {
  private static final int STEPS_PER_FAULT = 15;
  private static final int STEPS_PER_DEATH = 200;
  private static final int LONGEST_FAULT_MILLIS = 30_000;

  private final Dice dice;
  private final List<String> names;
  private final boolean active;
  private final int spare;
  private final Map<String, List<Integer>> listed = new HashMap<>();
  private boolean died;
  private @Nullable Runnable remedy;

  SecondRelay(long seed, List<String> names) {
    this.dice = new Dice(new SplittableRandom(31 * seed + 2).split());
    this.names = names;
    this.active = dice.oneIn(3);
    this.spare = dice.between(0, 1);
    List<List<Integer>> choices = List.of(List.of(0, 1), List.of(1, 0), List.of(1 - spare));
    names.forEach(name -> listed.put(name, dice.pick(choices)));
    listed.put(dice.pick(names), List.of(0, 1));
  }

  List<Integer> listedBy(String domain) {
    return active ? listed.getOrDefault(domain, List.of()) : List.of(0);
  }

  void begin(World world) {
    if (active) {
      world.tally().add("runs with two relays", 1);
      if (listed.containsValue(List.of(1 - spare))) {
        world.tally().add("runs with peers that share one relay of two", 1);
      }
      impair(relay(world, 1), 100, 0.01);
    }
  }

  void step(World world) {
    if (!active || remedy != null) {
      return;
    }
    if (!died && dice.oneIn(STEPS_PER_DEATH)) {
      die(world);
    } else if (!(died && spare == 1) && dice.oneIn(STEPS_PER_FAULT)) {
      Runnable end = strike(world, relay(world, 1));
      remedy = end;
      world.after(
          dice.millis(50, LONGEST_FAULT_MILLIS),
          () -> {
            if (end.equals(remedy)) {
              world.trace().add(() -> "END of the second relay's fault");
              heal();
            }
          });
    }
  }

  /** A relay that died for good stays dead. */
  void heal() {
    if (remedy != null) {
      remedy.run();
      remedy = null;
    }
  }

  private void die(World world) {
    died = true;
    boolean noticed = dice.oneIn(2);
    world
        .trace()
        .add(() -> "FAULT relay " + spare + (noticed ? " dies" : " is mute") + " for good");
    world.tally().add("relays lost for good", 1);
    if (noticed) {
      relay(world, spare).kill();
    } else {
      relay(world, spare).intercept(_ -> false);
    }
  }

  /** Returns the remedy. */
  private Runnable strike(World world, SimulatedRelay relay) {
    SimulatedDomain domain = dice.pick(world.domains());
    return switch (dice.between(0, 3)) {
      case 0 -> {
        world.trace().add(() -> "FAULT the second relay restarts");
        relay.kill();
        yield relay::restart;
      }
      case 1 -> {
        world.trace().add(() -> "FAULT the second relay loses all from " + domain.name());
        relay.intercept(parcel -> !parcel.from().equals(domain.name()));
        yield () -> relay.intercept(_ -> true);
      }
      case 2 -> {
        SimulatedNode node = domain.currentLeader().orElse(dice.pick(domain.nodes()));
        world.trace().add(() -> "FAULT " + node + " loses the second relay");
        var process = node.process();
        relay.disconnect(process);
        yield () -> relay.connect(process);
      }
      default -> {
        world.trace().add(() -> "FAULT the second relay is slow and lossy");
        impair(relay, 5000, 0.5);
        yield () -> impair(relay, 100, 0.01);
      }
    };
  }

  private void impair(SimulatedRelay relay, int longestDelayMillis, double mostLoss) {
    int delayMillis = dice.scaled(1, longestDelayMillis);
    Impairment impairment =
        new Impairment(
            LinkDelays.of(names, (_, _) -> delayMillis),
            dice.scaled(1, 20),
            new Impairment.Loss(dice.random().nextDouble(mostLoss), 0),
            0.01,
            new Impairment.Reorder(0, 0),
            1000);
    relay.change(faults -> faults.impair(impairment));
  }

  private static SimulatedRelay relay(World world, int number) {
    return world.federation().relays().get(number);
  }
}
