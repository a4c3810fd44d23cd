package org.lattice.domain.ledger;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.budget.Commons;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.schedule.Batcher;
import org.lattice.platform.Alarm;
import org.lattice.platform.Load;
import org.lattice.platform.Loop;
import org.lattice.platform.Slack;
import org.lattice.platform.meter.Probe;
import org.lattice.platform.meter.Stage;
import org.lattice.platform.meter.Trace;
import org.lattice.replication.ReplicatedLog;

/**
 * The leader's way to change the ledger: commands wait for the next round, and a round is one log
 * entry. While the leadership lasts, commands are applied in the order added. One that fits no
 * entry is lost, as at the end of a leadership, and reported as the bug of whoever made it.
 */
public final class Rounds {
  /**
   * When disks, siblings or processors fall behind, rounds grow instead of queueing up. These are
   * besides the rounds that even the quickest commit leaves under way.
   */
  private static final int MOST_QUEUED = 2;

  /** Beyond this, a commit's time is taken for a queue, however steady it is. */
  private static final long LONGEST_QUICK_COMMIT_NANOS = 80 * MILLI;

  /** A loop this busy hears late of a write's end, and takes its own turns for a slow disk. */
  private static final double LATE_SHARE = 0.5;

  /**
   * Counts what a commit takes beyond distance. One would keep a slow disk or a shared processor
   * saturated.
   */
  private static final int COMMITS_PER_GAP = 2;

  /** Evenly spaced pushes arrive in bunches, and need not wait for that. */
  private static final int SAVED_GAPS = 2;

  /** Longer than the pause between a busy conversation's pushes, which then carry such commands. */
  private static final int UNHURRIED_GAPS = 8;

  /** However early a packet is, its round follows the last one within this many least gaps. */
  private static final int DEFERRED_GAPS = 2;

  /** A backup whose node has failed holds nobody up for longer. */
  private static final long LONGEST_PAUSE_NANOS = SECOND;

  private static final int ROUND_BYTES = 2 << 20;

  /** With a round's own fields, it fills a log entry. */
  private static final int MOST_COMMAND_BYTES = ReplicatedLog.MAX_ENTRY_BYTES - 1024;

  private static final int BULK_ROOM_BYTES = 128 << 10;
  private static final int OVERLOADED_BYTES = 16 << 20;

  /** For the waiting commands of all the shards that a node leads. */
  public static final long NODE_BYTES = 2L * OVERLOADED_BYTES;

  private final Loop loop;
  private final ReplicatedLog log;
  private final long leastGapNanos;
  private final Load load;
  private final Commons.Stake room;
  private final Batcher batcher;
  private final Alarm unhurried;
  private final Alarm pauseEnd;
  private final Trace.Group traced;
  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
  private final ArrayDeque<Proposed> unapplied = new ArrayDeque<>();
  private final List<Source> sources = new ArrayList<>();
  private final Reservations reservations;
  private int format;
  private long waitingBytes;
  private long quickestNanos;
  private long queueingNanos;
  private long gapNanos;
  private long proposedNanos;
  private long slackNanos;
  private boolean wanted;

  /** How many more commands may be proposed. */
  private long untilPause = Long.MAX_VALUE;

  private BooleanSupplier held = () -> false;

  private record Proposed(long nanos, List<Runnable> callbacks) {}

  private record Waiting(ByteString command, @Nullable Runnable applied, long nanos) {}

  /** Holds a backlog, and adds a slice of it to each round. */
  public interface Source {
    /** Returns whether more is left. */
    boolean addSlice();

    /** How long the live work had waited for which its last slice had no room. */
    default long waitNanos() {
      return 0;
    }
  }

  public Rounds(Loop loop, ReplicatedLog log, long leastGapNanos, int format, Commons.Stake room) {
    this.room = room;
    this.format = format;
    this.loop = loop;
    this.log = log;
    this.leastGapNanos = leastGapNanos;
    this.gapNanos = leastGapNanos;
    this.reservations = new Reservations(loop, this);
    this.load = new Load(loop);
    this.traced = loop.meters().trace().group();
    this.proposedNanos = loop.nanos();
    this.unhurried = new Alarm(loop, this::request);
    this.pauseEnd = new Alarm(loop, this::endPause);
    this.batcher = new Batcher(loop, gapNanos, SAVED_GAPS, this::propose);
  }

  /** Gives the next rounds a later format, which becomes the active one when they are applied. */
  public void raiseFormat(int later) {
    Stored.checkFormat(later);
    format = Math.max(format, later);
  }

  /** The traced deltas that wait for the next round. */
  public Trace.Group traced() {
    return traced;
  }

  public void register(Source source) {
    sources.add(source);
  }

  public Reservations reservations() {
    return reservations;
  }

  public void add(Command command) {
    add(command, null);
  }

  public void add(Command command, @Nullable Runnable applied) {
    enqueue(command.toByteString(), applied);
    request();
  }

  /** No round follows the one with this command, for a short while. */
  public void addAndPause(Command command) {
    enqueue(command.toByteString(), null);
    untilPause = waiting.size();
    pauseEnd.after(LONGEST_PAUSE_NANOS);
    request();
  }

  public void endPause() {
    untilPause = Long.MAX_VALUE;
    pauseEnd.clear();
    if (wanted) {
      request();
    }
  }

  /** Proposes nothing for as long as that is so, in place of any earlier condition. */
  public void holdWhile(BooleanSupplier condition) {
    held = condition;
  }

  /** Passes the waiting commands, and any hold. The task runs once it is applied, or refused. */
  public void proposeAlone(Command command, Runnable over) {
    ByteString bytes = command.toByteString();
    if (fits(bytes) && log.propose(Stored.round(format, List.of(bytes), loop.wallMillis()))) {
      unapplied.add(new Proposed(loop.nanos(), new ArrayList<>(List.of(over))));
    } else {
      over.run();
    }
  }

  /** For a command that another thread has encoded. */
  public void addEncoded(ByteString command, boolean hurried) {
    enqueue(command, null);
    if (hurried) {
      request();
    } else {
      requestUnhurried();
    }
  }

  /** For a command that no screen is waiting for. It lets a later one pay for the round. */
  public void addUnhurried(Command command, @Nullable Runnable applied) {
    enqueue(command.toByteString(), applied);
    requestUnhurried();
  }

  private void requestUnhurried() {
    if (waitingBytes >= BULK_ROOM_BYTES / 4) {
      request();
    } else if (!wanted) {
      unhurried.within(UNHURRIED_GAPS * gapNanos);
    }
  }

  /** Runs work whose commands may wait until then, to share a round with later ones. */
  public void deferring(long dueNanos, Runnable work) {
    long now = loop.nanos();
    slackNanos = Math.min(dueNanos - now, proposedNanos + DEFERRED_GAPS * leastGapNanos - now);
    try {
      work.run();
    } finally {
      slackNanos = 0;
    }
  }

  /** Asks for a round, on behalf of a source. */
  public void request() {
    if (slackNanos > 0 && !wanted) {
      unhurried.within(slackNanos);
      return;
    }
    wanted = true;
    if (mayPropose()) {
      batcher.request();
    }
  }

  /** The same, for an edit that no other domain sees. It has time to wait for company. */
  public void requestLocal() {
    long wait = proposedNanos + loop.slackNanos(Slack.LOCAL_ROUND) - loop.nanos();
    if (wait > 0 && !wanted) {
      unhurried.within(wait);
    } else {
      request();
    }
  }

  /** The time from one round to the next, while there is work. */
  public long gapNanos() {
    return gapNanos;
  }

  /** Whether more of what peers have sent should be taken in. The rest waits, and holds credit. */
  public boolean hasRoom(boolean bulk) {
    return waitingBytes < (bulk ? BULK_ROOM_BYTES : ROUND_BYTES);
  }

  /** How long live work has waited for a place in a round, or the next round for the oldest. */
  public long waitNanos() {
    long wait = !wanted || unapplied.isEmpty() ? 0 : loop.nanos() - unapplied.getFirst().nanos();
    return sources.stream().mapToLong(Source::waitNanos).reduce(wait, Math::max);
  }

  /** Runs a task once all the commands that have been added are applied. It starts no round. */
  public void afterApplied(Runnable task) {
    if (!waiting.isEmpty()) {
      addUnhurried(Stored.write(List.of()), task);
    } else {
      afterProposed(task);
    }
  }

  /** Runs a task once the rounds that are under way are applied. */
  public void afterProposed(Runnable task) {
    if (unapplied.isEmpty()) {
      task.run();
    } else {
      unapplied.getLast().callbacks().add(task);
    }
  }

  /** Even live input should be dropped. Its senders try again. */
  public boolean overloaded() {
    return waitingBytes >= Math.min(OVERLOADED_BYTES, room.mostBytes());
  }

  /** The ledger has applied the oldest round. */
  public void applied() {
    Proposed round = unapplied.remove();
    long took = loop.nanos() - round.nanos();
    loop.meters().stage("commit_and_apply").record(took);
    // Distance and a disk's own time are no reason for fewer rounds. See journal/slow-commits.md.
    long risen = quickestNanos + (took - quickestNanos) / 32;
    quickestNanos = Math.min(LONGEST_QUICK_COMMIT_NANOS, Math.min(took, risen));
    // Much of a round's cost is fixed, so a machine that is busy or slow to commit gets fewer.
    long longest = Slack.ROUND.mostNanos();
    // Even the quickest commit waits for processors, so its first half gap is no distance.
    long distance = Math.max(0, quickestNanos - leastGapNanos / COMMITS_PER_GAP);
    queueingNanos += (Math.min(took - distance, longest) - queueingNanos) / 16;
    long gap = Math.clamp(COMMITS_PER_GAP * queueingNanos, loop.slackNanos(Slack.ROUND), longest);
    // A round that finds the disks busy waits for the later of two, and could have carried more.
    long disk = Math.min(log.writeNanos(), quickestNanos) * 9 / 8;
    disk = load.share() > LATE_SHARE ? Math.min(disk, Slack.LOCAL_ROUND.mostNanos()) : disk;
    gapNanos = Math.max(leastGapNanos, Math.max(gap, disk));
    batcher.setGapNanos(gapNanos);
    round.callbacks().forEach(Runnable::run);
    if (wanted) {
      request();
    }
  }

  private boolean mayPropose() {
    return unapplied.size() < MOST_QUEUED + quickestNanos / Math.max(MILLI, gapNanos);
  }

  private boolean fits(ByteString command) {
    boolean fits = command.size() <= MOST_COMMAND_BYTES;
    if (!fits) {
      loop.survive(
          new IllegalArgumentException("dropped a command of " + command.size() + " bytes"));
    }
    return fits;
  }

  private void enqueue(ByteString command, @Nullable Runnable applied) {
    if (!fits(command)) {
      return;
    }
    waiting.add(new Waiting(command, applied, loop.nanos()));
    waitingBytes += command.size();
    room.holds(waitingBytes);
  }

  private void propose() {
    if (!wanted || !mayPropose() || untilPause <= 0) {
      return;
    }
    if (held.getAsBoolean()) {
      unhurried.within(gapNanos);
      return;
    }
    unhurried.cancel();
    proposedNanos = loop.nanos();
    boolean more = false;
    for (Source source : sources) {
      more |= source.addSlice();
    }
    reservations.begin();
    traced.pass(Probe.PROPOSED, 0);
    List<ByteString> commands = new ArrayList<>(waiting.size());
    List<Runnable> callbacks = new ArrayList<>(0);
    long bytes = 0;
    for (Waiting next : waiting) {
      if (bytes >= ROUND_BYTES || (bytes > 0 && next.command().size() > ROUND_BYTES)) {
        break;
      }
      commands.add(next.command());
      bytes += next.command().size();
      if (next.applied() != null) {
        callbacks.add(next.applied());
      }
    }
    if (bytes > 0 && log.propose(Stored.round(format, commands, loop.wallMillis()))) {
      unapplied.add(new Proposed(loop.nanos(), callbacks));
      waitingBytes -= bytes;
      room.holds(waitingBytes);
      untilPause -= commands.size();
      Stage waits = loop.meters().stage("wait_for_round");
      long now = loop.nanos();
      for (int i = commands.size(); i > 0; i--) {
        waits.record(now - waiting.remove().nanos());
      }
    }
    loop.meters().queue("round_bytes").holds(waitingBytes);
    wanted = more || !waiting.isEmpty();
    if (wanted) {
      request();
    }
  }
}
