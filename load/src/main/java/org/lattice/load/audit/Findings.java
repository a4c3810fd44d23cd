package org.lattice.load.audit;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.errorprone.annotations.FormatMethod;
import com.google.errorprone.annotations.FormatString;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.lattice.load.measure.Promise;
import org.lattice.load.measure.Verdict;

/** Counts the checks of each promise, and its breaches. Thread safe. */
public final class Findings {
  private static final class Tally {
    final LongAdder checked = new LongAdder();
    final List<String> examples = new ArrayList<>();
    long broken;
  }

  private final Map<Promise, Tally> tallies =
      new EnumMap<>(Maps.toMap(EnumSet.allOf(Promise.class), _ -> new Tally()));

  /** Counts a check. If this returns true, the caller describes the breach to {@link #broken}. */
  boolean fails(Promise promise, boolean held) {
    tally(promise).checked.increment();
    return !held;
  }

  @FormatMethod
  synchronized void broken(
      Promise promise, String conversation, @FormatString String how, @Nullable Object... values) {
    Tally tally = tally(promise);
    if (tally.broken++ < Verdict.MAX_EXAMPLES) {
      tally.examples.add(conversation + ": " + how.formatted(values));
    }
  }

  public synchronized Map<Promise, Verdict> verdicts() {
    var verdicts = new EnumMap<Promise, Verdict>(Promise.class);
    for (Promise promise : Promise.values()) {
      Tally tally = tally(promise);
      verdicts.put(
          promise, new Verdict(tally.checked.sum(), tally.broken, List.copyOf(tally.examples)));
    }
    return verdicts;
  }

  private Tally tally(Promise promise) {
    return requireNonNull(tallies.get(promise));
  }
}
