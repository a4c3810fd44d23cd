package org.lattice.domain.gateway;

import static org.lattice.domain.schedule.Nanos.MILLI;

import org.jspecify.annotations.Nullable;
import org.lattice.domain.schedule.LiveWork;
import org.lattice.platform.Alarm;
import org.lattice.platform.Chain;
import org.lattice.platform.Loop;
import org.lattice.platform.Rank;
import org.lattice.platform.Slack;
import org.lattice.platform.meter.QueueMeter;
import org.lattice.platform.meter.Stage;

/**
 * Decides when clients' sockets are written. A write costs the same whatever it carries, so a
 * connection stands in line until its most pressing update has spent its {@link Slack}. The agenda
 * writes a few in each turn of the loop: on a full node the log keeps its pace, and the lines grow.
 */
final class Outflow {
  /** A conversation with more viewers than this on one node has a crowd. */
  static final int CROWD = 128;

  /** With more than this on one node, the domain has thousands. */
  private static final int AUDIENCE = 1000;

  /** An audience waits three times as long as its writes take, and so leaves its thread room. */
  private static final long AUDIENCE_NANOS_EACH = 72_000;

  /** Those that fall due within this time share a wake-up. */
  private static final long GRAIN_NANOS = 3 * MILLI;

  private final Loop loop;
  private final Heartbeats heartbeats;
  private final int threads;
  private final Line urgent;
  private final Line local;
  private final Line crowd;
  private final Line audience;

  /** A connection's place in one of the lines. */
  static final class Place extends Chain.Link<Place> {
    private final Connection connection;
    private @Nullable Line line;
    private long sinceNanos;
    private long dueNanos;

    Place(Connection connection) {
      this.connection = connection;
    }

    boolean isWaiting() {
      return line != null;
    }

    /** Its connection has been written. */
    void leave() {
      if (line != null) {
        line.places.remove(this);
        line = null;
      }
    }
  }

  /** The node has so many {@code threads} for clients. */
  Outflow(Loop loop, Heartbeats heartbeats, int threads) {
    this.threads = Math.max(1, threads);
    this.loop = loop;
    this.heartbeats = heartbeats;
    this.urgent = new Line("client_write", Rank.URGENT, null);
    this.local = new Line("local_write", Rank.LOCAL, Slack.LOCAL_WRITE);
    this.crowd = new Line("crowd_write", Rank.AUDIENCE, Slack.CROWD_WRITE);
    this.audience = new Line("audience_write", Rank.AUDIENCE, Slack.AUDIENCE_WRITE);
  }

  void writeSoon(Place place) {
    urgent.add(place);
  }

  /** For what has crossed no relay. */
  void writeAtLeisure(Place place) {
    local.add(place);
  }

  /** For what goes to so many viewers on this node, who make a crowd. */
  void writeWithCrowd(Place place, int viewers) {
    if (viewers > AUDIENCE) {
      audience.add(place, AUDIENCE_NANOS_EACH * viewers / threads);
    } else {
      crowd.add(place);
    }
  }

  boolean isAtLeisure(Place place) {
    return local.equals(place.line);
  }

  /** Connections with something to be written, in the order that they got it. */
  private final class Line {
    private final Rank rank;
    private final @Nullable Slack slack;
    private final Stage waits;
    private final QueueMeter queue;
    private final Chain<Place> places = new Chain<>();
    private final LiveWork work;
    private final Alarm due;

    Line(String name, Rank rank, @Nullable Slack slack) {
      this.rank = rank;
      this.slack = slack;
      this.waits = loop.meters().stage("wait_for_" + name);
      this.queue = loop.meters().queue(name + "s");
      this.work = new LiveWork(loop, rank, this::writeOne);
      this.due = new Alarm(loop, work::request);
    }

    void add(Place place) {
      add(place, Long.MAX_VALUE);
    }

    void add(Place place, long mostNanos) {
      Line present = place.line;
      if (present != null && (equals(present) || present.rank.compareTo(rank) < 0)) {
        return;
      }
      long now = loop.nanos();
      long wait = slack == null ? 0 : Math.min(mostNanos, loop.slackNanos(slack));
      if (present != null && present.rank == rank && place.dueNanos - now <= wait) {
        return;
      }
      place.leave();
      place.line = this;
      place.sinceNanos = now;
      place.dueNanos = now + wait;
      places.moveToEnd(place);
      if (wait <= GRAIN_NANOS) {
        work.request();
      } else if (places.size() == 1) {
        due.within(wait);
      }
    }

    private boolean writeOne() {
      queue.holds(places.size());
      Place first = places.first();
      if (first == null) {
        return false;
      }
      long now = loop.nanos();
      if (first.dueNanos - now > GRAIN_NANOS) {
        due.within(first.dueNanos - now);
        return false;
      }
      waits.record(now - first.sinceNanos);
      first.leave();
      heartbeats.write(first.connection, now);
      return true;
    }
  }
}
