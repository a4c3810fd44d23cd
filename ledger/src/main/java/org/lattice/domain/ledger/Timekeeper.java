package org.lattice.domain.ledger;

import static org.lattice.domain.schedule.Nanos.MILLI;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Limits;
import org.lattice.domain.proto.LedgerProto.Order;
import org.lattice.domain.proto.LedgerProto.RecencyRow;
import org.lattice.platform.Loop;
import org.lattice.trust.proto.TrustProto.ClockCorrection;
import org.lattice.trust.proto.TrustProto.Vouching;

/**
 * The leader's times for what it logs. Inboxes sort by <i>recency</i>, which counts milliseconds on
 * a scale of this domain's own and never goes back. Another host's entry is placed on it by its age
 * on that host's clock, so neither clock need be right.
 */
public final class Timekeeper {
  /** No recency is given out that is this far past the last one stored. */
  private static final long RESERVED_MILLIS = 60_000;

  /** A packet that seems this much slower than the quickest shows that the clock was changed. */
  private static final long JITTER_MILLIS = 1000;

  private static final int MOST_STARTS = 1024;

  private final Loop loop;
  private final String domain;
  private final KeyClock keyClock;
  private final ClockWatch watch;
  private final WrongClocks wrongClocks;
  private final Rounds rounds;
  private final long startNanos;

  /** It moves only to {@linkplain #follow follow} another shard. */
  private volatile long startRecency;

  /** Where leaders began. Just below each, the scale skips what the leader before had reserved. */
  private volatile List<Long> starts;

  private long reservedRecency;

  /** What to add to each peer's clock to get recency. Only trusted domains are heard. */
  private final Map<String, Long> offsets = new ConcurrentHashMap<>();

  public Timekeeper(Loop loop, Ledger ledger, Rounds rounds) {
    this.loop = loop;
    this.domain = ledger.domain();
    this.keyClock = ledger.keyClock();
    this.watch = new ClockWatch(loop, ledger, rounds);
    this.wrongClocks = new WrongClocks(loop, ledger, rounds);
    this.rounds = rounds;
    byte[] stored = ledger.store().get(Keys.RECENCY.of());
    RecencyRow row = Stored.parse(RecencyRow.parser(), stored == null ? Keys.NOTHING : stored);
    this.startNanos = loop.nanos();
    this.startRecency = 1 + row.getReserved() + Math.max(0, loop.wallMillis() - row.getWallMs());
    this.starts = withStart(row.getStartsList(), startRecency);
  }

  private static List<Long> withStart(List<Long> earlier, long start) {
    List<Long> all = new ArrayList<>(earlier);
    all.add(start);
    return List.copyOf(all.subList(Math.max(0, all.size() - MOST_STARTS), all.size()));
  }

  /** Skips ahead to where another shard's scale has been seen, so that all have the same. */
  public void follow(long othersNow) {
    long ahead = othersNow - now();
    if (ahead <= 0) {
      return;
    }
    startRecency = othersNow - (loop.nanos() - startNanos) / MILLI;
    offsets.replaceAll((_, offset) -> offset + ahead);
    if (ahead > RESERVED_MILLIS / 2) {
      starts = withStart(starts, othersNow);
    }
  }

  /** Takes the clock of a peer's packet, before its segments. */
  public void heard(String peer, long clockMillis) {
    if (clockMillis <= 0 || clockMillis > Limits.MAX_INTEGER) {
      return;
    }
    witness(clockMillis);
    long offset = now() - clockMillis;
    Long known = offsets.get(peer);
    if (known == null || offset < known || offset > known + JITTER_MILLIS) {
      offsets.put(peer, offset);
    }
  }

  /** Takes a peer's clock as a check of our own. */
  public void witness(long clockMillis) {
    if (keyClock.witness(clockMillis)) {
      watch.agreed();
    }
  }

  /** Takes a hosted shard's corrections, since a peer keeps only one list for this domain. */
  public void adopt(List<ClockCorrection> corrections) {
    corrections.forEach(watch::adopt);
  }

  /** Gives a hosted delta its times, after its conversation's last key time. */
  public Order.Builder stamp(Order.Builder order, long lastKeyMillis) {
    watch.stamped(keyClock.stamp(order, lastKeyMillis));
    wrongClocks.note(order.getTimeMs());
    return order.setRecency(reserve());
  }

  public WrongClocks wrongClocks() {
    return wrongClocks;
  }

  /**
   * The corrections of this domain's clock, signed, or null. The same instance until they change.
   */
  public @Nullable Vouching corrections() {
    return watch.statement();
  }

  /** Of a host's entry, on any thread. Call {@link #reserve} between this and logging it. */
  public long recency(String host, long timeMillis) {
    // Our own entries come this way after a restore.
    return host.equals(domain) || offsets.containsKey(host) ? estimate(host, timeMillis) : now();
  }

  /** As {@link #recency}, but a host that has not been heard is taken to have our clock. */
  public long estimate(String host, long timeMillis) {
    long now = now();
    long offset = offsets.getOrDefault(host, now - loop.wallMillis());
    long recency = timeMillis + offset;
    List<Long> skips = starts;
    for (int i = skips.size() - 1; i >= 0 && recency < skips.get(i); i--) {
      recency -= 1 + RESERVED_MILLIS;
    }
    return Math.clamp(recency, 1, now);
  }

  /** A host that has not been heard is taken to have our clock. */
  public long onOwnClock(String host, long timeMillis) {
    Long offset = offsets.get(host);
    return offset == null ? timeMillis : timeMillis + offset - now() + loop.wallMillis();
  }

  /** Empty if the host has not been heard. */
  public OptionalLong clockOf(String host) {
    Long offset = offsets.get(host);
    return offset == null ? OptionalLong.empty() : OptionalLong.of(now() - offset);
  }

  /** Lets every recency up to the present one be logged, and returns that. */
  public long reserve() {
    long now = now();
    if (now > reservedRecency) {
      reservedRecency = now + RESERVED_MILLIS;
      RecencyRow row =
          RecencyRow.newBuilder()
              .setReserved(reservedRecency)
              .setWallMs(loop.wallMillis())
              .addAllStarts(starts)
              .build();
      rounds.addUnhurried(Stored.write(Stored.put(Keys.RECENCY.of(), row.toByteString())), null);
    }
    return now;
  }

  /** The present, on the scale. It may be logged only by way of {@link #reserve}. */
  public long now() {
    return startRecency + (loop.nanos() - startNanos) / MILLI;
  }
}
