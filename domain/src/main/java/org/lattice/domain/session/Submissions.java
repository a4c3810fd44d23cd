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
import org.lattice.domain.schedule.Alarm;
import org.lattice.protocol.Version;

/**
 * The deltas that this node's clients have submitted to one conversation, until each is answered.
 */
final class Submissions {
  private static final long RETRY_NANOS = 300 * MILLI;
  private static final int MOST_LANES_PER_WRITER = 16;

  private final Views views;
  private final View view;

  /** A writer has several lanes when, say, two tabs resend its deltas. */
  private final Map<WriterId, List<Lane>> lanes = new LinkedHashMap<>(2);

  private final Set<Lane> due = new LinkedHashSet<>(2);
  private final Alarm retry;

  Submissions(Views views, View view) {
    this.views = views;
    this.view = view;
    this.retry = new Alarm(views.loop(), this::retry);
  }

  boolean isEmpty() {
    return lanes.isEmpty();
  }

  void submit(Session session, Delta delta) {
    int own = 0;
    for (Lane lane : lanes.getOrDefault(delta.writer(), List.of())) {
      if (lane.session == session) {
        own++;
        if (lane.takes(delta.number())) {
          lane.add(delta);
          return;
        }
      }
    }
    Lane lane = new Lane(views, view, session, delta.writer());
    lanes.computeIfAbsent(delta.writer(), _ -> new ArrayList<>(1)).add(lane);
    session.lanes.add(lane);
    retry.roughlyWithin(RETRY_NANOS);
    String refusal =
        own < MOST_LANES_PER_WRITER
            ? view.holders().refusal(session.address())
            : "a writer's deltas must come in order";
    if (views.ledger().access().isBarred(view.book(), session.address())) {
      refusal = "this server does not hold the conversation";
    }
    view.holders().add(session.address());
    if (refusal == null) {
      view.load();
      lane.add(delta);
    } else {
      lane.defer(delta.number(), refusal);
    }
  }

  /** Hands back all of an account's deltas. */
  void defer(String account, String reason) {
    all().stream()
        .filter(lane -> lane.session.address().equals(account))
        .forEach(lane -> lane.defer(reason));
  }

  /** These versions have just been shown. */
  void saved(List<Version> versions) {
    for (int i = 0; i < versions.size() && !lanes.isEmpty(); i++) {
      Version version = versions.get(i);
      for (Lane lane : lanes.getOrDefault(version.writer(), List.of())) {
        lane.found(version);
        due.add(lane);
      }
    }
  }

  /** The view has shown all that it has for now. */
  void shown(boolean first) {
    if (first) {
      due.addAll(all());
    }
    if (!due.isEmpty()) {
      List<Lane> now = List.copyOf(due);
      due.clear();
      now.forEach(Lane::pump);
    }
  }

  void pump(WriterId writer) {
    List.copyOf(lanes.getOrDefault(writer, List.of())).forEach(Lane::pump);
  }

  /** A lane could not move because the document is behind. It tries again when that has moved. */
  void postpone(Lane lane) {
    due.add(lane);
  }

  void sendAgain() {
    all().forEach(Lane::sendAgain);
  }

  void remove(Lane lane) {
    List<Lane> ofWriter = lanes.get(lane.writer);
    if (ofWriter != null && ofWriter.remove(lane) && ofWriter.isEmpty()) {
      lanes.remove(lane.writer);
    }
    if (lanes.isEmpty()) {
      retry.clear();
    }
    due.remove(lane);
    view.holders().remove(lane.session.address());
  }

  private void retry() {
    all().forEach(Lane::retry);
    if (!lanes.isEmpty()) {
      retry.roughlyWithin(RETRY_NANOS);
    }
  }

  private List<Lane> all() {
    List<Lane> all = new ArrayList<>(lanes.size());
    lanes.values().forEach(all::addAll);
    return all;
  }
}
