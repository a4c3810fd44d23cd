package org.lattice.load.worker;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.load.imitation.Page;
import org.lattice.load.plan.Action;
import org.lattice.load.plan.Actions;
import org.lattice.load.plan.ClientPlan;
import org.lattice.load.plan.Naming;
import org.lattice.load.plan.Plan;
import org.lattice.load.progress.Timeline;
import org.lattice.load.scenario.Scenario.Group;

/** One of the scenario's clients. It acts on schedule, whatever its connection is doing. */
final class ScenarioClient {
  final ClientThread thread;
  final ClientPlan plan;
  final Group group;
  final Session session;
  final List<View> views = new ArrayList<>(2);

  private TypingCursor.@Nullable Author author;
  private @Nullable Runnable whenOpen;

  /** Null unless the run is like browsers. */
  @Nullable Page page;

  /** When its next action is due, if it is typing. */
  private long nextMicros = Timeline.UNKNOWN;

  ScenarioClient(ClientThread thread, ClientPlan plan) {
    this.thread = thread;
    this.plan = plan;
    group = thread.context.plan().groupOf(plan);
    session =
        new Session(thread, plan.domain(), plan.account(), group.name() + "/" + plan.number());
  }

  /** Runs {@code whenOpen} once all its conversations are readable, and its page has loaded. */
  void connect(long sinceMicros, Runnable whenOpen) {
    this.whenOpen = whenOpen;
    for (int index : plan.conversations().toArray()) {
      views.add(new View(this, thread.context.plan().conversations().get(index), sinceMicros));
    }
    if (thread.context.run().manifest().overrides().likeBrowsers()) {
      page = session.imitatePage();
    }
    session.client().connect();
  }

  void opened() {
    Runnable task = whenOpen;
    if (task == null || !views.stream().allMatch(View::isOpened)) {
      return;
    }
    whenOpen = null;
    if (page == null) {
      task.run();
    } else {
      page.whenLoaded(task);
    }
  }

  /** What it still waits for, while it connects. */
  String awaited() {
    if (!session.isConnected()) {
      return "a welcome in domain " + plan.domain();
    }
    return (whenOpen == null ? "answers to calls" : "documents") + " from " + session.node();
  }

  void startTyping() {
    Actions actions = thread.context.plan().actionsOf(plan);
    typeFrom(actions.next(), actions);
  }

  private void typeFrom(Action first, Actions rest) {
    Timeline timeline = thread.context.timeline();
    for (Action action = first; ; action = rest.next()) {
      long dueMicros = timeline.beginMicros(group.start()) + action.offsetMicros();
      if (dueMicros >= timeline.beginMicros(group.stop())) {
        nextMicros = Timeline.UNKNOWN;
        return;
      }
      long lagMicros = thread.micros() - dueMicros;
      if (lagMicros < 0) {
        Action next = action;
        nextMicros = dueMicros;
        thread.loop.schedule(-lagMicros * 1000, () -> typeFrom(next, rest));
        return;
      }
      thread.noteAction(dueMicros, lagMicros);
      views.get(action.slot()).act(action, dueMicros);
    }
  }

  /** Whether every action scheduled before a time is saved. */
  boolean savedBefore(long micros) {
    boolean due =
        nextMicros < Math.min(micros, thread.context.timeline().beginMicros(group.stop()));
    return !due && views.stream().allMatch(view -> view.oldestUnsavedMicros() >= micros);
  }

  TypingCursor.Author author() {
    if (author == null) {
      Plan all = thread.context.plan();
      author =
          new TypingCursor.Author(
              group.typing().shared(),
              all.charactersOf(plan),
              session.client()::newId,
              all.scenario().domains().count(),
              domain -> Naming.guest(plan, domain));
    }
    return author;
  }

  void finish() {
    views.forEach(View::finish);
    if (page != null) {
      page.close();
    }
    session.client().disconnect();
  }
}
