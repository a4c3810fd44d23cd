package org.lattice.platform.meter;

/** A count that only rises. */
public final class Counter {
  private final String help;
  private long value;

  Counter(String help) {
    this.help = help;
  }

  public void add(long amount) {
    value += amount;
  }

  public long value() {
    return value;
  }

  public String help() {
    return help;
  }
}
