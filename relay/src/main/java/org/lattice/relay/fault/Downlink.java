package org.lattice.relay.fault;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.PriorityQueue;
import java.util.function.Consumer;
import org.lattice.platform.Loop;
import org.lattice.relay.fault.Counters.Drop;

/**
 * The receiver's half of the path: waits until each copy is due, applies outages and the receiving
 * limit, and delivers. Nothing is delivered early. A quiet link delivers on time, and a busy one
 * once a tick, so that a receiver gets many frames for each write.
 */
public final class Downlink implements Carrier {
  public static final long TICK_NANOS = MILLISECONDS.toNanos(1);

  /** A copy that is crossing its link or, once admitted, queuing behind the receiving limit. */
  private record Due(long nanos, long sequence, Parcel parcel, boolean admitted)
      implements Comparable<Due> {
    @Override
    public int compareTo(Due other) {
      return nanos != other.nanos
          ? Long.compare(nanos, other.nanos)
          : Long.compare(sequence, other.sequence);
    }
  }

  private final Loop loop;
  private final Counters counters;
  private final long maxWaitingBytes;
  private final Consumer<Parcel> receiver;
  private final Outages outages;
  private final TickTimer alarm;
  private final RateLimit limit = new RateLimit();
  private final PriorityQueue<Due> waiting = new PriorityQueue<>();
  private long waitingBytes;
  private long sequence;
  private Impairment impairment = Impairment.NONE;

  /** Up to {@code maxBytes} can be on their way, and half as many held during outages. */
  public Downlink(Loop loop, Counters counters, long maxBytes, Consumer<Parcel> receiver) {
    this.loop = loop;
    this.counters = counters;
    this.maxWaitingBytes = maxBytes;
    this.receiver = receiver;
    this.outages = new Outages(counters, maxBytes / 2);
    this.alarm = new TickTimer(loop, TICK_NANOS, this::tick);
  }

  public void setFaults(Faults faults) {
    impairment = faults.impairment();
    long now = loop.nanos();
    outages.change(faults.down(), parcel -> carry(parcel, now));
  }

  @Override
  public void carry(Parcel parcel, long arrivalNanos) {
    if (waitingBytes + parcel.weight() > maxWaitingBytes) {
      counters.dropped(Drop.MEMORY_LIMIT);
      return;
    }
    await(parcel, arrivalNanos, false);
    alarm.ringAt(arrivalNanos);
  }

  private void await(Parcel parcel, long untilNanos, boolean admitted) {
    waiting.add(new Due(untilNanos, sequence++, parcel, admitted));
    waitingBytes += parcel.weight();
  }

  private void tick() {
    long now = loop.nanos();
    for (Due due = waiting.peek(); due != null; due = waiting.peek()) {
      if (due.nanos() > now) {
        alarm.ringAt(due.nanos());
        return;
      }
      waiting.remove();
      waitingBytes -= due.parcel().weight();
      advance(due);
    }
  }

  private void advance(Due due) {
    Parcel parcel = due.parcel();
    // The sender is checked again because an outage also stops what was already on its way.
    if (outages.stops(parcel.to(), parcel) || outages.stops(parcel.from(), parcel)) {
      return;
    }
    if (due.admitted() || Double.isInfinite(impairment.mbitS())) {
      receiver.accept(parcel);
      return;
    }
    long receivedNanos = limit.pass(parcel.to(), parcel, due.nanos(), impairment.mbitS());
    if (receivedNanos == RateLimit.DROPPED) {
      counters.dropped(Drop.RECEIVE_LIMIT);
    } else {
      await(parcel, receivedNanos, true);
    }
  }
}
