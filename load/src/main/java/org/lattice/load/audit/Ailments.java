package org.lattice.load.audit;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.List;
import java.util.stream.IntStream;
import org.lattice.load.plan.ConversationPlan;
import org.lattice.load.progress.Timeline;
import org.lattice.load.scenario.Fault;
import org.lattice.load.scenario.Scenario;
import org.lattice.load.scenario.Scenario.Phase;

/** The times when the scenario gives a viewer a reason to be behind. */
final class Ailments {
  private final Scenario scenario;
  private final Timeline timeline;
  private final List<RangeSet<Long>> byDomain;
  private final List<RangeSet<Long>> bySet;

  Ailments(Scenario scenario, Timeline timeline) {
    this.scenario = scenario;
    this.timeline = timeline;
    byDomain = none(scenario.domains().count());
    bySet = none(scenario.sets().size());
    for (int phase = 0; phase < timeline.phases(); phase++) {
      Phase planned = scenario.phases().get(phase);
      for (Fault fault : planned.faults()) {
        add(phase, fault);
      }
      if (planned.fill() != null) {
        int last = isOnlyForCatchingUp(phase + 1) ? phase + 1 : phase;
        bySet.get(planned.fill().set()).add(during(phase, last));
      }
    }
  }

  private static List<RangeSet<Long>> none(int count) {
    return IntStream.range(0, count).<RangeSet<Long>>mapToObj(_ -> TreeRangeSet.create()).toList();
  }

  /** The longest part of this time, after the warm-up, in which host and domain were both well. */
  long longestWellMicros(ConversationPlan conversation, int domain, long from, long to) {
    RangeSet<Long> well = TreeRangeSet.create(List.of(Range.closedOpen(from, to)));
    well.remove(Range.lessThan(timeline.beginMicros(1)));
    well.removeAll(byDomain.get(conversation.host()));
    well.removeAll(byDomain.get(domain));
    well.removeAll(bySet.get(scenario.sets().indexOf(conversation.set())));
    return well.asRanges().stream()
        .mapToLong(part -> part.upperEndpoint() - part.lowerEndpoint())
        .max()
        .orElse(0);
  }

  private void add(int phase, Fault fault) {
    switch (fault) {
      case Fault.RelayRestart _, Fault.RelayDown _ ->
          byDomain.forEach(times -> times.add(during(phase, phase)));
      case Fault.LinkDown down -> addUntil(Fault.Heal.class, phase, down);
      case Fault.Hit hit -> {
        switch (hit.blow()) {
          case KILL, STOP -> addUntil(Fault.Restart.class, phase, hit);
          case PAUSE, CUT, STARVE -> addUntil(Fault.Heal.class, phase, hit);
          case UPGRADE, GO_BACK ->
              domainsOf(hit).forEach(domain -> byDomain.get(domain).add(during(phase, phase)));
          case SPLIT, ADD, DRAIN, HALF_SPEED, STEP_DOWN, FINISH_UPGRADE -> {}
        }
      }
      case Fault.Heal _, Fault.Restart _ -> {}
    }
  }

  /** A node takes time to start, and a phase for catching up has a deadline of its own. */
  private void addUntil(Class<? extends Fault.OfDomains> cure, int phase, Fault.OfDomains fault) {
    for (int domain : domainsOf(fault).toArray()) {
      int cured = phase;
      while (cured < timeline.phases() && !cures(cured, phase, fault, cure, domain)) {
        cured++;
      }
      boolean recovers =
          cured == timeline.phases()
              || cure == Fault.Restart.class
              || scenario.phases().get(cured).catchUp();
      byDomain.get(domain).add(during(phase, recovers ? cured : cured - 1));
    }
  }

  private boolean cures(
      int phase, int since, Fault fault, Class<? extends Fault.OfDomains> cure, int domain) {
    List<Fault> faults = scenario.phases().get(phase).faults();
    return faults.stream()
        .skip(phase == since ? faults.indexOf(fault) : 0)
        .filter(cure::isInstance)
        .anyMatch(other -> domainsOf(cure.cast(other)).anyMatch(one -> one == domain));
  }

  private boolean isOnlyForCatchingUp(int phase) {
    return phase < timeline.phases()
        && scenario.phases().get(phase).catchUp()
        && scenario.phases().get(phase).faults().isEmpty();
  }

  private IntStream domainsOf(Fault.OfDomains fault) {
    return ConversationPlan.domainsOf(scenario, fault.target()).stream();
  }

  /** What the last phase leaves unfinished has until the run has settled. */
  private Range<Long> during(int first, int last) {
    return last + 1 < timeline.phases()
        ? Range.closedOpen(timeline.beginMicros(first), timeline.beginMicros(last + 1))
        : Range.atLeast(timeline.beginMicros(first));
  }
}
