package org.lattice.domain.session;

import static org.lattice.domain.schedule.Nanos.MICRO;
import static org.lattice.domain.schedule.Nanos.MILLI;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.lattice.domain.schedule.Alarm;
import org.lattice.platform.Loop;

/**
 * Decides when clients' sockets are written. A write costs the same whatever it carries, so many
 * writes are followed by a rest, in which the next ones gather more.
 *
 * <p>Writing to a whole crowd at once would hold up the log and every other conversation. Its
 * members are written a few at a time, in turn, and each gets all that has gathered by then.
 */
final class Outflow {
  /** A conversation with more viewers than this on one node has a crowd. */
  static final int CROWD = 128;

  private static final long REST_PER_WRITE_NANOS = 60 * MICRO;
  private static final long LONGEST_REST_NANOS = 25 * MILLI;
  private static final int CROWD_WRITES_PER_TURN = 48;

  /** About twice what a write takes, so that the largest crowd gets half of the thread. */
  private static final long LEAST_REST_PER_WRITE_NANOS = 25 * MICRO;

  /** Which write a session is waiting for. */
  enum Due {
    NONE,
    IN_TURN,
    SOON
  }

  private final Loop loop;
  private final Heartbeats heartbeats;
  private final Alarm turn;
  private final ArrayDeque<Session> crowd = new ArrayDeque<>();
  private List<Session> soon = new ArrayList<>();
  private long restUntilNanos;

  /** The longest that the crowd's line has been since it was last empty. */
  private int crowdSize;

  Outflow(Loop loop, Heartbeats heartbeats) {
    this.loop = loop;
    this.heartbeats = heartbeats;
    this.turn = new Alarm(loop, this::writeToCrowd);
    this.restUntilNanos = loop.nanos();
  }

  void writeSoon(Session session) {
    if (session.due == Due.SOON) {
      return;
    }
    session.due = Due.SOON;
    if (soon.isEmpty()) {
      long rest = restUntilNanos - loop.nanos();
      if (rest > MILLI / 2) {
        loop.schedule(rest, this::writeAll);
      } else {
        loop.execute(this::writeAll);
      }
    }
    soon.add(session);
  }

  void writeInTurn(Session session) {
    if (session.due == Due.NONE) {
      session.due = Due.IN_TURN;
      crowd.add(session);
      if (crowdSize == 0) {
        turn.after(0);
      }
      crowdSize = Math.max(crowdSize, crowd.size());
    }
  }

  private void writeAll() {
    List<Session> due = soon;
    soon = new ArrayList<>();
    long now = loop.nanos();
    due.forEach(session -> write(session, now));
    restUntilNanos = now + Math.min(LONGEST_REST_NANOS, due.size() * REST_PER_WRITE_NANOS);
  }

  private void writeToCrowd() {
    if (crowd.isEmpty()) {
      crowdSize = 0;
      return;
    }
    long now = loop.nanos();
    int writes = 0;
    while (writes < CROWD_WRITES_PER_TURN && !crowd.isEmpty()) {
      Session session = crowd.remove();
      // Otherwise something more pressing has taken its messages along.
      if (session.due == Due.IN_TURN) {
        write(session, now);
        writes++;
      }
    }
    long rest = LONGEST_REST_NANOS / crowdSize;
    turn.after(writes * Math.clamp(rest, LEAST_REST_PER_WRITE_NANOS, REST_PER_WRITE_NANOS));
  }

  private void write(Session session, long now) {
    session.due = Due.NONE;
    heartbeats.write(session, now);
  }
}
