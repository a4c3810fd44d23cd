package org.lattice.load.worker;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.lattice.client.ConversationListener;
import org.lattice.client.OpenConversation;
import org.lattice.client.Unsaved;
import org.lattice.document.Delta;
import org.lattice.load.measure.Latencies;
import org.lattice.load.plan.Action;
import org.lattice.load.plan.ConversationPlan;
import org.lattice.load.scenario.ActionKind;
import org.lattice.platform.meter.Probe;
import org.lattice.platform.meter.Sampling;
import org.lattice.protocol.proto.ClientProto.Closed;

/** A conversation that a client has open, and the client's actions there that are not yet saved. */
final class View implements ConversationListener {
  private static final Set<ActionKind> MOVE_THE_CURSOR =
      Set.of(ActionKind.JUMP, ActionKind.REPLY, ActionKind.CUT, ActionKind.FORMAT);

  private record Waiting(Action action, long scheduledMicros) {}

  private record Unanswered(long deltaNumber, long scheduledMicros) {}

  private final ScenarioClient client;
  private final ClientThread thread;
  private final ConversationPlan plan;
  private final long sinceMicros;
  private final OpenConversation conversation;
  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>(0);
  private final ArrayDeque<Unanswered> unanswered = new ArrayDeque<>(0);
  private long lastDeltaNumber;
  private @Nullable TypingCursor typingCursor;
  private boolean opened;

  View(ScenarioClient client, ConversationPlan plan, long sinceMicros) {
    this.client = client;
    this.thread = client.thread;
    this.plan = plan;
    this.sinceMicros = sinceMicros;
    conversation = client.session.open(plan, client.plan.index(), sinceMicros, this);
  }

  ConversationPlan plan() {
    return plan;
  }

  boolean isOpened() {
    return opened;
  }

  long version() {
    return conversation.version();
  }

  /** When the oldest action that is not saved was scheduled. */
  long oldestUnsavedMicros() {
    if (!unanswered.isEmpty()) {
      return unanswered.getFirst().scheduledMicros();
    }
    return waiting.isEmpty() ? Long.MAX_VALUE : waiting.getFirst().scheduledMicros();
  }

  /** The domains that have this client's guest. */
  IntStream guestDomains() {
    TypingCursor.Author author = client.author();
    return IntStream.range(0, opened ? author.domains() : 0)
        .filter(domain -> conversation.document().role(author.guestOn().apply(domain)) != null);
  }

  void act(Action action, long scheduledMicros) {
    if (!conversation.isEditable()) {
      waiting.add(new Waiting(action, scheduledMicros));
      return;
    }
    if (typingCursor == null) {
      conversation.loadParticipants(); // As a page does, for mentions.
      typingCursor = new TypingCursor(client.author(), conversation.document());
    }
    TypingCursor held = typingCursor;
    long number = conversation.edit(editor -> held.perform(action, editor));
    // A page sends its cursor after a click or an arrow key. Others infer what typing does to it.
    if (client.page != null && MOVE_THE_CURSOR.contains(action.kind())) {
      held.showCursorIn(conversation);
    }
    unanswered.add(new Unanswered(number, scheduledMicros));
    thread
        .loop
        .meters()
        .trace()
        .mark(Probe.TYPED, Sampling.id(conversation.writer().id(), number), 0);
    if (number != lastDeltaNumber) {
      lastDeltaNumber = number;
      thread.activityAt(scheduledMicros).deltas().incrementAndGet();
    }
  }

  /** A recording is for a checker that compares whole documents. */
  @Override
  public boolean doesWithoutParticipants() {
    return thread.recording == null;
  }

  @Override
  public void loaded(OpenConversation loaded) {
    if (!opened) {
      opened = true;
      if (thread.context.plan().isMeasured(client.plan)) {
        opens().record(thread.micros() - sinceMicros);
      }
    }
    typingCursor = null;
    if (client.page != null) {
      client.page.show(conversation);
    }
    client.opened();
    while (!waiting.isEmpty()) {
      Waiting next = waiting.remove();
      act(next.action(), next.scheduledMicros());
    }
  }

  @Override
  public void saved(Delta delta, long version, ByteString hash) {
    thread.noteSaved(plan.index(), version);
    for (Iterator<Unanswered> actions = unanswered.iterator(); actions.hasNext(); ) {
      Unanswered action = actions.next();
      if (action.deltaNumber() > delta.number()) {
        break;
      }
      if (action.deltaNumber() == delta.number()) {
        actions.remove();
        thread.noteActionSaved(action.scheduledMicros());
      }
    }
  }

  @Override
  public void refused(Unsaved edits, String code, String reason) {
    problem("had an edit refused (" + code + "): " + reason);
    giveUpUnanswered();
  }

  @Override
  public void closed(Closed.Cause cause) {
    problem("was shut out: " + cause);
  }

  /** Counts what never happened, and notes the final document. */
  void finish() {
    if (!opened) {
      opens().recordMissing();
    } else if (conversation.isEditable() && conversation.document().unsavedOps() == 0) {
      client.session.ended(conversation);
    }
    giveUpUnanswered();
    waiting.forEach(action -> thread.activityAt(action.scheduledMicros()).saved().recordMissing());
  }

  private void giveUpUnanswered() {
    unanswered.forEach(
        action -> thread.activityAt(action.scheduledMicros()).saved().recordMissing());
    unanswered.clear();
  }

  private Latencies opens() {
    int start = client.group.start();
    return start == 0 ? thread.firstOpens : thread.phases.get(start).open();
  }

  private void problem(String what) {
    thread.context.problems().problem(plan.id() + ": " + client.plan.address() + " " + what);
  }
}
