package org.lattice.network.monitor;

import static java.util.stream.Collectors.toSet;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs each problem once when it has lasted from one look to the next, and once when it ends. */
public final class ProblemLog {
  private static final Logger LOG = LoggerFactory.getLogger("problems");

  private final Set<String> logged = new LinkedHashSet<>();
  private Set<String> seenBefore = Set.of();

  public void update(List<Problem> problems) {
    for (Problem problem : problems) {
      if (seenBefore.contains(problem.subject()) && logged.add(problem.subject())) {
        LOG.warn("Problem: {}", problem.text());
      }
    }
    seenBefore = problems.stream().map(Problem::subject).collect(toSet());
    for (String subject : List.copyOf(logged)) {
      if (!seenBefore.contains(subject)) {
        logged.remove(subject);
        LOG.info("No longer a problem: {}", subject);
      }
    }
  }
}
