package org.lattice.load.measure;

/**
 * Waits of one phase that only the final histories can tell. One thread at a time.
 *
 * @param local until another client of the typist's own domain holds an action
 * @param neverLeft the deliveries whose typist, host and viewer had never been cut off, once some
 *     other domain had
 * @param openCurrent from asking to open until holding the version that the host then had
 */
public record AuditedWaits(Latencies local, Latencies neverLeft, Latencies openCurrent) {
  public static AuditedWaits empty() {
    return new AuditedWaits(new Latencies(), new Latencies(), new Latencies());
  }

  public AuditedWaits add(AuditedWaits other) {
    local.add(other.local);
    neverLeft.add(other.neverLeft);
    openCurrent.add(other.openCurrent);
    return this;
  }
}
