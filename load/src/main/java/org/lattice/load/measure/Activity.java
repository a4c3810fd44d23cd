package org.lattice.load.measure;

import java.util.concurrent.atomic.AtomicLong;

/** What some clients did in one phase, and how long they waited. One thread at a time. */
public record Activity(AtomicLong deltas, Latencies scheduleLag, Latencies saved, Latencies open) {
  public static Activity empty() {
    return new Activity(new AtomicLong(), new Latencies(), new Latencies(), new Latencies());
  }

  public long actions() {
    return scheduleLag.samples();
  }

  public Activity add(Activity other) {
    deltas.addAndGet(other.deltas.get());
    scheduleLag.add(other.scheduleLag);
    saved.add(other.saved);
    open.add(other.open);
    return this;
  }
}
