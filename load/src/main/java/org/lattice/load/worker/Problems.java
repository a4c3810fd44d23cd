package org.lattice.load.worker;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.lattice.load.support.BenchException;

/** What went wrong for a worker's clients. Thread safe. */
final class Problems {
  private static final int MAX_PROBLEMS = 10;
  private static final int MAX_REASONS = 50;

  private final List<String> problems = new ArrayList<>();
  private final Map<String, Long> disconnects = new TreeMap<>();
  private boolean measuring;
  private @Nullable String fatal;

  /** From now on the run has figures to lose, so it goes on to its report if it can. */
  synchronized void beginMeasuring() {
    measuring = true;
  }

  /** Something that no scenario should cause. It fails the run, and during set-up ends it. */
  synchronized void problem(String what) {
    note(what, !measuring);
  }

  /** A problem that leaves work undone for which the run waits. */
  synchronized void fatal(String what) {
    note(what, true);
  }

  private void note(String what, boolean endsRun) {
    if (endsRun && fatal == null) {
      fatal = what;
    }
    if (problems.size() < MAX_PROBLEMS) {
      problems.add(what);
      WorkerMain.log(what);
    }
  }

  /** Expected under faults, so only counted. */
  synchronized void disconnected(String reason) {
    String kind = reason.replaceAll("\\d+", "N");
    boolean fits = disconnects.size() < MAX_REASONS || disconnects.containsKey(kind);
    if (disconnects.merge(fits ? kind : "other", 1L, Long::sum) == 1) {
      WorkerMain.log("a first disconnect of its kind: " + reason);
    }
  }

  synchronized void failIfFatal() {
    if (fatal != null) {
      throw new BenchException(fatal);
    }
  }

  synchronized List<String> problems() {
    return List.copyOf(problems);
  }

  synchronized Map<String, Long> disconnects() {
    return new TreeMap<>(disconnects);
  }
}
