package org.lattice.domain.ledger;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.lattice.platform.Store;
import org.lattice.protocol.HostClock;
import org.lattice.trust.proto.TrustProto.ClockCorrection;

/**
 * A time during which this domain's key time lags behind its clock.
 *
 * @param fromKeyMillis no entry of that time has an earlier key time
 * @param believedMillis a late reading of the clock
 */
record Lag(long fromKeyMillis, long believedMillis) {
  static @Nullable Lag stored(Store store) {
    byte[] row = store.get(Keys.LAG.of());
    return row == null
        ? null
        : new Lag(ByteBuffer.wrap(row).getLong(), ByteBuffer.wrap(row).getLong(Long.BYTES));
  }

  ByteString row() {
    return Stored.wrap(
        ByteBuffer.allocate(2 * Long.BYTES).putLong(fromKeyMillis).putLong(believedMillis).array());
  }

  /** The same, with another reading. */
  Lag at(long millis) {
    return new Lag(fromKeyMillis, millis);
  }

  /**
   * What follows if the clock is right now. Null unless it has gone back. A true lag only grows
   * until key time catches up, so the present one bounds the earlier.
   */
  @Nullable ClockCorrection correction(KeyClock clock) {
    if (clock.wallMillis() >= believedMillis - 2 * KeyClock.SLACK_MILLIS) {
      return null;
    }
    return ClockCorrection.newBuilder()
        .setFromKeyMs(fromKeyMillis)
        .setToKeyMs(clock.latestKeyMillis() + HostClock.KEY_STEP_MILLIS)
        .setMostLagMs(Math.max(0, clock.lagMillis()))
        .build();
  }
}
