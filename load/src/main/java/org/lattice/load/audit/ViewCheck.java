package org.lattice.load.audit;

import static org.lattice.load.measure.Promise.NO_GAP_OR_REGRESS;
import static org.lattice.load.measure.Promise.ONE_ORDER;

import org.jspecify.annotations.Nullable;
import org.lattice.load.audit.Sampler.Viewer;

/** Holds what one client was shown of one conversation against the host's history. */
final class ViewCheck {
  private final History history;
  private final Findings findings;
  private final Stalls stalls;
  private final Sampler sampler;
  private final @Nullable Viewer viewer;
  private int version;

  /** The highest so far. It differs from {@link #version} only once a promise is broken. */
  private int sampledVersion;

  /** When it was first shown a document. */
  private long openMicros;

  /** Creators and fillers are checked, but are no viewers. */
  ViewCheck(
      History history, Findings findings, Stalls stalls, Sampler sampler, @Nullable Viewer viewer) {
    this.history = history;
    this.findings = findings;
    this.stalls = stalls;
    this.sampler = sampler;
    this.viewer = viewer;
  }

  void snapshot(Observation seen) {
    moveTo(seen, seen.version() >= version);
    agrees(
        seen,
        history.hasHash(seen.version(), seen.hash())
            && history.mayShow(seen.version(), seen.detail()));
  }

  /** An update starts where the view stands. A resumption is an update of no changes. */
  void step(Observation seen) {
    moveTo(seen, seen.version() - seen.number() == version);
    if (seen.kind() == Observation.Kind.UPDATE) {
      agrees(
          seen,
          history.hasHash(seen.version(), seen.hash())
              && history.hasChanges(seen.version(), seen.number(), seen.detail()));
    }
  }

  void finalDocument(Observation seen) {
    agrees(seen, history.mayShow(seen.version(), seen.detail()));
  }

  void end() {
    if (viewer != null) {
      sampler.ended(viewer, sampledVersion);
    }
  }

  private void moveTo(Observation seen, boolean inOrder) {
    if (findings.fails(NO_GAP_OR_REGRESS, inOrder)) {
      findings.broken(
          NO_GAP_OR_REGRESS,
          history.conversation(),
          "%s stood at version %d, then got %s of %d changes to version %d",
          who(),
          version,
          seen.kind(),
          seen.number(),
          seen.version());
    }
    version = seen.version();
    if (viewer != null && version > sampledVersion) {
      openMicros = sampledVersion == 0 ? seen.micros() : openMicros;
      stalls.shown(history, viewer.client(), openMicros, sampledVersion + 1, seen.micros());
      sampler.shown(viewer, sampledVersion, version, seen.micros());
      sampledVersion = version;
    }
  }

  private void agrees(Observation seen, boolean same) {
    if (findings.fails(ONE_ORDER, same)) {
      findings.broken(
          ONE_ORDER,
          history.conversation(),
          "the %s of %s at version %d is not what the host's history gives",
          seen.kind() == Observation.Kind.FINAL ? "final document" : seen.kind(),
          who(),
          seen.version());
    }
  }

  private String who() {
    return viewer == null ? "a filler" : viewer.client().address();
  }
}
