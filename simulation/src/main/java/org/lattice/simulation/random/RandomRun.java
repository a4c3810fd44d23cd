package org.lattice.simulation.random;

import static org.lattice.domain.schedule.Nanos.MICRO;
import static org.lattice.domain.schedule.Nanos.MILLI;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Levels;
import org.lattice.domain.setup.Settings;
import org.lattice.replication.ReplicaSettings;
import org.lattice.simulation.Federation;
import org.lattice.simulation.SimulatedDomain;
import org.lattice.simulation.check.Checker;
import org.lattice.simulation.check.Convergence;
import org.lattice.simulation.check.History;
import org.lattice.simulation.check.InboxCheck;
import org.lattice.simulation.check.StoredHistories;
import org.lattice.simulation.check.Trace;

/** One seed: users work while faults strike; then the faults end, and everything must converge. */
public final class RandomRun {
  private static final List<String> NAMES = List.of("a.test", "b.test", "c.test", "d.test");
  private static final int STEPS = 200;

  /** Idle hours cost as much as several whole runs, so few seeds have them. */
  private static final int SEEDS_PER_LONG_OUTAGE = 100;

  /** Searching every conversation adds a third to a run. */
  private static final int SEEDS_PER_INBOX_CHECK = 7;

  private static final int SEEDS_PER_LARGE_STORE = 3;
  private static final int SEEDS_PER_LATE_DIRECTORY = 4;

  /** Their stores are flushed as seldom as real ones, so a restart replays nearly the whole log. */
  private static final int SEEDS_PER_RARE_FLUSHES = 5;

  private final World world;

  /** For trust and clocks, so that they change no other choice of the run. */
  private final Dice setting;

  private final PoorLinks links;
  private final SecondRelay secondRelay;
  private final Upgrades upgrades;
  private final Splits splits;
  private final Uploads uploads;
  private final Starvation starvation;
  private final Erasures erasures;
  private final Groupings groupings;
  private final boolean checksInboxes;
  private final boolean readsAhead;

  /**
   * How a run ended.
   *
   * @param fingerprint equal for two runs only if every client saw the same at the same moments
   * @param failure a broken promise, or an exception that would have stopped a server
   */
  public record Outcome(long seed, Tally tally, long fingerprint, @Nullable Throwable failure) {}

  private RandomRun(long seed, @Nullable Consumer<String> lines) {
    Dice dice = new Dice(new SplittableRandom(seed).split());
    List<String> names = NAMES.subList(0, dice.pick(List.of(2, 2, 3, 3, 3, 4)));
    upgrades = new Upgrades(seed);
    splits = new Splits(seed);
    readsAhead = seed % SEEDS_PER_LARGE_STORE == 0;
    checksInboxes = seed % SEEDS_PER_INBOX_CHECK == 0;
    secondRelay = new SecondRelay(seed, names);
    Federation.Options options = options(dice, upgrades::begin);
    if (seed % SEEDS_PER_RARE_FLUSHES == 1) {
      options = new Federation.Options(options.settings(), Federation.Options.PRODUCTION.replica());
    }
    Federation federation = new Federation(seed, options.withRelays(secondRelay::listedBy), names);
    Trace trace =
        lines == null
            ? Trace.NONE
            : line ->
                lines.accept(
                    "%11.6f %s".formatted(federation.scheduler().nanos() / 1e9, line.get()));
    world = new World(federation, new Checker(federation, trace), dice, new Tally(), trace);
    setting = new Dice(new SplittableRandom(~seed).split());
    links = new PoorLinks(world, new Dice(new SplittableRandom(~seed).split().split()));
    SplittableRandom others = new SplittableRandom(Long.reverseBytes(seed));
    uploads = new Uploads(world, new Dice(others.split()));
    starvation = new Starvation(world, new Dice(others.split()));
    erasures =
        new Erasures(world, new Dice(new SplittableRandom(Long.rotateLeft(seed, 17)).split()));
    groupings =
        new Groupings(world, new Dice(new SplittableRandom(Long.rotateLeft(seed, 41)).split()));
    if (seed % SEEDS_PER_LATE_DIRECTORY == 0) {
      new LateDirectory(world, new Dice(others.split())).begin();
    }
  }

  public static Outcome of(long seed) {
    return of(seed, null);
  }

  /** {@code lines} hears the story of the run. */
  public static Outcome of(long seed, @Nullable Consumer<String> lines) {
    RandomRun run = new RandomRun(seed, lines);
    Throwable failure = null;
    try {
      run.play();
    } catch (AssertionError | RuntimeException e) {
      failure = e;
    }
    return new Outcome(seed, run.count(), run.world.checker().fingerprint(), failure);
  }

  /** Sizes at which a short run evicts, replays over a half-written store, and rebuilds. */
  static Federation.Options options(Dice dice, UnaryOperator<Settings> first) {
    long cacheBytes = dice.oneIn(3) ? 256 << 20 : dice.scaled(1, 100_000);
    long flushNanos = MILLI * dice.scaled(1, 20_000);
    long roundNanos = MICRO * dice.scaled(100, 30_000);
    ReplicaSettings usual = ReplicaSettings.small(0, SimulatedDomain.NODES);
    int shrink = dice.scaled(1, 8);
    // Where clients are spread, few stay on the leader.
    int crowd = dice.oneIn(4) ? 0 : Integer.MAX_VALUE;
    return new Federation.Options(
        settings ->
            first
                .apply(settings)
                .withCache(cacheBytes, flushNanos)
                .withRoundNanos(roundNanos)
                .withCrowd(crowd),
        node ->
            new ReplicaSettings(
                node,
                usual.nodeCount(),
                usual.segmentBytes(),
                usual.flushBytes() / shrink,
                usual.absenceBytes() / shrink,
                usual.sliceBytes(),
                usual.quiet()));
  }

  private void play() {
    Dice dice = world.dice();
    Federation federation = world.federation();
    Strangers strangers = new Strangers(federation);
    strangers.choose(setting, world.tally());
    secondRelay.begin(world);
    splits.begin(world);
    if (readsAhead) {
      world.tally().add("seeds with stores larger than memory", 1);
      federation
          .domains()
          .forEach(domain -> domain.nodes().forEach(node -> node.storage().outgrowMemory()));
    }
    WrongClocks clocks = new WrongClocks(world, setting);
    Crowd crowd = new Crowd(world, strangers);
    crowd.gather();
    groupings.begin(crowd, upgrades.beginsFinished());
    Nemesis nemesis = new Nemesis(world, strangers, List.of(Fault.values()));
    int stepsPerFault = dice.scaled(3, 15);
    int longestGapMillis = dice.scaled(500, 10_000);
    int outageStep = dice.oneIn(SEEDS_PER_LONG_OUTAGE) ? dice.between(0, STEPS - 1) : -1;
    for (int step = 0; step < STEPS; step++) {
      crowd.act();
      clocks.step();
      links.step();
      starvation.step();
      uploads.step(crowd.devices());
      erasures.step(crowd.devices());
      groupings.step(crowd.devices(), strangers);
      secondRelay.step(world);
      upgrades.step(world, crowd.devices());
      splits.step(world, nemesis);
      federation.runFor(dice.millis(1, longestGapMillis).dividedBy(dice.oneIn(4) ? 20 : 1));
      if (step == outageStep) {
        outage(crowd, nemesis);
      } else if (dice.oneIn(stepsPerFault)) {
        nemesis.strike();
      }
    }
    crowd.rest();
    uploads.rest();
    starvation.heal();
    clocks.heal();
    links.heal();
    secondRelay.heal();
    splits.heal();
    upgrades.heal(world, erasures.erases() || groupings.groups());
    nemesis.heal();

    Convergence convergence = new Convergence(federation, world.checker());
    convergence.await(() -> groupings.lag().or(crowd::lag));
    erasures.check();
    crowd.openAll();
    convergence.await(crowd::lag);
    if (checksInboxes) {
      new InboxCheck(federation, world.checker()).run();
    }
    groupings.check();
    uploads.check();
    crowd.typeOnce();
    convergence.await(crowd::lag);
    crowd.compareDocuments();
    convergence.compareDocuments();
    clocks.audit();
    world
        .tally()
        .add(
            "shards split off",
            world.domains().getFirst().leader().shards().map().shards().size() - 1);
    world.tally().add("versions packed", StoredHistories.check(federation, world.checker()));
    world.tally().add("versions bundled by nodes that still run", bundled());
  }

  private long bundled() {
    return world.domains().stream()
        .flatMap(domain -> domain.nodes().stream())
        .mapToLong(node -> node.process().meters().counter("bundled_entries_sent", "").value())
        .sum();
  }

  private void outage(Crowd crowd, Nemesis nemesis) {
    int minutes = world.dice().between(60, 180);
    world.tally().add("long outages", 1);
    nemesis.heal();
    nemesis.takeRelayDown();
    for (int passed = 0; passed < minutes; passed += 5) {
      crowd.act();
      world.federation().runFor(Duration.ofMinutes(5));
    }
    nemesis.heal();
  }

  private Tally count() {
    Tally tally = world.tally();
    tally.add("seeds", 1);
    tally.add("events", world.federation().scheduler().eventsRun());
    tally.add(
        "simulated seconds", Duration.ofNanos(world.federation().scheduler().nanos()).toSeconds());
    for (History history : world.checker().histories()) {
      tally.add("deltas saved", history.head());
      tally.add("deltas saved of groups' members", history.savedOfMembers());
      tally.add("writers refused", history.refusals());
      tally.add("conversations raised", history.level() - Levels.FIRST);
    }
    return tally;
  }
}
