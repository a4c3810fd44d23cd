package org.lattice.domain.link;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.lattice.platform.RelayPort;

/**
 * Which relays reach one peer, and by which each frame goes. The two ends need not list the same
 * relays, nor name them: one that brings the peer's frames is taken to reach it.
 *
 * <p>A <i>spread</i> frame goes by two relays, so it survives either. Any other goes by the
 * <i>main</i> one, since a pace can read only one queue. The main relay changes when it is lost,
 * when another keeps being quicker, and when what it alone carries stops arriving.
 */
final class Routes {
  /** A relay that has brought none of the peer's spread frames for this long no longer reaches. */
  private static final long SILENT_NANOS = 3 * SECOND;

  private static final int SILENT_FRAMES_PER_RELAY = 2;

  /** How often a relay that does not reach the peer is given a frame, if one goes anyway. */
  private static final long TRIAL_GAP_NANOS = 2 * SECOND;

  /** Only first copies are timed, so a relay that has brought none for this long starts afresh. */
  private static final long OUTRUN_NANOS = 2 * SECOND;

  private static final long QUICKER_NANOS = 20 * MILLI;
  private static final int MOST_RACES_LOST = 8;

  /** Doubles with each change, since a very thin link looks the same by every relay. */
  private static final int FIRST_MOST_PACKETS_LOST = 2;

  /** A relay may be quick towards us, and lose all that goes the other way. */
  private static final long SHUNNED_NANOS = 30 * SECOND;

  private final String peer;
  private final Route[] routes;
  private Route main;
  private Route lastFirst;

  /** The first to bring the last spread frame. */
  private Route quickest;

  private long doubtEndNanos;
  private int turn;
  private long trialNanos;

  private @Nullable Race race;
  private int racesLost;
  private int packetsLost;
  private int mostPacketsLost = FIRST_MOST_PACKETS_LOST;
  private long gaveUpNanos;

  /** What was sent before this says nothing new about the main relay. */
  private long judgedNanos;

  private static final class Route {
    final RelayPort port;
    Congestion congestion;
    boolean heard;
    long firstNanos;
    int missed;
    long firstMissedNanos;
    long shunnedUntilNanos;

    Route(RelayPort port, long now) {
      this.port = port;
      this.congestion = new Congestion(now);
      this.firstNanos = now;
      this.shunnedUntilNanos = now;
    }

    boolean reaches() {
      return heard && port.isConnected();
    }
  }

  /** A spread frame that another relay has brought, and the main one not yet. */
  private record Race(long sequence, Route winner, long nanos) {}

  Routes(String peer, List<RelayPort> relays, long now) {
    this.peer = peer;
    this.routes = relays.stream().map(port -> new Route(port, now)).toArray(Route[]::new);
    this.main = routes[0];
    this.lastFirst = main;
    this.quickest = main;
    this.doubtEndNanos = now;
    this.trialNanos = now;
    this.judgedNanos = now;
    this.gaveUpNanos = now;
  }

  /** The peer may have another leader, with other relays and another clock. */
  void newSession(long now) {
    for (Route route : routes) {
      route.heard = false;
      route.congestion.newSession();
    }
    race = null;
    tryAll(now);
  }

  List<Integer> reaching() {
    return IntStream.range(0, routes.length).filter(i -> routes[i].reaches()).boxed().toList();
  }

  /** Whether this node lists several relays. */
  boolean hasChoice() {
    return routes.length > 1;
  }

  /** Whether a spread frame that leaves now may go by more than one relay. */
  boolean wouldSpread(long now) {
    return hasChoice() && (now - trialNanos >= 0 || areSeveral());
  }

  /** Whether more than one relay reaches the peer. */
  boolean areSeveral() {
    int reaching = 0;
    for (Route route : routes) {
      reaching += route.reaches() ? 1 : 0;
    }
    return reaching > 1;
  }

  /** A queue at one relay delays no keystroke while another brings it sooner. */
  boolean isCongested(long now) {
    return quickest.congestion.isCongested(now);
  }

  boolean isFull(long now) {
    return quickest.congestion.isFull(now);
  }

  /** Whether other relays have brought so much first that this one's known delay is stale. */
  boolean wasOutrun(int relay, long now) {
    return !routes[relay].equals(lastFirst) && now - routes[relay].firstNanos > OUTRUN_NANOS;
  }

  /** The first copy of a frame, with its one-way delay from any fixed origin. */
  void received(int relay, long sequence, boolean spread, long delayNanos, long now) {
    Route route = heardBy(relay);
    if (wasOutrun(relay, now)) {
      route.congestion = new Congestion(now);
    }
    // Even the slowest is first now and then, when the other copy is lost.
    if (!spread || route.equals(lastFirst)) {
      route.firstNanos = now;
    }
    lastFirst = route;
    route.congestion.received(delayNanos, now);
    if (spread && hasChoice()) {
      quickest = route;
      countSilence(route, now);
      runRace(route, sequence, now);
    }
  }

  /** A later copy. It was not opened, so a relay could make it up, and so attract one copy. */
  void repeated(int relay, long sequence, long now) {
    if (heardBy(relay).equals(main)
        && race != null
        && race.sequence == sequence
        && now - race.nanos <= QUICKER_NANOS) {
      race = null;
      racesLost = 0;
    }
  }

  /** A packet that was not spread has been acknowledged. */
  void arrived(long now) {
    if (packetsLost == 0 && now - gaveUpNanos > SHUNNED_NANOS) {
      mostPacketsLost = FIRST_MOST_PACKETS_LOST;
    }
    packetsLost = 0;
  }

  /**
   * Two relays seem to have lost one packet. More likely one of them has died, so until its silence
   * would show that, each carries all the copies.
   */
  void lostSpread(long now) {
    doubtEndNanos = now + SILENT_NANOS;
  }

  /** Whether a spread frame has only one copy on each relay. */
  boolean reliesOnBoth(long now) {
    return now - doubtEndNanos >= 0 && areSeveral();
  }

  /** A packet that was not spread seems to be lost. */
  void lost(long sentNanos, long now) {
    if (sentNanos - judgedNanos < 0) {
      return;
    }
    judgedNanos = now;
    Route other = ++packetsLost >= mostPacketsLost ? other() : null;
    if (other != null) {
      mostPacketsLost *= 2;
      gaveUpNanos = now;
      main.shunnedUntilNanos = now + SHUNNED_NANOS;
      changeMain(other, now);
    }
  }

  /** Has the next spread frame go by the relays that do not reach the peer, too. */
  void tryAll(long now) {
    trialNanos = now;
  }

  /** {@code copies} is 1 or 2. A frame that is spread has one copy on each of two relays. */
  void send(RelayPort.Draft frame, int copies, boolean spread, long now) {
    Route other = spread || !main.reaches() ? other() : null;
    if (!main.reaches()) {
      if (other == null) {
        sendByAll(frame, copies);
        return;
      }
      changeMain(other, now);
      other = spread ? other() : null;
    }
    int each = other == null || now - doubtEndNanos < 0 ? copies : 1;
    main.port.send(peer, frame, each);
    if (other != null) {
      other.port.send(peer, frame, each);
    }
    if (spread && now - trialNanos >= 0) {
      trialNanos = now + TRIAL_GAP_NANOS;
      for (Route route : routes) {
        if (!route.heard && route.port.isConnected()) {
          route.port.send(peer, frame, 1);
        }
      }
    }
  }

  /** For when nothing is known of the way. */
  void sendByAll(RelayPort.Draft frame, int copies) {
    for (Route route : routes) {
      route.port.send(peer, frame, copies);
    }
  }

  private Route heardBy(int relay) {
    Route route = routes[relay];
    route.heard = true;
    route.missed = 0;
    return route;
  }

  private void countSilence(Route except, long now) {
    for (Route route : routes) {
      if (route.heard && !route.equals(except)) {
        if (route.missed++ == 0) {
          route.firstMissedNanos = now;
        }
        route.heard =
            route.missed < SILENT_FRAMES_PER_RELAY * routes.length
                || now - route.firstMissedNanos < SILENT_NANOS;
      }
    }
  }

  private void runRace(Route first, long sequence, long now) {
    if (race != null && now - race.nanos > QUICKER_NANOS) {
      Route winner = race.winner;
      race = null;
      if (++racesLost >= MOST_RACES_LOST && now - winner.shunnedUntilNanos >= 0) {
        changeMain(winner, now);
      }
    }
    if (first.equals(main)) {
      racesLost = 0;
    } else if (race == null) {
      race = new Race(sequence, first, now);
    }
  }

  /** The others that reach the peer take turns, so that it hears each. */
  private @Nullable Route other() {
    for (int i = 0; i < routes.length; i++) {
      turn = (turn + 1) % routes.length;
      if (!routes[turn].equals(main) && routes[turn].reaches()) {
        return routes[turn];
      }
    }
    return null;
  }

  private void changeMain(Route next, long now) {
    main = next;
    race = null;
    racesLost = 0;
    packetsLost = 0;
    judgedNanos = now;
  }
}
