package org.lattice.platform.meter;

/** What a queue holds, and how much it has dropped or set aside for later. */
public final class QueueMeter {
  private long held;
  private long dropped;
  private long parked;

  QueueMeter() {}

  /** In the unit that the queue's name gives. */
  public void holds(long amount) {
    held = amount;
  }

  public void drop(long amount) {
    dropped += amount;
  }

  public void park(long amount) {
    parked += amount;
  }

  void add(QueueMeter other) {
    held += other.held;
    dropped += other.dropped;
    parked += other.parked;
  }

  public long held() {
    return held;
  }

  public long dropped() {
    return dropped;
  }

  public long parked() {
    return parked;
  }
}
