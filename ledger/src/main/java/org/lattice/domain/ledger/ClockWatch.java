package org.lattice.domain.ledger;

import static org.lattice.domain.ledger.KeyClock.SLACK_MILLIS;
import static org.lattice.domain.schedule.Nanos.MILLI;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.proto.LedgerProto.Order;
import org.lattice.platform.Loop;
import org.lattice.protocol.HostClock;
import org.lattice.trust.proto.TrustProto.ClockCorrection;
import org.lattice.trust.proto.TrustProto.Vouching;

/**
 * Watches over the shown times that this domain has {@linkplain HostClock marked} while its key
 * time lagged. If a peer agrees with an earlier reading of the clock, it corrects them.
 */
final class ClockWatch {
  /** They must fit a vouching. Past this many, the oldest two become one. */
  private static final int MOST_CORRECTIONS = 256;

  private final Loop loop;
  private final Ledger ledger;
  private final KeyClock keyClock;
  private final Rounds rounds;
  private final List<ClockCorrection> corrections;
  private @Nullable Vouching signed;

  /** Null while key time keeps up. */
  private @Nullable Lag lag;

  /** When its reading was taken. */
  private long readNanos;

  private long loggedMillis;

  ClockWatch(Loop loop, Ledger ledger, Rounds rounds) {
    this.loop = loop;
    this.ledger = ledger;
    this.keyClock = ledger.keyClock();
    this.rounds = rounds;
    this.corrections = new ArrayList<>(ledger.hostClocks().own());
    this.lag = Lag.stored(ledger.store());
    this.readNanos = loop.nanos();
  }

  /** Call it before the order is logged. */
  void stamped(Order.Builder order) {
    long shown = order.getTimeMs();
    if (!HostClock.isMarked(shown, order.getKeyTimeMs())) {
      return;
    }
    if (lag == null || order.getKeyTimeMs() < lag.fromKeyMillis()) {
      long reading = lag == null ? shown : Math.max(shown, expectedMillis(lag));
      loggedMillis = 0;
      // Another node's count may be a little behind.
      believe(new Lag(order.getKeyTimeMs() - HostClock.KEY_STEP_MILLIS, reading));
    } else if (shown > lag.believedMillis() + SLACK_MILLIS) {
      believe(lag.at(Math.max(shown, expectedMillis(lag))));
    }
  }

  /** A peer's clock agrees with ours. */
  void agreed() {
    Lag known = lag;
    if (known == null) {
      return;
    }
    ClockCorrection correction = known.at(expectedMillis(known)).correction(keyClock);
    if (correction != null) {
      add(correction);
    }
    if (keyClock.lagMillis() > SLACK_MILLIS) {
      believe(known.at(keyClock.wallMillis()));
    } else {
      lag = null;
      loggedMillis = 0;
      rounds.addUnhurried(Stored.write(Stored.delete(Keys.LAG.of())), null);
    }
  }

  void adopt(ClockCorrection other) {
    if (corrections.stream()
        .noneMatch(
            known ->
                known.getFromKeyMs() <= other.getFromKeyMs()
                    && known.getToKeyMs() >= other.getToKeyMs()
                    && known.getMostLagMs() <= other.getMostLagMs())) {
      add(other);
    }
  }

  /** The corrections under the key in use, or null. The same instance until either changes. */
  @Nullable Vouching statement() {
    if (!corrections.isEmpty()
        && (signed == null || !signed.getHostInfo().equals(ledger.signers().own().info()))) {
      signed = ledger.hostClocks().sign(corrections);
    }
    return signed;
  }

  private long expectedMillis(Lag known) {
    return known.believedMillis() + (loop.nanos() - readNanos) / MILLI;
  }

  /** The next leader must know the reading, to notice that its own clock is earlier. */
  private void believe(Lag now) {
    lag = now;
    readNanos = loop.nanos();
    if (Math.abs(now.believedMillis() - loggedMillis) > SLACK_MILLIS) {
      loggedMillis = now.believedMillis();
      rounds.addUnhurried(Stored.write(Stored.put(Keys.LAG.of(), now.row())), null);
    }
  }

  private void add(ClockCorrection correction) {
    corrections.add(correction);
    if (corrections.size() > MOST_CORRECTIONS) {
      ClockCorrection oldest = corrections.removeFirst();
      ClockCorrection next = corrections.getFirst();
      corrections.set(
          0,
          next.toBuilder()
              .setFromKeyMs(Math.min(oldest.getFromKeyMs(), next.getFromKeyMs()))
              .setToKeyMs(Math.max(oldest.getToKeyMs(), next.getToKeyMs()))
              .setMostLagMs(Math.min(oldest.getMostLagMs(), next.getMostLagMs()))
              .build());
    }
    signed = null;
    Vouching row = Vouching.newBuilder().addAllCorrections(corrections).build();
    rounds.add(Stored.write(Stored.put(Keys.CORRECTIONS.of(ledger.domain()), row.toByteString())));
  }
}
