package org.lattice.node.api;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;

/**
 * Lets a few accounts at a time read through one shard, in the order that they came. Most of a
 * read's work comes back as input, here and at other shards, which no scheduler can put off. So a
 * crowd of reads waits before it begins, where it holds up no keystroke. See
 * journal/what-a-page-costs.md.
 */
final class ReadTurns {
  static final int MOST_AT_ONCE = 32;
  static final int MOST_WHEN_BUSY = 8;
  private static final double BUSY_SHARE = 0.7;

  /** A read that takes longer is probably waiting, as for a host. It goes on without its turn. */
  private static final long LONGEST_TURN_NANOS = MILLISECONDS.toNanos(250);

  private final Loop loop;
  private final Alarm next;
  private final SequencedMap<String, Turn> waiting = new LinkedHashMap<>();
  private final SequencedMap<String, Turn> begun = new LinkedHashMap<>();

  /** All the reads that an account has at one time share it. */
  final class Turn {
    private final String account;
    private final List<Runnable> starts = new ArrayList<>(1);
    private int reads;
    private long begunNanos;

    private Turn(String account) {
      this.account = account;
    }

    /** One of its reads has ended, whether or not it had begun. */
    void leave() {
      if (--reads == 0
          && (waiting.remove(account, this) || begun.remove(account, this))
          && !waiting.isEmpty()) {
        next.within(0);
      }
    }
  }

  ReadTurns(Loop loop) {
    this.loop = loop;
    this.next = new Alarm(loop, this::advance);
  }

  /** {@code start} may run before this returns. */
  Turn take(String account, Runnable start) {
    endLongTurns();
    Turn turn = begun.get(account);
    if (turn != null) {
      turn.reads++;
      start.run();
      return turn;
    }
    turn = waiting.computeIfAbsent(account, Turn::new);
    turn.reads++;
    turn.starts.add(start);
    if (waiting.size() == 1) {
      advance();
    }
    return turn;
  }

  /** Reads that end at once leave their room to the loop's next turn. */
  private void advance() {
    endLongTurns();
    int most = loop.liveShare() > BUSY_SHARE ? MOST_WHEN_BUSY : MOST_AT_ONCE;
    for (int room = most - begun.size(); room > 0 && !waiting.isEmpty(); room--) {
      Turn turn = waiting.pollFirstEntry().getValue();
      turn.begunNanos = loop.nanos();
      begun.put(turn.account, turn);
      turn.starts.forEach(Runnable::run);
      turn.starts.clear();
    }
    if (!waiting.isEmpty()) {
      next.within(begun.isEmpty() ? 0 : leftNanos());
    }
  }

  private void endLongTurns() {
    while (!begun.isEmpty() && leftNanos() == 0) {
      begun.pollFirstEntry();
    }
  }

  private long leftNanos() {
    return Math.max(
        0, begun.firstEntry().getValue().begunNanos + LONGEST_TURN_NANOS - loop.nanos());
  }
}
