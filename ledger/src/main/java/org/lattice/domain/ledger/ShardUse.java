package org.lattice.domain.ledger;

import static org.lattice.domain.schedule.Nanos.SECOND;

import org.lattice.domain.proto.LedgerProto.Round;
import org.lattice.domain.proto.ShardProto.CopyReport;
import org.lattice.domain.shard.KeyRange;
import org.lattice.platform.DurableStore;
import org.lattice.platform.Loop;
import org.lattice.protocol.Segment;

/** Measures what decides whether a shard is split: how much is typed in it, and its size. */
public final class ShardUse implements Ledger.Listener {
  /** Older history is being caught up with, which ends by itself. Hosts' clocks differ too. */
  private static final long LIVE_MILLIS = 120_000;

  private final Loop loop;
  private final Ledger ledger;

  private CopyReport measured = CopyReport.getDefaultInstance();
  private long measuredNanos;
  private long roundMillis;
  private long edits;

  public ShardUse(Loop loop, Ledger ledger) {
    this.loop = loop;
    this.ledger = ledger;

    this.measuredNanos = loop.nanos() - SECOND;
    ledger.listen(this);
  }

  @Override
  public void applying(Round round) {
    roundMillis = round.getTimeMs();
  }

  @Override
  public void appended(ConversationCopy copy, Segment segment) {
    if (roundMillis - copy.timeMillis < LIVE_MILLIS) {
      // A followed segment that ends now may begin years ago.
      edits += copy.hosted() ? segment.size() : 1;
    }
  }

  /** The part of a copy's report that it knows, at most a second old. */
  public CopyReport report(DurableStore store) {
    long passed = loop.nanos() - measuredNanos;
    if (passed >= SECOND) {
      measured =
          CopyReport.newBuilder()
              .setEditsPerSecond(Math.toIntExact(edits * SECOND / passed))
              .setBloated(!ledger.keys().equals(KeyRange.ALL) && HeldRows.isBloated(store))
              .setBytes(store.tableBytes())
              .build();
      measuredNanos += passed;
      edits = 0;
    }
    return measured;
  }
}
