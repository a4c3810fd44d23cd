package org.lattice.load.audit;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.lattice.load.plan.Action;
import org.lattice.load.plan.Actions;
import org.lattice.load.plan.ClientPlan;
import org.lattice.load.plan.Plan;
import org.lattice.load.progress.Timeline;
import org.lattice.load.scenario.Scenario.Group;

/**
 * Takes one conversation's delivery samples. A typist's nth action in the history is the nth that
 * its schedule puts in this conversation, so nothing need be known from the typist's machine.
 */
final class Sampler {
  /** A worker that hears late of a phase's beginning may type on for a moment. */
  private static final long OVERRUN_MICROS = 10_000_000;

  /**
   * A client that has wanted the conversation since a time, when the host had version {@code
   * current}. That is 0 if the open is not timed.
   */
  record Viewer(ClientPlan client, long sinceMicros, int current) {}

  private record Typist(ClientPlan client, LongArrayFIFOQueue schedule, long stopMicros) {}

  private final Audit.Subject subject;
  private final Plan plan;
  private final History history;
  private final Outages outages;
  private final Deliveries deliveries;
  private final Tracer tracer;

  /** For each version, how many typists' actions the history holds up to it. */
  private final IntArrayList actionsUpTo = IntArrayList.of(0);

  // By action: first those in the history, in its order, then those that never got there.
  private final LongArrayList scheduledMicros = new LongArrayList();
  private final IntArrayList rows = new IntArrayList();
  private final IntArrayList domains = new IntArrayList();
  private final IntArrayList authors = new IntArrayList();

  Sampler(
      Audit.Subject subject,
      History history,
      Outages outages,
      Deliveries deliveries,
      Tracer tracer) {
    this.subject = subject;
    this.plan = subject.plan();
    this.history = history;
    this.outages = outages;
    this.deliveries = deliveries;
    this.tracer = tracer;
    Map<String, Typist> typists = new HashMap<>();
    for (ClientPlan client : plan.clientsOf(history.plan())) {
      if (plan.groupOf(client).typing().types()) {
        typists.put(
            client.address(), typist(plan, subject.timeline(), client, history.plan().index()));
      }
    }
    for (int version = 1; version <= history.version(); version++) {
      Typist typist = typists.get(history.authorAt(version));
      for (int i = 0; i < history.actionsAt(version); i++) {
        // More actions than were scheduled break a promise, which is checked elsewhere.
        if (typist != null && !typist.schedule().isEmpty()) {
          takeNext(typist);
        }
      }
      int first = actionsUpTo.topInt();
      long id = history.idAt(version);
      if (typist != null && rows.size() > first && subject.sampling().follows(id)) {
        tracer.follow(
            version, id, typist.client(), List.copyOf(scheduledMicros.subList(first, rows.size())));
      }
      actionsUpTo.add(rows.size());
    }
    for (Typist typist : typists.values()) {
      while (!typist.schedule().isEmpty() && typist.schedule().firstLong() < typist.stopMicros()) {
        takeNext(typist);
      }
    }
  }

  private static Typist typist(Plan plan, Timeline timeline, ClientPlan client, int conversation) {
    Group group = plan.groupOf(client);
    long start = timeline.beginMicros(group.start());
    long stop = timeline.beginMicros(group.stop());
    int slot = client.conversations().indexOf(conversation);
    var schedule = new LongArrayFIFOQueue();
    Actions actions = plan.actionsOf(client);
    for (Action action = actions.next();
        start + action.offsetMicros() < stop + OVERRUN_MICROS;
        action = actions.next()) {
      if (action.slot() == slot) {
        schedule.enqueue(start + action.offsetMicros());
      }
    }
    return new Typist(client, schedule, stop);
  }

  private void takeNext(Typist typist) {
    long micros = typist.schedule().dequeueLong();
    scheduledMicros.add(micros);
    rows.add(deliveries.row(micros, typist.client().group()));
    domains.add(typist.client().domain());
    authors.add(typist.client().index());
  }

  Viewer viewer(ClientPlan client, long sinceMicros) {
    int current =
        isTimedOpen(client, sinceMicros)
            ? Math.max(1, history.versionAt(subject.originWallMillis() + sinceMicros / 1000))
            : 0;
    return new Viewer(client, sinceMicros, current);
  }

  /** Those before the warm-up are not. */
  private boolean isTimedOpen(ClientPlan client, long sinceMicros) {
    return plan.isMeasured(client) && sinceMicros >= subject.timeline().beginMicros(0);
  }

  /** The viewer's document went from one version to a later one. */
  void shown(Viewer viewer, int fromVersion, int toVersion, long micros) {
    tracer.shown(viewer, fromVersion, toVersion, micros);
    if (fromVersion < viewer.current() && viewer.current() <= toVersion) {
      deliveries.at(viewer.sinceMicros()).openCurrent().record(micros - viewer.sinceMicros());
    }
    for (int i = upTo(fromVersion), end = upTo(toVersion); i < end; i++) {
      if (!counts(i, viewer)) {
        continue;
      }
      long scheduled = scheduledMicros.getLong(i);
      if (isLocal(i, viewer)) {
        deliveries.at(scheduled).local().record(micros - scheduled);
      } else {
        deliveries.arrived(rows.getInt(i), viewer.client().group(), scheduled, micros);
        if (neverLeft(i, viewer)) {
          deliveries.at(scheduled).neverLeft().record(micros - scheduled);
        }
      }
    }
  }

  /** The viewer got no further than this version. */
  void ended(Viewer viewer, int version) {
    if (version < viewer.current()) {
      deliveries.at(viewer.sinceMicros()).openCurrent().recordMissing();
    }
    for (int i = upTo(version); i < rows.size(); i++) {
      if (!counts(i, viewer)) {
        continue;
      }
      long scheduled = scheduledMicros.getLong(i);
      if (isLocal(i, viewer)) {
        deliveries.at(scheduled).local().recordMissing();
      } else {
        deliveries.missing(rows.getInt(i), viewer.client().group(), scheduled);
        if (neverLeft(i, viewer)) {
          deliveries.at(scheduled).neverLeft().recordMissing();
        }
      }
    }
  }

  private boolean neverLeft(int action, Viewer viewer) {
    long micros = scheduledMicros.getLong(action);
    return outages.spared(domains.getInt(action), micros)
        && outages.spared(history.plan().host(), micros)
        && outages.spared(viewer.client().domain(), micros);
  }

  private int upTo(int version) {
    return actionsUpTo.getInt(Math.min(version, actionsUpTo.size() - 1));
  }

  private boolean isLocal(int action, Viewer viewer) {
    return domains.getInt(action) == viewer.client().domain();
  }

  private boolean counts(int action, Viewer viewer) {
    return plan.isMeasured(viewer.client())
        && authors.getInt(action) != viewer.client().index()
        && scheduledMicros.getLong(action) >= viewer.sinceMicros();
  }
}
