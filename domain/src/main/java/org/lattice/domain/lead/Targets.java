package org.lattice.domain.lead;

import static org.lattice.domain.schedule.Nanos.MILLI;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.lattice.document.Names;
import org.lattice.domain.proto.LedgerProto.Note;
import org.lattice.domain.proto.LedgerProto.TargetAnswer;
import org.lattice.domain.proto.LedgerProto.TargetQuestion;
import org.lattice.platform.Loop;
import org.lattice.platform.LruMap;
import org.lattice.protocol.proto.FederationProto.Head;

/**
 * How far the hosts have the copies that are behind. Only the leader knows, and there may be any
 * number. So it names just the hosts, and a node asks about their conversations as they are read.
 */
public final class Targets {
  private static final long ASK_AGAIN_NANOS = 500 * MILLI;
  private static final int MOST_KNOWN = 131_072;

  private final Loop loop;
  private final Leadership leadership;
  private final Map<String, Long> known = new LruMap<>(MOST_KNOWN);
  private final Map<Long, Asked> unanswered = new HashMap<>();
  private Set<String> lacking = Set.of();

  private record Asked(List<String> conversations, long term, Runnable done) {}

  public Targets(Loop loop, Leadership leadership) {
    this.loop = loop;
    this.leadership = leadership;
  }

  /** Takes the hosts that the leader names. Returns whether they are others than before. */
  public boolean setLacking(List<String> hosts) {
    Set<String> before = lacking;
    lacking = Set.copyOf(hosts);
    if (!lacking.containsAll(before)) {
      known.keySet().removeIf(conversation -> !mayBeBehind(conversation));
    }
    return !lacking.equals(before);
  }

  public boolean mayBeBehind(String conversation) {
    return !lacking.isEmpty() && lacking.contains(Names.hostOf(conversation));
  }

  /** The version that the leader last named for it, or 0. */
  public long of(String conversation) {
    return known.getOrDefault(conversation, 0L);
  }

  /**
   * Runs {@code done} once {@link #of} is fresh for each, which is at once unless some may be
   * behind. It keeps asking for as long as the answer is {@code wanted}.
   */
  public void learn(List<String> conversations, BooleanSupplier wanted, Runnable done) {
    List<String> doubtful = conversations.stream().filter(this::mayBeBehind).toList();
    if (doubtful.isEmpty()) {
      done.run();
    } else {
      ask(loop.random().nextLong(), doubtful, wanted, done);
    }
  }

  /** A sibling's question, or the leader's answer to some node's. */
  public void receive(Note note) {
    Leader leader = leadership.leader();
    if (note.hasTargetAnswer()) {
      TargetAnswer answer = note.getTargetAnswer();
      Asked asked = unanswered.get(answer.getTicket());
      if (asked != null && note.getTerm() >= asked.term()) {
        unanswered.remove(answer.getTicket());
        note(asked.conversations(), answer.getTargetsList());
        asked.done().run();
      }
    } else if (leader != null) {
      TargetQuestion question = note.getTargetQuestion();
      TargetAnswer.Builder answer =
          TargetAnswer.newBuilder()
              .setTicket(question.getTicket())
              .addAllTargets(behind(leader, question.getConversationsList()));
      leadership.tellSiblings(Note.newBuilder().setTargetAnswer(answer));
    }
  }

  /** A repeat keeps its ticket, so that a slow answer to an earlier try counts. */
  private void ask(long ticket, List<String> conversations, BooleanSupplier wanted, Runnable done) {
    Leader leader = leadership.leader();
    if (leader != null) {
      note(conversations, behind(leader, conversations));
      done.run();
      return;
    }
    var question = TargetQuestion.newBuilder().setTicket(ticket).addAllConversations(conversations);
    Note sent = leadership.tellSiblings(Note.newBuilder().setTargetQuestion(question));
    unanswered.put(ticket, new Asked(conversations, sent.getTerm(), done));
    loop.schedule(
        ASK_AGAIN_NANOS,
        () -> {
          if (unanswered.remove(ticket) != null && wanted.getAsBoolean()) {
            ask(ticket, conversations, wanted, done);
          }
        });
  }

  private void note(List<String> asked, List<Head> behind) {
    asked.forEach(known::remove);
    for (Head head : behind) {
      if (mayBeBehind(head.getConversation())) {
        known.put(head.getConversation(), head.getVersion());
      }
    }
  }

  private static List<Head> behind(Leader leader, List<String> conversations) {
    return conversations.stream()
        .map(id -> Head.newBuilder().setConversation(id).setVersion(leader.target(id)).build())
        .filter(head -> head.getVersion() > 0)
        .toList();
  }
}
