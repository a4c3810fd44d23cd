package org.lattice.load.scenario;

import java.util.Arrays;
import java.util.List;

/**
 * How a client types.
 *
 * @param rate actions a second within a burst; 0 for a client that only reads
 * @param mix a weight for each {@link ActionKind}, in order
 */
public record Typing(
    double rate,
    double burst,
    double pauseSeconds,
    boolean shared,
    List<Double> mix,
    int span,
    String alphabet) {
  public static final String DEFAULT_ALPHABET = "abcdefghijklmnopqrstuvwxyz     ";
  static final int DEFAULT_SPAN = 60;
  static final List<Double> DEFAULT_MIX =
      Arrays.stream(ActionKind.values()).map(kind -> kind.defaultWeight).toList();

  /** A default typist, as filling uses. Filling is closed loop, so the rate has no effect. */
  public static Typing filler(boolean shared) {
    return new Typing(1, 1, 0, shared, DEFAULT_MIX, DEFAULT_SPAN, DEFAULT_ALPHABET);
  }

  public boolean types() {
    return rate > 0;
  }

  public boolean changesParticipants() {
    return types() && mix.getLast() > 0;
  }
}
