package org.lattice.load.machine;

import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.lattice.load.measure.RelayUse;
import org.lattice.load.plan.Naming;
import org.lattice.load.plan.Plan;
import org.lattice.load.scenario.Scenario;
import org.lattice.relay.RelayControl;
import org.lattice.relay.fault.Impairment;
import org.lattice.relay.fault.LinkDelays;

/** A relay shard on this machine. It remembers its impairment and downed links across a restart. */
final class Shard {
  private final int relay;
  private final Child child;
  private final Supplier<RelayControl> dial;
  private @Nullable RelayControl control;
  private RelayUse earlierLives = RelayUse.NONE;
  private volatile boolean gone;

  Shard(int relay, Child child, Supplier<RelayControl> dial) {
    this.relay = relay;
    this.child = child;
    this.dial = dial;
  }

  /** The number of the relay that it is part of. */
  int relay() {
    return relay;
  }

  Child child() {
    return child;
  }

  /** Dials on first use, by when the shard is listening. */
  synchronized RelayControl control() {
    if (control == null) {
      control = dial.get();
    }
    return control;
  }

  synchronized void hangUp() {
    if (control != null) {
      control.close();
    }
  }

  void impair(Scenario scenario) throws IOException {
    Scenario.Relay relay = scenario.relay();
    List<String> names =
        IntStream.range(0, scenario.domains().count()).mapToObj(Naming::domain).toList();
    control()
        .impair(
            new Impairment(
                LinkDelays.of(names, (a, b) -> Plan.linkDelayMs(scenario, a, b)),
                relay.jitterMs(),
                new Impairment.Loss(relay.loss(), relay.lossBurstMs()),
                relay.duplicate(),
                new Impairment.Reorder(relay.reorder(), relay.reorderMs()),
                relay.mbitPerSecond()));
  }

  RelayUse use() throws IOException {
    if (gone) {
      return earlierLives;
    }
    var stats = control().stats();
    return earlierLives.plus(
        new RelayUse(stats.getAcceptedBytes(), stats.getAcceptedFrames(), stats.getDroppedMap()));
  }

  void kill() throws IOException {
    earlierLives = use();
    child.kill();
  }

  void killForGood() throws IOException {
    kill();
    gone = true;
    hangUp();
  }
}
