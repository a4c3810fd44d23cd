package org.lattice.load.report;

import java.util.ArrayList;
import java.util.List;
import org.lattice.load.scenario.Conditions;
import org.lattice.load.scenario.Cuts;
import org.lattice.load.scenario.Overrides;
import org.lattice.load.scenario.Scenario;

/** Says how a run differed from its scenario's file, so that nobody takes it for the real thing. */
final class Departures {
  private Departures() {}

  static List<String> of(Overrides overrides, Scenario scenario, int relays, int nodeCores) {
    var departures = new ArrayList<String>();
    int standIns = scenario.domains().standIns().size();
    if (standIns > 0) {
      departures.add(
          "focused on domains %s; the other %d were stand-ins with commits of %s ms, which faults of nodes passed by"
              .formatted(scenario.domains().real(), standIns, overrides.focus().commitMs()));
    }
    if (overrides.typists() != 1 || overrides.rate() != 1) {
      departures.add(
          "typists times %s, at %s times their rate"
              .formatted(overrides.typists(), overrides.rate()));
    }
    if (overrides.readers() != 1) {
      departures.add("readers times " + overrides.readers());
    }
    Conditions conditions = overrides.conditions();
    conditions
        .shards()
        .forEach(
            (domain, count) ->
                departures.add(
                    "domain %d began with its root and %d hosted shards".formatted(domain, count)));
    conditions
        .homes()
        .forEach(
            (domain, count) ->
                departures.add(
                    "domain %d divided its peers among %d shards".formatted(domain, count)));
    conditions
        .nodes()
        .forEach(
            (domain, count) ->
                departures.add("domain %d had up to %d nodes".formatted(domain, count)));
    if (conditions.syncMs() > 0) {
      departures.add("each sync of a log took " + conditions.syncMs() + " ms more");
    }
    if (conditions.siblingMs() > 0) {
      departures.add("a round trip between siblings took " + conditions.siblingMs() + " ms more");
    }
    if (overrides.likeBrowsers()) {
      departures.add(
          "clients shared cursors, marked what they read and made calls, as the web app does");
    }
    Cuts cuts = overrides.cuts();
    if (cuts.phases() != null) {
      departures.add("rehearsal: no phase after the first " + cuts.phases());
    }
    if (cuts.seconds() != null) {
      departures.add("rehearsal: phases cut to " + cuts.seconds() + " s");
    }
    if (cuts.history() != null) {
      departures.add("rehearsal: histories cut to " + cuts.history() + " deltas");
    }
    if (relays > 1) {
      departures.add("there were " + relays + " independent relays");
    }
    if (nodeCores > 0) {
      departures.add("each real node was pinned to " + nodeCores + " cores");
    }
    return departures;
  }
}
