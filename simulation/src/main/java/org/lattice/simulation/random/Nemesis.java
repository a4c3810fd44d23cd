package org.lattice.simulation.random;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.Overrides;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.simulated.SimulatedNetwork;
import org.lattice.platform.simulated.SimulatedProcess;
import org.lattice.platform.simulated.SimulatedStorage;
import org.lattice.relay.fault.Impairment;
import org.lattice.relay.fault.LinkDelays;
import org.lattice.simulation.SimulatedDomain;
import org.lattice.simulation.SimulatedNode;
import org.lattice.simulation.SimulatedRelay;

/**
 * Injects faults, each of which ends by itself some time later. A seed uses only a few kinds, so
 * that those meet each other often.
 */
final class Nemesis {
  private static final int LONGEST_FAULT_MILLIS = 12_000;
  private static final int LONGEST_TASK_MICROS = 30_000;
  private static final int LONGEST_JUMP_MILLIS = 2 * 24 * 3600 * 1000;
  private static final int LOOKS_AT_A_LOST_NODE = 10;
  private static final int LARGE_FRAME_BYTES = 64 << 10;

  private final World world;
  private final Strangers trust;
  private final Dice dice;
  private final SimulatedRelay relay;
  private final List<String> names;
  private final List<Fault> kinds = new ArrayList<>();
  private final Map<String, Disks> disks = new HashMap<>();
  private final Set<Direction> cutLinks = new HashSet<>();
  private final List<String> losingLargeFrames = new ArrayList<>();
  private final List<Runnable> remedies = new ArrayList<>();

  /** Half of all faults strike here, so that they overlap. */
  private final SimulatedDomain victim;

  /**
   * One domain a run goes back: a second could lose the only other copy of the first one's tail.
   */
  private @Nullable SimulatedDomain wentBack;

  private record Direction(String from, String to) {}

  Nemesis(World world, Strangers trust, List<Fault> possible) {
    this.trust = trust;
    this.world = world;
    this.dice = world.dice();
    this.relay = world.federation().relay();
    this.names = world.domains().stream().map(SimulatedDomain::name).toList();
    this.victim = dice.oneIn(2) ? world.domains().getFirst() : dice.pick(world.domains());
    for (int i = dice.between(2, 7); i > 0; i--) {
      kinds.add(dice.pick(possible));
    }
    world.domains().forEach(domain -> disks.put(domain.name(), new Disks(world, domain)));
    relay.intercept(
        parcel ->
            !cutLinks.contains(new Direction(parcel.from(), parcel.to()))
                && (parcel.frame().length < LARGE_FRAME_BYTES
                    || !losingLargeFrames.contains(parcel.from())));
    impair(0.01);
  }

  void strike() {
    SimulatedDomain domain = dice.oneIn(2) ? victim : dice.pick(world.domains());
    SimulatedNode any = dice.pick(domain.nodes());
    SimulatedNode node = dice.oneIn(2) ? any : domain.currentLeader().orElse(any);
    strike(dice.pick(kinds), domain, node);
  }

  void strike(Fault fault, SimulatedDomain domain, SimulatedNode node) {
    if (inject(fault, domain, node)) {
      world.trace().add(() -> "FAULT " + fault + " at " + node);
      world.tally().count("faults", fault);
    }
  }

  /** A backup, a restore or an override. */
  void takeBack(SimulatedDomain domain, SimulatedNode node) {
    Disks ofDomain = requireNonNull(disks.get(domain.name()));
    switch (dice.between(0, 3)) {
      case 0 -> ofDomain.backUp(node);
      case 1 -> {
        if (ofDomain.hasSplitBackup() || dice.oneIn(4)) {
          strike(Fault.RESTORE, domain, node);
        }
      }
      default -> override(domain, node, dice.oneIn(2));
    }
  }

  /** The node is lost until the operator has had the others go on without it. */
  void override(SimulatedDomain domain, SimulatedNode lost, boolean mayGoBack) {
    Disks ofDomain = requireNonNull(disks.get(domain.name()));
    if (!ofDomain.areSound() || !ofDomain.members().contains(lost)) {
      return;
    }
    // What a split root loses, other domains and its own shards have.
    ShardMap map = lost.shards().map();
    boolean oldRoot =
        mayGoBack
            && wentBack == null
            && map.shards().size() > 1
            && map.holding(0).nodes().contains(lost.number());
    wentBack = oldRoot ? domain : wentBack;
    world.trace().add(() -> "OVERRIDE without " + lost + (oldRoot ? ", on an old root" : ""));
    world.tally().add(oldRoot ? "overrides of an old root" : "overrides", 1);
    world.checker().overridden(domain.name());
    ofDomain.lose(lost, oldRoot);
    Runnable remedy =
        () -> {
          revive(lost);
          if (oldRoot) {
            emptyIfAskedTo(lost, LOOKS_AT_A_LOST_NODE);
          }
        };
    remedies.add(remedy);
    proceedWithout(domain, lost, remedy);
  }

  /**
   * If the others have lost their leader meanwhile, only the operator knows which history counts.
   */
  private void emptyIfAskedTo(SimulatedNode lost, int looks) {
    world.after(
        Duration.ofSeconds(10),
        () -> {
          SimulatedDomain domain = world.federation().domain(lost.domain().settings().domain());
          if (lost.replica().status().state().contains("hold different restores")
              && domain.currentLeader().isEmpty()) {
            world.trace().add(() -> "the operator empties " + lost);
            lost.restart(
                lost.storage()
                    .copyWith(ShardMap.ROOT, new SimulatedStorage(world.federation().scheduler())));
          } else if (looks > 1) {
            emptyIfAskedTo(lost, looks - 1);
          }
        });
  }

  private void proceedWithout(SimulatedDomain domain, SimulatedNode lost, Runnable remedy) {
    SimulatedProcess dead = lost.process();
    world.after(
        dice.millis(100, 5000),
        () -> {
          List<SimulatedNode> others =
              requireNonNull(disks.get(domain.name())).members().stream()
                  .filter(node -> !node.equals(lost))
                  .toList();
          if (!lost.process().equals(dead)
              || others.stream().allMatch(SimulatedNode::servesEveryShard)) {
            if (remedies.remove(remedy)) {
              remedy.run();
            }
            return;
          }
          others.forEach(
              node ->
                  node.process()
                      .execute(
                          () -> {
                            var _ = Overrides.proceedWithout(node.shards(), lost.number());
                          }));
          proceedWithout(domain, lost, remedy);
        });
  }

  /** Takes every relay down until {@link #heal}. */
  void takeRelayDown() {
    world.trace().add(() -> "FAULT the relay is down");
    world.federation().changeRelays(faults -> faults.linkDown(names, dice.oneIn(2)));
    remedies.add(() -> world.federation().changeRelays(faults -> faults.heal(names)));
  }

  /** Ends every fault. The relay stays as lossy as it usually is. */
  void heal() {
    world.trace().add(() -> "HEAL everything");
    List.copyOf(remedies).forEach(Runnable::run);
    remedies.clear();
  }

  /** Returns whether the fault was possible just now. */
  private boolean inject(Fault fault, SimulatedDomain domain, SimulatedNode node) {
    SimulatedProcess process = node.process();
    SimulatedStorage storage = node.storage();
    SimulatedNetwork network = domain.network();
    Disks ofDomain = requireNonNull(disks.get(domain.name()));
    switch (fault) {
      case KILL -> until(fault, node::kill, () -> revive(node));
      case POWER_LOSS -> until(fault, node::losePower, () -> revive(node));
      case DOMAIN_POWER_LOSS ->
          domain.nodes().forEach(each -> until(fault, each::losePower, () -> revive(each)));
      case PAUSE -> until(fault, process::pause, process::resume);
      case STEP_DOWN ->
          node.shards().copies().forEach(copy -> process.execute(copy.log()::stepDown));
      case DEPOSED_LEADER -> {
        Optional<SimulatedNode> leader = domain.currentLeader();
        leader.ifPresent(sleeper -> depose(domain, sleeper));
        return leader.isPresent();
      }
      case OVERLOAD -> overload(domain, dice.oneIn(2) ? List.of(node) : domain.nodes());
      case CHANGING_INTEREST -> {
        Visitor visitor = new Visitor(world, domain);
        until(fault, visitor::browse, visitor::leave);
      }
      case CLOCK_JUMP ->
          process.jumpWallClock((dice.oneIn(2) ? 1L : -1L) * dice.scaled(1, LONGEST_JUMP_MILLIS));
      case ONE_WAY_CUT -> {
        int other =
            (node.number() + dice.between(1, domain.nodes().size() - 1)) % domain.nodes().size();
        boolean out = dice.oneIn(2);
        until(
            fault,
            () -> network.cut(out ? node.number() : other, out ? other : node.number()),
            network::heal);
      }
      case ISOLATION -> until(fault, () -> network.isolate(node.number()), network::heal);
      case BAD_NETWORK -> until(fault, () -> degrade(network), () -> mend(network));
      case FULL_DISK -> until(fault, () -> storage.setFull(true), () -> storage.setFull(false));
      case SLOW_DISK ->
          until(
              fault,
              () -> storage.setLatency(dice.millis(5, 400)),
              () -> storage.setLatency(Duration.ofMillis(1)));
      case EMPTY_DISK, OLD_DISK, DAMAGED_LOG, DAMAGED_STORE, UNREADABLE_LOG, UNREADABLE_STORE -> {
        if (fault == Fault.OLD_DISK && dice.oneIn(3)) {
          domain.nodes().forEach(ofDomain::copy);
          return false;
        }
        return ofDomain.spoil(node, fault);
      }
      case RESTORE -> {
        if (dice.oneIn(4)) {
          ofDomain.backUp(node);
          return false;
        }
        if ((wentBack != null && !(wentBack.equals(domain) && dice.oneIn(3)))
            || !ofDomain.restore()) {
          return false;
        }
        wentBack = domain;
      }
      case KEY_ROTATION -> world.federation().trust().rotate(domain.name());
      case LINK_DOWN -> linkDown(fault, List.of(domain.name()));
      case RELAY_DOWN -> linkDown(fault, names);
      case ONE_WAY_LINK -> {
        Direction direction = new Direction(domain.name(), dice.pick(names));
        until(fault, () -> cutLinks.add(direction), () -> cutLinks.remove(direction));
        return !direction.from().equals(direction.to());
      }
      case BAD_RELAY -> until(fault, () -> impair(0.5), () -> impair(0.01));
      case DELAYED_PASTE -> delayPaste(domain, dice.millis(2000, LONGEST_FAULT_MILLIS));
    }
    return true;
  }

  private void until(Fault fault, Runnable harm, Runnable remedy) {
    until(fault, dice.millis(5, LONGEST_FAULT_MILLIS), harm, remedy);
  }

  private void until(Fault fault, Duration length, Runnable harm, Runnable remedy) {
    harm.run();
    remedies.add(remedy);
    world.after(
        length,
        () -> {
          if (remedies.remove(remedy)) {
            world.trace().add(() -> "END of a " + fault);
            remedy.run();
          }
        });
  }

  /**
   * The leader sleeps through the whole term of its successor. With that one dead, the relay
   * delivers to the sleeper again, which wakes with no sibling to tell it that it was replaced.
   */
  private void depose(SimulatedDomain domain, SimulatedNode leader) {
    Duration term = dice.millis(700, 5000);
    Duration sleep = term.plus(dice.millis(10, 3000));
    Duration isolation = sleep.plus(dice.millis(300, 3000));
    SimulatedProcess process = leader.process();
    SimulatedNetwork network = domain.network();
    Runnable rejoin = network::heal;
    until(Fault.DEPOSED_LEADER, sleep, process::pause, process::resume);
    until(Fault.DEPOSED_LEADER, isolation, () -> network.isolate(leader.number()), rejoin);
    if (dice.oneIn(2)) {
      delayPaste(domain, sleep);
    }
    world.after(
        term,
        () -> {
          for (SimulatedNode node : domain.nodes()) {
            if (remedies.contains(rejoin) && !node.equals(leader) && node.isLeading()) {
              until(Fault.DEPOSED_LEADER, isolation.minus(term), node::kill, () -> revive(node));
            }
          }
        });
  }

  /**
   * Followers hear of a large paste, but the frames that hold it are lost. Meanwhile one domain's
   * leaders may come and go, each starting from what the last has stored.
   */
  private void delayPaste(SimulatedDomain domain, Duration length) {
    SimulatedDomain restless = dice.pick(world.domains());
    for (int i = dice.between(0, 3); i > 0; i--) {
      world.after(
          Duration.ofMillis(dice.between(0, (int) length.toMillis())),
          () -> {
            if (losingLargeFrames.contains(domain.name())) {
              restless.currentLeader().ifPresent(node -> inject(Fault.STEP_DOWN, restless, node));
            }
          });
    }
    Visitor visitor = new Visitor(world, domain);
    until(
        Fault.DELAYED_PASTE,
        length,
        () -> {
          losingLargeFrames.add(domain.name());
          visitor.paste(trust);
        },
        () -> {
          losingLargeFrames.remove(domain.name());
          visitor.leave();
        });
  }

  /** Work takes time on these nodes, while someone here or elsewhere types without a pause. */
  private void overload(SimulatedDomain domain, List<SimulatedNode> nodes) {
    List<SimulatedProcess> processes = nodes.stream().map(SimulatedNode::process).toList();
    Duration cost = Duration.ofNanos(1000L * dice.scaled(100, LONGEST_TASK_MICROS));
    Visitor visitor = new Visitor(world, dice.oneIn(2) ? domain : dice.pick(world.domains()));
    until(
        Fault.OVERLOAD,
        () -> {
          processes.forEach(process -> process.setTaskCost(cost));
          visitor.flood();
        },
        () -> {
          processes.forEach(process -> process.setTaskCost(Duration.ZERO));
          visitor.leave();
        });
  }

  private static void revive(SimulatedNode node) {
    if (!node.process().isAlive()) {
      node.restart();
    }
  }

  private void linkDown(Fault fault, List<String> domains) {
    boolean noticed = dice.oneIn(2);
    until(
        fault,
        () -> relay.change(faults -> faults.linkDown(domains, dice.oneIn(3))),
        () -> {
          relay.change(faults -> faults.heal(domains));
          if (noticed) {
            domains.forEach(relay::reconnect);
          }
        });
  }

  private void degrade(SimulatedNetwork network) {
    network.setLoss(dice.random().nextDouble(0.3));
    network.setStrays(dice.random().nextDouble(0.3), dice.millis(1, 4000));
    network.setDelay(Duration.ZERO, dice.millis(1, 50));
  }

  private static void mend(SimulatedNetwork network) {
    network.setLoss(0);
    network.setStrays(0, Duration.ZERO);
    network.setDelay(Duration.ZERO, Duration.ofMillis(1));
  }

  /** Loses, repeats and reorders up to this share of the frames. */
  private void impair(double share) {
    boolean bad = share > 0.1;
    int delayMillis = dice.scaled(1, bad ? 1500 : 100);
    Impairment impairment =
        new Impairment(
            LinkDelays.of(names, (_, _) -> delayMillis),
            dice.scaled(1, bad ? 500 : 20),
            new Impairment.Loss(
                dice.random().nextDouble(share), dice.oneIn(3) ? dice.scaled(5, 500) : 0),
            dice.random().nextDouble(share),
            new Impairment.Reorder(
                dice.random().nextDouble(share), dice.scaled(1, bad ? 20_000 : 100)),
            bad ? dice.scaled(1, 100) : 1000);
    relay.change(faults -> faults.impair(impairment));
  }
}
