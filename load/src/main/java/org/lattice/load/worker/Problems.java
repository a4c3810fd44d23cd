package org.lattice.load.worker;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.lattice.load.support.BenchException;

/** What went wrong for a worker's clients. Thread safe. */
final class Problems {
  private static final int MAX_PROBLEMS = 10;
  private static final int MAX_REASONS = 50;

  private final List<String> problems = new ArrayList<>();
  private final Map<String, Long> disconnects = new TreeMap<>();

  /** Something that no scenario should cause. It fails the run. */
  synchronized void problem(String what) {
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

  synchronized void failOnProblem() {
    if (!problems.isEmpty()) {
      throw new BenchException(problems.getFirst());
    }
  }

  synchronized List<String> problems() {
    return List.copyOf(problems);
  }

  synchronized Map<String, Long> disconnects() {
    return new TreeMap<>(disconnects);
  }
}
