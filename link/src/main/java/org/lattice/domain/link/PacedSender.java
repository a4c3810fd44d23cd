package org.lattice.domain.link;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.schedule.BackgroundWork;
import org.lattice.domain.schedule.LiveWork;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;
import org.lattice.platform.Rank;
import org.lattice.protocol.proto.FederationProto.Traffic;

/**
 * Decides which link sends its next paced packet, and when. Links take turns. Each has its own
 * pace, for the peer's connection to the relay, and all share one more, for ours.
 *
 * <p>Urgent packets may run a little ahead of the pace, which puts them before bulk, and lets a
 * round's changes leave together.
 */
public final class PacedSender {
  /** Thin links carry about this much, so the first paste or backfill floods none. */
  private static final int FIRST_BYTES_PER_SECOND = 320 << 10;

  private static final int FIRST_BYTES_PER_SECOND_AND_PEER = 32 << 10;

  private static final long URGENT_LEAD_NANOS = 15 * MILLI;

  /** However much is urgent, bulk may send a byte for each so many of those. */
  private static final int URGENT_BYTES_PER_BULK_BYTE = 2;

  private static final int LEAST_PACKET_BYTES = 4 << 10;
  public static final int MOST_PACKET_BYTES = 48 << 10;
  private static final int PACKETS_PER_SECOND = 400;

  /**
   * So much of the pace may be on its way from other shards, and not counted yet. For what is
   * urgent it grows with the time that they take, or full loops would starve it.
   */
  private static final long LEAST_EXPECTED_NANOS = 10 * MILLI;

  private static final long MOST_EXPECTED_NANOS = 500 * MILLI;
  private static final int MOST_PULL_BYTES = 8 * MOST_PACKET_BYTES;

  private final Loop loop;
  private final BackgroundWork background;
  private final Pacer shared;
  private final SharedPace sharedPace;
  private final Alarm wake;
  private final LiveWork urgentWork;
  private final LinkedHashSet<Queue> urgent = new LinkedHashSet<>();
  private final LinkedHashSet<Queue> bulk = new LinkedHashSet<>();
  private final long[] expectedBytes = new long[Credit.KINDS];
  private boolean workAdded;
  private long bulkEarnedBytes;

  /** How long other shards have lately taken to cut what is urgent. */
  private long pullNanos;

  /** Makes packets only when they can go, so that each holds the most that it can. */
  public interface Source {
    /** Sends at most one packet of about this size. Returns whether more remains. */
    boolean sendNext(int bytes);

    /** Whether another shard cuts its packets. It may then be asked for several at once. */
    default boolean isPulled() {
      return false;
    }
  }

  /** One link's sources of one kind of traffic. They take turns. */
  static final class Queue {
    private final Link link;
    private final Pacer pacer;
    private final Traffic traffic;
    private final LinkedHashSet<Source> sources = new LinkedHashSet<>(2);

    /** Set while the link's own pace keeps it out of the turns. */
    private boolean resting;

    Queue(Link link, Pacer pacer, Traffic traffic) {
      this.link = link;
      this.pacer = pacer;
      this.traffic = traffic;
    }
  }

  PacedSender(Loop loop, BackgroundWork background) {
    this.loop = loop;
    this.background = background;
    this.shared = new Pacer(FIRST_BYTES_PER_SECOND, loop.nanos());
    this.sharedPace = new SharedPace(shared);
    this.wake = new Alarm(loop, this::schedule);
    this.urgentWork = new LiveWork(loop, Rank.AWAITED, this::urgentStep);
  }

  /** Whether work that will make urgent traffic may go ahead without delaying what follows it. */
  public boolean hasRoom() {
    long now = loop.nanos();
    return shared.waitNanos(URGENT_LEAD_NANOS / 2, now) == 0
        && !sharedPace.areSuspectsAhead(URGENT_LEAD_NANOS / 2, now);
  }

  /** Whether this domain's own link has lately proved too thin to take a crowd's typing unpaced. */
  public boolean isThin() {
    return shared.isThin(loop.nanos());
  }

  public double bytesPerSecond() {
    return shared.bytesPerSecond();
  }

  /**
   * For a source that has asked another shard to cut its packet. It must run the result once that
   * has been sent, or never will be.
   */
  public Runnable expect(Traffic traffic, int bytes) {
    expectedBytes[traffic.getNumber()] += bytes;
    long askedNanos = loop.nanos();
    return () -> {
      expectedBytes[traffic.getNumber()] -= bytes;
      if (traffic == Traffic.URGENT) {
        long took = Math.min(MOST_EXPECTED_NANOS, loop.nanos() - askedNanos);
        pullNanos += (took - pullNanos) / 4;
      }
      schedule();
    };
  }

  /** Starts at a pace that the domain's last leader had reached. */
  public void inherit(double bytesPerSecond) {
    shared.raiseTo(bytesPerSecond, loop.nanos());
  }

  /** A domain with many peers needs a thick link for its keystrokes alone. */
  void countPeers(int peers) {
    shared.assume((double) peers * FIRST_BYTES_PER_SECOND_AND_PEER, loop.nanos());
  }

  SharedPace pacer() {
    return sharedPace;
  }

  void add(Queue queue, Source source) {
    queue.sources.add(source);
    resume(queue);
  }

  /** The queue's link may have credit again. */
  void resume(Queue queue) {
    if (!queue.resting && !queue.sources.isEmpty() && turns(queue).add(queue)) {
      schedule();
    }
  }

  void clear(Queue queue) {
    queue.sources.clear();
    turns(queue).remove(queue);
  }

  private SequencedSet<Queue> turns(Queue queue) {
    return queue.traffic == Traffic.BULK ? bulk : urgent;
  }

  private void schedule() {
    if (!urgent.isEmpty()) {
      urgentWork.request();
    }
    scheduleBulk();
  }

  private void scheduleBulk() {
    if (!workAdded && !bulk.isEmpty()) {
      workAdded = true;
      background.add(() -> workAdded = bulkStep());
    }
  }

  private boolean urgentStep() {
    long now = loop.nanos();
    if (sharedPace.isInDoubt(now)) {
      urgent.forEach(queue -> sharedPace.needed(queue.pacer, now));
    }
    boolean sent = step(urgent, URGENT_LEAD_NANOS);
    scheduleBulk(); // Bulk may have earned a turn.
    return sent;
  }

  private boolean bulkStep() {
    return step(bulk, bulkEarnedBytes > 0 ? 2 * URGENT_LEAD_NANOS : 0);
  }

  private boolean step(SequencedSet<Queue> turns, long leadNanos) {
    Queue queue = turns.isEmpty() ? null : next(turns, leadNanos);
    if (queue == null) {
      return false;
    }
    double rate = Math.min(shared.bytesPerSecond(), 4 * queue.pacer.bytesPerSecond());
    int bytes = Math.clamp((long) rate / PACKETS_PER_SECOND, LEAST_PACKET_BYTES, MOST_PACKET_BYTES);
    loop.meters().queue("pace_bytes_per_second").holds((long) shared.bytesPerSecond());
    Source source = queue.sources.removeFirst();
    bytes = source.isPulled() ? Math.max(bytes, pullBytes(queue)) : bytes;
    long before = shared.sentBytes() + expectedBytes[queue.traffic.getNumber()];
    if (source.sendNext(bytes) && queue.link.isConnected()) {
      queue.sources.add(source);
    }
    long sent = shared.sentBytes() + expectedBytes[queue.traffic.getNumber()] - before;
    bulkEarnedBytes =
        Math.clamp(bulkEarnedBytes + earned(queue, sent), -MOST_PACKET_BYTES, MOST_PACKET_BYTES);
    if (!queue.sources.isEmpty()) {
      turns.add(queue);
    }
    return true;
  }

  /** When peers have just come back, their backfill waits for what their users have open. */
  private static long earned(Queue queue, long sentBytes) {
    if (queue.traffic == Traffic.BULK) {
      return -sentBytes;
    }
    return queue.link.isJustBack() ? 0 : sentBytes / URGENT_BYTES_PER_BULK_BYTE;
  }

  /** What the paces and the peer's credit allow in the time that another shard takes. */
  private int pullBytes(Queue queue) {
    double rate =
        Math.min(shared.bytesPerSecond() / (1 + urgent.size()), queue.pacer.bytesPerSecond());
    long bytes = (long) (rate * pullNanos(queue.traffic) / SECOND);
    return (int) Math.min(Math.min(bytes, MOST_PULL_BYTES), queue.link.creditBytes(queue.traffic));
  }

  private long pullNanos(Traffic traffic) {
    return traffic == Traffic.URGENT ? pullNanos : 0;
  }

  /** Takes the queue whose turn it is out of the turns. */
  private @Nullable Queue next(SequencedSet<Queue> turns, long leadNanos) {
    long now = loop.nanos();
    long wait = shared.waitNanos(leadNanos, now);
    if (wait > 0) {
      wake.within(wait);
      return null;
    }
    Traffic traffic = turns.getFirst().traffic;
    long aheadNanos = Math.max(LEAST_EXPECTED_NANOS, pullNanos(traffic));
    if (expectedBytes[traffic.getNumber()] > shared.bytesPerSecond() * aheadNanos / SECOND) {
      return null;
    }
    while (!turns.isEmpty()) {
      Queue queue = turns.removeFirst();
      if (queue.link.hasRoom(queue.traffic)) {
        wait = queue.pacer.waitNanos(leadNanos, now);
        if (wait == 0) {
          return queue;
        }
        rest(queue, wait);
      }
    }
    return null;
  }

  private void rest(Queue queue, long nanos) {
    queue.resting = true;
    loop.schedule(
        nanos,
        () -> {
          queue.resting = false;
          resume(queue);
        });
  }
}
