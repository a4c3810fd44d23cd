package org.lattice.domain.admin;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.protobuf.ByteString;
import java.util.List;
import org.lattice.domain.account.AccountChange;
import org.lattice.domain.account.Expiries;
import org.lattice.domain.ledger.KeyClock;
import org.lattice.domain.service.Services;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;

/**
 * While this node leads the root, logs the end of each token whose time has come. So it reaches
 * every shard, socket and stream as a revocation does.
 */
public final class Expirer {
  private static final int MOST_PER_ENTRY = 64;
  private static final long REST_NANOS = 10 * MILLI;
  private static final long REWIND_NANOS = 600 * SECOND;

  private static final long MOST_JUMP_MILLIS = 3_600_000;

  private final Services services;
  private final Alarm next;
  private boolean leading;

  /** Nothing earlier is left. The store is slow to pass over rows that it has deleted. */
  private long doneMillis;

  /** When it last began at the start, where a node with a slow clock may have added a row. */
  private long rewoundNanos;

  public Expirer(Services services) {
    this.services = services;
    this.next = new Alarm(services.loop(), this::step);
  }

  public void setLeading(boolean now) {
    leading = now && services.ledger().shard() == ShardMap.ROOT;
    if (leading) {
      next.roughlyWithin(SECOND);
    }
  }

  private void step() {
    if (!leading) {
      return;
    }
    Loop loop = services.loop();
    if (loop.nanos() - rewoundNanos > REWIND_NANOS) {
      rewoundNanos = loop.nanos();
      doneMillis = 0;
    }
    // An end is for ever, so it does not follow a clock that has jumped. Each node refuses the
    // token by its own clock meanwhile.
    KeyClock clock = services.ledger().keyClock();
    long now =
        Math.min(
            loop.wallMillis(),
            Math.max(clock.steadyMillis(), clock.provenMillis()) + MOST_JUMP_MILLIS);
    List<ByteString> due = Expiries.due(services.ledger().store(), doneMillis, now, MOST_PER_ENTRY);
    if (due.isEmpty()) {
      doneMillis = now;
      next.roughlyWithin(SECOND);
      return;
    }
    AccountChange change = AccountLog.begin(services);
    due.forEach(key -> Expiries.end(change, key));
    change.letShardsLag(); // Nobody waits for an answer, and the next tokens must not either.
    var _ =
        AccountLog.commit(services, change)
            .whenComplete((_, failure) -> next.within(failure == null ? REST_NANOS : SECOND));
  }
}
