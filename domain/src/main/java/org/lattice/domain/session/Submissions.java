package org.lattice.domain.session;

import static org.lattice.domain.schedule.Nanos.MILLI;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.lattice.document.Delta;
import org.lattice.document.WriterId;
import org.lattice.platform.Alarm;
import org.lattice.protocol.Version;

/**
 * The deltas that this node's clients have submitted to one conversation, until each is answered.
 */
final class Submissions {
  private static final long RETRY_NANOS = 300 * MILLI;
  private static final int MOST_RUNS_PER_WRITER = 16;

  private final SessionParts parts;
  private final Quotas quotas;
  private final View view;

  /** A writer has several runs when, say, two tabs resend its deltas. */
  private final Map<WriterId, List<SubmittedRun>> runs = new LinkedHashMap<>(2);

  private final Set<SubmittedRun> due = new LinkedHashSet<>(2);
  private final Alarm retry;

  Submissions(SessionParts parts, Quotas quotas, View view) {
    this.parts = parts;
    this.quotas = quotas;
    this.view = view;
    this.retry = new Alarm(parts.loop(), this::retry);
  }

  boolean isEmpty() {
    return runs.isEmpty();
  }

  /** A stranger's deltas do not count, so they hurry nothing. */
  boolean needDocument() {
    return runs.values().stream().flatMap(List::stream).anyMatch(SubmittedRun::needsDocument);
  }

  void submit(Session session, Delta delta, boolean afterDeferral) {
    int own = 0;
    for (SubmittedRun run : runs.getOrDefault(delta.writer(), List.of())) {
      if (run.session == session) {
        own++;
        if (run.takes(delta.number())) {
          run.add(delta);
          return;
        }
      }
    }
    String refusal =
        own < MOST_RUNS_PER_WRITER
            ? view.refusal(session.address())
            : "a writer's deltas must come in order";
    SubmittedRun run = new SubmittedRun(parts, quotas, view, session, delta.writer());
    runs.computeIfAbsent(delta.writer(), _ -> new ArrayList<>(1)).add(run);
    run.afterDeferral = afterDeferral;
    session.runs.add(run);
    retry.roughlyWithin(RETRY_NANOS);
    if (refusal == null) {
      if (run.needsDocument()) {
        view.load();
      }
      run.add(delta);
    } else {
      run.defer(delta.number(), refusal);
    }
  }

  /** Hands back all of an account's deltas. */
  void defer(String account, String reason) {
    all().stream()
        .filter(run -> run.session.address().equals(account))
        .forEach(run -> run.defer(reason));
  }

  void deferAll(String reason) {
    all().forEach(run -> run.defer(reason));
  }

  /** These versions have just been shown. */
  void saved(List<Version> versions) {
    for (int i = 0; i < versions.size() && !runs.isEmpty(); i++) {
      Version version = versions.get(i);
      for (SubmittedRun run : runs.getOrDefault(version.writer(), List.of())) {
        run.found(version);
        due.add(run);
      }
    }
  }

  /** The view has shown all that it has for now. */
  void shown(boolean first) {
    if (first) {
      due.addAll(all());
    }
    if (!due.isEmpty()) {
      List<SubmittedRun> now = List.copyOf(due);
      due.clear();
      now.forEach(SubmittedRun::pump);
    }
  }

  void pump(WriterId writer) {
    List.copyOf(runs.getOrDefault(writer, List.of())).forEach(SubmittedRun::pump);
  }

  /** A run could not move because the document is behind. It tries again when that has moved. */
  void postpone(SubmittedRun run) {
    due.add(run);
  }

  void sendAgain() {
    all().forEach(SubmittedRun::sendAgain);
  }

  void remove(SubmittedRun run) {
    List<SubmittedRun> ofWriter = runs.get(run.writer);
    if (ofWriter != null && ofWriter.remove(run) && ofWriter.isEmpty()) {
      runs.remove(run.writer);
    }
    if (runs.isEmpty()) {
      retry.clear();
    }
    due.remove(run);
  }

  private void retry() {
    all().forEach(SubmittedRun::retry);
    if (!runs.isEmpty()) {
      retry.roughlyWithin(RETRY_NANOS);
    }
  }

  private List<SubmittedRun> all() {
    List<SubmittedRun> all = new ArrayList<>(runs.size());
    runs.values().forEach(all::addAll);
    return all;
  }
}
