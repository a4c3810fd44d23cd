package org.lattice.domain.link;

import static org.lattice.domain.schedule.Nanos.SECOND;

/** The recent rate of a stream of bytes. Each byte's weight fades exponentially. */
final class Throughput {
  private final double memoryNanos;
  private double bytes;
  private long lastNanos;

  Throughput(long memoryNanos, long now) {
    this.memoryNanos = memoryNanos;
    this.lastNanos = now;
  }

  void add(long more, long now) {
    bytes = faded(now) + more;
    lastNanos = now;
  }

  double bytesPerSecond(long now) {
    return faded(now) * SECOND / memoryNanos;
  }

  private double faded(long now) {
    double age = (now - lastNanos) / memoryNanos;
    // The start of the series of e to the age. It is cheap, and the same on every machine.
    return bytes / (1 + age * (1 + age * (0.5 + age / 6)));
  }
}
