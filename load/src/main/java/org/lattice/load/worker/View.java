package org.lattice.load.worker;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.lattice.client.ConversationListener;
import org.lattice.client.OpenConversation;
import org.lattice.client.Unsaved;
import org.lattice.document.Delta;
import org.lattice.load.measure.Latencies;
import org.lattice.load.plan.Action;
import org.lattice.load.plan.ConversationPlan;
import org.lattice.protocol.proto.ClientProto.Closed;

/** A conversation that a player has open, and the player's actions there that are not yet saved. */
final class View implements ConversationListener {
  private record Waiting(Action action, long scheduledMicros) {}

  private record Unanswered(long deltaNumber, long scheduledMicros) {}

  private final Player player;
  private final Lane lane;
  private final ConversationPlan plan;
  private final long sinceMicros;
  private final OpenConversation conversation;
  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>(0);
  private final ArrayDeque<Unanswered> unanswered = new ArrayDeque<>(0);
  private long lastDeltaNumber;
  private @Nullable Pen pen;
  private boolean opened;

  View(Player player, ConversationPlan plan, long sinceMicros) {
    this.player = player;
    this.lane = player.lane;
    this.plan = plan;
    this.sinceMicros = sinceMicros;
    conversation = player.session.open(plan, player.plan.index(), sinceMicros, this);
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

  /** The domains that have this player's guest. */
  IntStream guestDomains() {
    Pen.Hand hand = player.hand();
    return IntStream.range(0, opened ? hand.domains() : 0)
        .filter(domain -> conversation.document().role(hand.guestOn().apply(domain)) != null);
  }

  void act(Action action, long scheduledMicros) {
    if (!conversation.isEditable()) {
      waiting.add(new Waiting(action, scheduledMicros));
      return;
    }
    if (pen == null) {
      pen = new Pen(player.hand(), conversation.document());
    }
    Pen held = pen;
    long number = conversation.edit(editor -> held.perform(action, editor));
    if (player.isLikeBrowser()) {
      held.showCursorIn(conversation);
    }
    unanswered.add(new Unanswered(number, scheduledMicros));
    if (number != lastDeltaNumber) {
      lastDeltaNumber = number;
      lane.activityAt(scheduledMicros).deltas().incrementAndGet();
    }
  }

  @Override
  public void loaded(OpenConversation loaded) {
    if (!opened) {
      opened = true;
      if (lane.stage.plan().isMeasured(player.plan)) {
        opens().record(lane.micros() - sinceMicros);
      }
      player.opened();
    }
    pen = null;
    if (player.isLikeBrowser()) {
      conversation.showCursor(0, 0, 0);
    }
    while (!waiting.isEmpty()) {
      Waiting next = waiting.remove();
      act(next.action(), next.scheduledMicros());
    }
  }

  @Override
  public void saved(Delta delta, long version, ByteString hash) {
    lane.noteSaved(plan.index(), version);
    for (Iterator<Unanswered> actions = unanswered.iterator(); actions.hasNext(); ) {
      Unanswered action = actions.next();
      if (action.deltaNumber() > delta.number()) {
        break;
      }
      if (action.deltaNumber() == delta.number()) {
        actions.remove();
        lane.noteActionSaved(action.scheduledMicros());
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
      player.session.ended(conversation);
    }
    giveUpUnanswered();
    waiting.forEach(action -> lane.activityAt(action.scheduledMicros()).saved().recordMissing());
  }

  private void giveUpUnanswered() {
    unanswered.forEach(action -> lane.activityAt(action.scheduledMicros()).saved().recordMissing());
    unanswered.clear();
  }

  private Latencies opens() {
    int start = player.group.start();
    return start == 0 ? lane.firstOpens : lane.phases.get(start).open();
  }

  private void problem(String what) {
    lane.stage.troubles().problem(plan.id() + ": " + player.plan.address() + " " + what);
  }
}
