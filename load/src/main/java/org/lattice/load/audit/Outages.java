package org.lattice.load.audit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.function.Predicate;
import org.lattice.load.plan.ConversationPlan;
import org.lattice.load.progress.Timeline;
import org.lattice.load.scenario.Fault;
import org.lattice.load.scenario.Fault.Blow;
import org.lattice.load.scenario.Fault.Victim;
import org.lattice.load.scenario.Scenario;

/** The times when the scenario's faults made it impossible to get an answer from a host. */
final class Outages {
  /** Covers the error between machines' clocks. */
  private static final long MARGIN_MICROS = 50_000;

  /** {@code linkOnly} means that the domain still served its own clients. */
  private record Outage(int domain, boolean linkOnly, long fromMicros, long toMicros) {}

  private final Scenario scenario;
  private final Timeline timeline;
  private final List<Outage> outages = new ArrayList<>();

  /** By domain: when the first phase began that cut it off. */
  private final long[] leftMicros;

  private long firstLeftMicros = Timeline.UNKNOWN;

  Outages(Scenario scenario, Timeline timeline) {
    this.scenario = scenario;
    this.timeline = timeline;
    leftMicros = new long[scenario.domains().count()];
    Arrays.fill(leftMicros, Timeline.UNKNOWN);
    for (int phase = 0; phase < timeline.phases(); phase++) {
      for (Fault fault : scenario.phases().get(phase).faults()) {
        if (fault instanceof Fault.LinkDown down) {
          add(phase, down, Fault.Heal.class);
        } else if (fault instanceof Fault.Hit hit && hit.victim() == Victim.ALL) {
          add(phase, hit, hit.blow() == Blow.KILL ? Fault.Restart.class : Fault.Heal.class);
        }
      }
    }
  }

  private void add(int phase, Fault.OfDomains fault, Class<? extends Fault.OfDomains> cure) {
    boolean linkOnly = fault instanceof Fault.LinkDown;
    if (fault instanceof Fault.Hit hit
        && EnumSet.of(Blow.CUT, Blow.HALF_SPEED, Blow.STEP_DOWN).contains(hit.blow())) {
      return; // A slow domain still answers, as does a domain of one node that is cut.
    }
    for (int domain : ConversationPlan.domainsOf(scenario, fault.target()).stream().toArray()) {
      if (!linkOnly && !scenario.domains().focus().isReal(domain)) {
        continue; // Faults of nodes pass stand-ins by.
      }
      leftMicros[domain] = Math.min(leftMicros[domain], timeline.beginMicros(phase));
      firstLeftMicros = Math.min(firstLeftMicros, leftMicros[domain]);
      Predicate<Fault> ends =
          other ->
              cure.isInstance(other)
                  && ConversationPlan.domainsOf(scenario, cure.cast(other).target())
                      .contains(domain);
      int until = phase;
      while (until < timeline.phases()
          && scenario.phases().get(until).faults().stream().noneMatch(ends)) {
        until++;
      }
      outages.add(
          new Outage(
              domain,
              linkOnly,
              timeline.faultedMicros(phase) + MARGIN_MICROS,
              timeline.beginMicros(until) - MARGIN_MICROS));
    }
  }

  /** Whether some domain had been cut off by this time, but never this one. */
  boolean spared(int domain, long micros) {
    return firstLeftMicros <= micros && micros < leftMicros[domain];
  }

  /** Whether the host was out of the author's reach for the whole time. */
  boolean separated(int authorDomain, int host, long fromMicros, long toMicros) {
    for (Outage outage : outages) {
      if (outage.fromMicros() <= fromMicros
          && toMicros <= outage.toMicros()
          && (outage.domain() == host || outage.domain() == authorDomain)
          && !(outage.linkOnly() && authorDomain == host)) {
        return true;
      }
    }
    return false;
  }
}
