package org.lattice.platform;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * How much of its {@link Slack} one loop spends. Waiting saves processor time and nothing else, so
 * an idle loop acts at once, and one spends it all when live work fills it or its node's cores.
 */
public final class Thrift {
  /** Between these shares of live work, it goes from none to all. */
  private static final double EASY_SHARE = 0.1;

  private static final double BUSY_SHARE = 0.6;

  private final Loop loop;
  private final LongSupplier liveNanos;
  private volatile Cores cores = new Cores(1);
  private volatile double liveShare;

  /** Made on the loop, whose thread's time it reads. */
  private @Nullable Load load;

  /** The cores that a node's loops share. Thread safe. */
  public static final class Cores {
    private final int count;
    private final List<Thrift> loops = new CopyOnWriteArrayList<>();

    /** One of several is for the collector, the compiler and the disks. */
    public Cores(int count) {
      this.count = Math.max(1, count - 1);
    }

    public void add(Loop loop) {
      Thrift thrift = loop.agenda().thrift();
      thrift.cores = this;
      loops.add(thrift);
    }

    private double liveShare() {
      double sum = 0;
      for (Thrift loop : loops) {
        sum += loop.liveShare;
      }
      return sum / count;
    }
  }

  Thrift(Loop loop, LongSupplier liveNanos) {
    this.loop = loop;
    this.liveNanos = liveNanos;
  }

  /**
   * The share of a core that live work has lately had on this loop, from 0 to 1. Neither waiting
   * for a core nor work that can be put off counts.
   */
  public double liveShare() {
    load = load == null ? new Load(loop, liveNanos) : load;
    double share = load.share();
    if (share != liveShare) {
      liveShare = share;
    }
    return share;
  }

  /** How long an update should wait there now. */
  public long slackNanos(Slack place) {
    double share = Math.max(liveShare(), cores.liveShare());
    double spent = Math.clamp((share - EASY_SHARE) / (BUSY_SHARE - EASY_SHARE), 0, 1);
    return (long) (spent * place.mostNanos());
  }
}
