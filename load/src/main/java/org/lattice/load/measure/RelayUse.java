package org.lattice.load.measure;

import java.util.Map;
import java.util.TreeMap;

/**
 * What domains sent to the relay, copies included, and how many frames it dropped for each reason.
 */
public record RelayUse(long bytes, long frames, Map<String, Long> dropped) {
  public static final RelayUse NONE = new RelayUse(0, 0, Map.of());

  public RelayUse plus(RelayUse other) {
    return add(other, 1);
  }

  public RelayUse minus(RelayUse other) {
    return add(other, -1);
  }

  private RelayUse add(RelayUse other, int sign) {
    var sum = new TreeMap<>(dropped);
    other.dropped.forEach((reason, count) -> sum.merge(reason, sign * count, Long::sum));
    sum.values().removeIf(count -> count == 0);
    return new RelayUse(bytes + sign * other.bytes, frames + sign * other.frames, sum);
  }
}
