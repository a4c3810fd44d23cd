package org.lattice.relay.fault;

import java.util.SplittableRandom;
import org.lattice.platform.Loop;
import org.lattice.relay.fault.Counters.Drop;

/** The sender's half of the path: its outage, its sending limit, then loss, copies and delay. */
public final class Uplink {
  private static final double NANOS_PER_MILLI = 1e6;

  private final Loop loop;
  private final Counters counters;
  private final Carrier carrier;
  private final Outages outages;
  private final RateLimit limit = new RateLimit();
  private final SplittableRandom random;
  private final long burstSeed;
  private Impairment impairment = Impairment.NONE;

  public Uplink(Loop loop, Counters counters, long maxHeldBytes, Carrier carrier) {
    this.loop = loop;
    this.counters = counters;
    this.carrier = carrier;
    this.outages = new Outages(counters, maxHeldBytes);
    this.random = new SplittableRandom(loop.random().nextLong());
    this.burstSeed = random.nextLong();
  }

  public void setFaults(Faults faults) {
    impairment = faults.impairment();
    outages.change(faults.down(), this::transmit);
  }

  /** Sends one copy. Each call with the same parcel meets its own fate. */
  public void send(Parcel parcel) {
    counters.accepted(parcel);
    transmit(parcel);
  }

  private void transmit(Parcel parcel) {
    if (outages.stops(parcel.from(), parcel)) {
      return;
    }
    long sentNanos = limit.pass(parcel.from(), parcel, loop.nanos(), impairment.mbitS());
    if (sentNanos == RateLimit.DROPPED) {
      counters.dropped(Drop.SEND_LIMIT);
    } else if (isLost(parcel, sentNanos)) {
      counters.dropped(Drop.LOSS);
    } else {
      carrier.carry(parcel, sentNanos + drawDelayNanos(parcel));
      if (random.nextDouble() < impairment.duplicate()) {
        carrier.carry(parcel, sentNanos + drawDelayNanos(parcel));
      }
    }
  }

  private boolean isLost(Parcel parcel, long sentNanos) {
    Impairment.Loss loss = impairment.loss();
    if (loss.burstMs() == 0) {
      return random.nextDouble() < loss.probability();
    }
    // A slot's draw is a function of the direction and the slot, so links need no state.
    long slot = Math.floorDiv(sentNanos, nanos(loss.burstMs()));
    long direction = mix(mix(burstSeed + parcel.from().hashCode()) + parcel.to().hashCode());
    return new SplittableRandom(direction + slot).nextDouble() < loss.probability();
  }

  private long drawDelayNanos(Parcel parcel) {
    double millis = impairment.delays().millisBetween(parcel.from(), parcel.to());
    millis += random.nextDouble() * impairment.jitterMs();
    if (random.nextDouble() < impairment.reorder().probability()) {
      millis += impairment.reorder().ms();
    }
    return nanos(millis);
  }

  private static long mix(long value) {
    return new SplittableRandom(value).nextLong();
  }

  private static long nanos(double millis) {
    return (long) Math.ceil(millis * NANOS_PER_MILLI);
  }
}
