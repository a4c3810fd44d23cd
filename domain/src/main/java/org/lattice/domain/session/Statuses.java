package org.lattice.domain.session;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Function;
import org.lattice.domain.current.Copies;
import org.lattice.domain.current.Targets;
import org.lattice.domain.lead.Leadership;
import org.lattice.domain.proto.LedgerProto.Health;
import org.lattice.domain.schedule.BackgroundWork;
import org.lattice.platform.Alarm;

/**
 * Keeps the status of open followed conversations fresh, as the leader's word on their hosts
 * changes. After a failover that is every host at once, and the further a leader falls behind the
 * more there is to ask it. So this is background work, with one question under way at a time.
 */
final class Statuses {
  private static final long ROUND_GAP_NANOS = 500 * MILLI;
  private static final long ANSWER_NANOS = 2 * SECOND;

  /** On a busy node some host is always behind, so the views that seem well take turns. */
  private static final int VIEWS_PER_ROUND = 2048;

  private static final int VIEWS_PER_QUESTION = 256;

  private final SessionParts parts;
  private final Leadership leadership;
  private final Targets targets;
  private final BackgroundWork background;
  private final Alarm next;
  private final SetMultimap<String, View> byHost = LinkedHashMultimap.create();
  private final SetMultimap<String, View> catchingUp = LinkedHashMultimap.create();

  /** Their status may have changed. */
  private final LinkedHashSet<View> stale = new LinkedHashSet<>();

  private final Queue<View> awaitingRound = new ArrayDeque<>();
  private final LinkedHashSet<View> unasked = new LinkedHashSet<>();
  private boolean showing;
  private boolean inRound;
  private long questions;
  private long restedNanos;

  Statuses(SessionParts parts) {
    this.parts = parts;
    this.leadership = parts.leadership();
    this.targets = parts.copies().targets();
    this.background = new BackgroundWork(parts.loop());
    this.next = new Alarm(parts.loop(), this::carryOn);
    this.restedNanos = parts.loop().nanos();
  }

  void add(View view) {
    if (!view.copy().hosted()) {
      byHost.put(view.copy().host(), view);
      setCatchingUp(view, view.isCatchingUp());
    }
  }

  void remove(View view) {
    byHost.remove(view.copy().host(), view);
    catchingUp.remove(view.copy().host(), view);
  }

  void setCatchingUp(View view, boolean now) {
    if (now) {
      catchingUp.put(view.copy().host(), view);
      askSoon();
    } else {
      catchingUp.remove(view.copy().host(), view);
    }
  }

  void health(Health before, Health now) {
    Set<String> changed = differing(before, now, Health::getConfirmedList);
    changed.addAll(differing(before, now, Health::getUnreachableList));
    Set<String> lacking = differing(before, now, Health::getLackingList);
    changed.forEach(host -> show(byHost.get(host)));
    lacking.forEach(host -> show(catchingUp.get(host)));
    if (!changed.isEmpty() || !lacking.isEmpty()) {
      askSoon();
    }
    Set<String> lapsed = gained(now, before, Health::getConfirmedList);
    if (!lapsed.isEmpty()) {
      parts.loop().schedule(Copies.GRACE_NANOS, () -> showUnconfirmed(lapsed));
    }
    for (String host : gained(before, now, Health::getBehindList)) {
      show(byHost.get(host));
      // After a short break, the host sends or names what is open here sooner than it is asked.
      long wait = targets.mayLackAnythingOf(host) ? 0 : Copies.GRACE_NANOS;
      parts.loop().schedule(wait, () -> wantAll(host));
    }
  }

  private static Set<String> differing(
      Health one, Health other, Function<Health, List<String>> list) {
    Set<String> hosts = gained(one, other, list);
    hosts.addAll(gained(other, one, list));
    return hosts;
  }

  private static Set<String> gained(
      Health before, Health now, Function<Health, List<String>> list) {
    Set<String> hosts = new LinkedHashSet<>(list.apply(now));
    list.apply(before).forEach(hosts::remove);
    return hosts;
  }

  private void showUnconfirmed(Set<String> hosts) {
    for (String host : hosts) {
      if (targets.mayLackAnythingOf(host)) {
        show(byHost.get(host));
      }
    }
  }

  private void wantAll(String host) {
    if (leadership.health().getBehindList().contains(host)) {
      byHost.get(host).forEach(view -> leadership.want(view.copy().id()));
    }
  }

  private void show(Iterable<View> views) {
    Iterables.addAll(stale, views);
    if (!showing && !stale.isEmpty()) {
      showing = true;
      background.add(() -> showing = showSome());
    }
  }

  private boolean showSome() {
    take(stale).forEach(View::showStatus);
    return !stale.isEmpty();
  }

  /** Enough for a step, less those that have been closed. */
  private List<View> take(SequencedSet<View> views) {
    List<View> some = new ArrayList<>();
    for (int i = 0; i < VIEWS_PER_QUESTION && !views.isEmpty(); i++) {
      View view = views.removeFirst();
      if (byHost.containsEntry(view.copy().host(), view)) {
        some.add(view);
      }
    }
    return some;
  }

  private void askSoon() {
    if (!inRound) {
      next.within(Math.max(0, restedNanos - parts.loop().nanos()));
    }
  }

  private void carryOn() {
    questions++;
    if (!inRound) {
      beginRound();
    }
    if (inRound) {
      background.add(this::ask);
    }
  }

  private void beginRound() {
    inRound = leadership.health().getLackingCount() > 0 || !catchingUp.isEmpty();
    if (!inRound) {
      awaitingRound.clear();
      return;
    }
    if (awaitingRound.isEmpty()) {
      awaitingRound.addAll(byHost.values());
    }
    unasked.addAll(catchingUp.values());
    for (int i = 0; i < VIEWS_PER_ROUND && !awaitingRound.isEmpty(); i++) {
      View view = awaitingRound.remove();
      if (targets.mayBeBehind(view.copy().id())) {
        unasked.add(view);
      }
    }
    // Or a node that has fallen far behind would spend its leader's loop on asking how far.
    restedNanos =
        parts.loop().nanos() + ROUND_GAP_NANOS * (1 + catchingUp.size() / VIEWS_PER_ROUND);
  }

  /** Good news of a view that had no bad news changes nothing. */
  private boolean mayHaveChanged(View view) {
    String id = view.copy().id();
    return targets.of(id) > 0
        || targets.isUnconfirmed(id)
        || catchingUp.containsEntry(view.copy().host(), view);
  }

  private boolean ask() {
    if (unasked.isEmpty()) {
      inRound = false;
      askSoon();
      return false;
    }
    List<View> some = take(unasked);
    long question = questions;
    next.after(ANSWER_NANOS);
    targets.learn(
        some.stream().map(view -> view.copy().id()).toList(),
        () -> question == questions,
        () -> {
          show(Iterables.filter(some, this::mayHaveChanged));
          next.after(0);
        });
    return false;
  }
}
