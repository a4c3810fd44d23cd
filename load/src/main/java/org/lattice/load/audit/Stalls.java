package org.lattice.load.audit;

import java.util.List;
import java.util.Locale;
import org.lattice.load.plan.ClientPlan;
import org.lattice.load.scenario.Scenario;

/**
 * Finds viewers who stay behind what their host has ordered, while it and their own domain are
 * well. A percentile would hide one node's. Thread safe.
 */
public final class Stalls {
  private final Audit.Subject subject;
  private final Scenario scenario;
  private final Ailments ailments;
  private final long mostMicros;
  private long count;
  private long longestMicros;
  private String longest = "";

  Stalls(Audit.Subject subject) {
    this.subject = subject;
    this.scenario = subject.plan().scenario();
    this.ailments = new Ailments(scenario, subject.timeline());
    this.mostMicros = Math.round(scenario.behindSeconds() * 1e6);
  }

  /** A viewer who has had a document since {@code openMicros} is shown this version only now. */
  void shown(History history, ClientPlan viewer, long openMicros, int version, long micros) {
    if (version > history.version() || !subject.plan().isMeasured(viewer)) {
      return;
    }
    long ordered = (history.wallMillisAt(version) - subject.originWallMillis()) * 1000;
    long from = Math.max(ordered, openMicros);
    if (micros - from > mostMicros) {
      long behind = ailments.longestWellMicros(history.plan(), viewer.domain(), from, micros);
      if (behind > mostMicros) {
        note(history, viewer, behind, micros);
      }
    }
  }

  private synchronized void note(History history, ClientPlan viewer, long behind, long micros) {
    count++;
    if (behind > longestMicros) {
      longestMicros = behind;
      longest =
          String.format(
              Locale.ROOT,
              "%s stayed %.1f s behind in %s, until phase %s, while its domain and the host were well",
              viewer.address(),
              behind / 1e6,
              history.conversation(),
              scenario.phases().get(subject.timeline().phaseAt(micros)).name());
    }
  }

  /** The longest, in words, if there was any. */
  public synchronized List<String> problems() {
    return count == 0
        ? List.of()
        : List.of("%s; %d updates came later than behind_s".formatted(longest, count));
  }
}
