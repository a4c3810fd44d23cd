package org.lattice.relay.fault;

import com.google.common.primitives.ImmutableIntArray;
import org.lattice.relay.proto.ImpairmentSettings;

/**
 * What the links do to frames: the {@code relay} object of scenarios/FORMAT.md.
 *
 * @param duplicate the probability of a second, independently delayed copy
 * @param mbitS each domain's sending limit and its receiving limit; infinity for none
 */
public record Impairment(
    LinkDelays delays,
    double jitterMs,
    Loss loss,
    double duplicate,
    Reorder reorder,
    double mbitS) {
  private static final double MAX_MILLIS = 600_000;
  private static final double MIN_MBIT_S = 0.001;

  public static final Impairment NONE =
      new Impairment(
          LinkDelays.NONE, 0, new Loss(0, 0), 0, new Reorder(0, 0), Double.POSITIVE_INFINITY);

  /** Loses single frames or, if {@code burstMs} is positive, whole slots of time that long. */
  public record Loss(double probability, double burstMs) {
    public Loss {
      requireProbability("loss", probability);
      requireMillis("loss_burst_ms", burstMs);
    }
  }

  /** A further delay for some frames. */
  public record Reorder(double probability, double ms) {
    public Reorder {
      requireProbability("reorder", probability);
      requireMillis("reorder_ms", ms);
    }
  }

  public Impairment {
    requireMillis("jitter_ms", jitterMs);
    requireProbability("duplicate", duplicate);
    require("mbit_s", mbitS, MIN_MBIT_S, Double.POSITIVE_INFINITY);
  }

  /** Throws IllegalArgumentException for a value out of range. */
  public static Impairment decode(ImpairmentSettings settings) {
    return new Impairment(
        new LinkDelays(
            settings.getDomainsList(), ImmutableIntArray.copyOf(settings.getDelayMsList())),
        settings.getJitterMs(),
        new Loss(settings.getLoss(), settings.getLossBurstMs()),
        settings.getDuplicate(),
        new Reorder(settings.getReorder(), settings.getReorderMs()),
        settings.getMbitS());
  }

  public ImpairmentSettings encode() {
    return ImpairmentSettings.newBuilder()
        .addAllDomains(delays.domains())
        .addAllDelayMs(delays.millis())
        .setJitterMs(jitterMs)
        .setLoss(loss.probability())
        .setLossBurstMs(loss.burstMs())
        .setDuplicate(duplicate)
        .setReorder(reorder.probability())
        .setReorderMs(reorder.ms())
        .setMbitS(mbitS)
        .build();
  }

  static void requireMillis(String name, double value) {
    require(name, value, 0, MAX_MILLIS);
  }

  private static void requireProbability(String name, double value) {
    require(name, value, 0, 1);
  }

  private static void require(String name, double value, double min, double max) {
    if (Double.isNaN(value) || value < min || value > max) {
      throw new IllegalArgumentException(
          name + " is " + value + "; it must be from " + min + " to " + max);
    }
  }
}
