package org.lattice.load.report;

import static java.util.Comparator.comparingLong;

import com.google.common.collect.ListMultimap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.load.measure.ProcessTrace.Mark;
import org.lattice.load.measure.TracedDelta;
import org.lattice.load.plan.Naming;
import org.lattice.load.report.Journey.Leg;
import org.lattice.platform.meter.Probe;
import org.lattice.platform.meter.Sampling;

/**
 * Walks one delta's marks backwards, from a client that has it to its typist.
 *
 * <p>A delta may pass a probe several times, and on several nodes. The pass that counted is the
 * last before the next mark, so time lost to an earlier try shows where the delta was sent again.
 * Where a mark is missing, the next part takes its time.
 */
final class Footprints {
  /** A mark, and who made it. */
  record Print(Mark mark, Site site) {
    boolean isOnLoopOf(Print other) {
      return site.equals(other.site) && mark.loop() == other.mark.loop();
    }
  }

  /** Of the client at which the walk begins. */
  record Viewer(int domain, int address, Site site, long micros) {}

  /** {@code slackMicros} is how far two processes' clocks may differ. */
  record Run(long slackMicros, IntPredicate realDomains) {
    Site nodesOf(int domain) {
      return Site.nodesOf(domain, realDomains.test(domain));
    }
  }

  private record Stop(Wait kind, Site site, long micros) {}

  private final ListMultimap<Probe, Print> prints;
  private final TracedDelta delta;
  private final Run run;
  private final ArrayDeque<Stop> stops = new ArrayDeque<>();

  Footprints(ListMultimap<Probe, Print> prints, TracedDelta delta, Run run, Viewer viewer) {
    this.prints = prints;
    this.delta = delta;
    this.run = run;
    stops.add(new Stop(Wait.TO_CLIENT, viewer.site(), viewer.micros()));
    Print shown = backToShard(viewer);
    if (viewer.domain() == delta.host()) {
      applied(Wait.HOST_COMMIT, delta.host(), shown);
    } else {
      applied(Wait.FOLLOWER_COMMIT, viewer.domain(), shown);
      backToHost(viewer.domain());
    }
    backToTypist();
  }

  /** Those of one of the delta's actions. {@code typist} is its worker. */
  List<Leg> legs(int action, Site typist) {
    var all = new ArrayList<Stop>();
    List<Long> typed =
        prints.get(Probe.TYPED).stream().map(print -> print.mark().micros()).sorted().toList();
    if (action < typed.size()) {
      all.add(new Stop(Wait.SCHEDULE, typist, typed.get(action)));
    }
    List<Long> sent = delta.sentMicros();
    if (!sent.isEmpty()) {
      all.add(new Stop(Wait.CLIENT, typist, sent.getFirst()));
      sent.stream()
          .skip(1)
          .filter(micros -> micros <= stops.getFirst().micros() + run.slackMicros())
          .max(Long::compare)
          .ifPresent(micros -> all.add(new Stop(Wait.RESENT, run.nodesOf(delta.domain()), micros)));
    }
    all.addAll(stops);
    var legs = new ArrayList<Leg>(all.size());
    long from = delta.scheduledMicros().get(action);
    long end = Math.max(from, stops.getLast().micros());
    for (Stop stop : all) {
      // Clocks differ a little, which must make no part negative.
      long to = Math.clamp(stop.micros(), from, end);
      legs.add(new Leg(stop.kind(), stop.kind().isRelay() ? Site.RELAY : stop.site(), from, to));
      from = to;
    }
    return legs;
  }

  /** Returns where the viewer's domain showed it, if it did so live. */
  private @Nullable Print backToShard(Viewer viewer) {
    int domain = viewer.domain();
    Print written =
        last(
            Wait.WRITE, Probe.WRITTEN, domain, print -> print.mark().subject() == viewer.address());
    if (written == null) {
      stops.clear();
      stops.add(new Stop(Wait.NOT_LIVE, run.nodesOf(domain), viewer.micros()));
      return first(Wait.SHOW, Probe.SHOWN, domain);
    }
    Print passed = last(Wait.TO_VIEWERS_GATEWAY, Probe.AT_GATEWAY, domain, written::isOnLoopOf);
    return last(
        Wait.SHOW,
        Probe.SHOWN,
        domain,
        print -> passed == null || print.site().mayBeNode(passed.mark().subject()));
  }

  private void applied(Wait kind, int domain, @Nullable Print next) {
    if (next == null || last(kind, Probe.APPLIED, domain, next::isOnLoopOf) == null) {
      first(kind, Probe.APPLIED, domain);
    }
  }

  private void backToHost(int follower) {
    int host = delta.host();
    last(Wait.FOLLOWER_ROUND, Probe.PROPOSED, follower, _ -> true);
    backThroughPackets(Wait.FOLLOWER_PACKETS, Wait.RELAY_TO_FOLLOWER, follower, host);
    boolean throughHome = before(Probe.AT_HOME, host, about(follower)).findAny().isPresent();
    last(throughHome ? Wait.HOME : Wait.FEED, Probe.LEFT, host, about(follower));
    if (throughHome) {
      last(Wait.INNER_LINK, Probe.AT_HOME, host, about(follower));
      last(Wait.FEED, Probe.HANDED_OVER, host, about(follower));
    }
    applied(Wait.HOST_COMMIT, host, last(Wait.SIGN_HEAD, Probe.SIGNED, host, _ -> true));
  }

  private void backToTypist() {
    int host = delta.host();
    int own = delta.domain();
    last(Wait.HOST_ROUND, Probe.PROPOSED, host, _ -> true);
    last(Wait.HOST_INTAKE, Probe.LINED_UP, host, _ -> true);
    if (own != host) {
      backThroughPackets(Wait.HOST_PACKETS, Wait.RELAY_TO_HOST, host, own);
      last(Wait.SIGN_SUBMISSION, Probe.LEFT, own, about(host));
      last(Wait.OUTBOX, Probe.PACKED, own, _ -> true);
    }
    last(Wait.TO_LEADER, Probe.AT_LEADER, own, _ -> true);
    last(Wait.TO_SHARD, Probe.AT_SHARD, own, _ -> true);
    last(Wait.TO_GATEWAY, Probe.READ, own, _ -> true);
  }

  private void backThroughPackets(Wait queue, Wait relay, int domain, int peer) {
    last(queue, Probe.TAKEN, domain, about(peer));
    last(relay, Probe.ARRIVED, domain, about(peer));
  }

  private @Nullable Print last(Wait kind, Probe probe, int domain, Predicate<Print> fits) {
    return stopAt(
        kind, before(probe, domain, fits).max(comparingLong(print -> print.mark().micros())));
  }

  /** For a probe that every copy passes, when it is not known which served. */
  private @Nullable Print first(Wait kind, Probe probe, int domain) {
    return stopAt(
        kind, before(probe, domain, _ -> true).min(comparingLong(print -> print.mark().micros())));
  }

  private @Nullable Print stopAt(Wait kind, Optional<Print> found) {
    found.ifPresent(print -> stops.addFirst(new Stop(kind, print.site(), print.mark().micros())));
    return found.orElse(null);
  }

  private Stream<Print> before(Probe probe, int domain, Predicate<Print> fits) {
    long latest = stops.getFirst().micros() + run.slackMicros();
    int subject = subject(domain);
    return prints.get(probe).stream()
        .filter(print -> print.mark().domain() == subject && print.mark().micros() <= latest)
        .filter(fits);
  }

  private static Predicate<Print> about(int peer) {
    int subject = subject(peer);
    return print -> print.mark().subject() == subject;
  }

  private static int subject(int domain) {
    return Sampling.subject(Naming.domain(domain));
  }
}
