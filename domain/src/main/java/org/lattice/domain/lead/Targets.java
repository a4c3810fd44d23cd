package org.lattice.domain.lead;

import static org.lattice.domain.schedule.Nanos.MILLI;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.lattice.document.Names;
import org.lattice.domain.proto.LedgerProto.Note;
import org.lattice.domain.proto.LedgerProto.TargetAnswer;
import org.lattice.domain.proto.LedgerProto.TargetAnswerOrBuilder;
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
  private static final long UNCONFIRMED = -1;

  private final Loop loop;
  private final Leadership leadership;
  private final Map<String, Long> known = new LruMap<>(MOST_KNOWN);
  private final Map<Long, Asked> unanswered = new HashMap<>();
  private final HostStates hosts;

  private record Asked(List<String> conversations, long term, Runnable done) {}

  public Targets(Loop loop, Leadership leadership, HostStates hosts) {
    this.loop = loop;
    this.leadership = leadership;
    this.hosts = hosts;
  }

  /** Drops what was learnt about hosts that are no longer in doubt, and good news of lost ones. */
  public void forgetSettled() {
    known
        .entrySet()
        .removeIf(
            one ->
                !mayBeBehind(one.getKey())
                    || (one.getValue() == 0 && hosts.isUnreachable(Names.hostOf(one.getKey()))));
  }

  public boolean mayBeBehind(String conversation) {
    return hosts.isInDoubt(Names.hostOf(conversation));
  }

  /** The version that the leader last named for it, or 0. */
  public long of(String conversation) {
    return Math.max(0, known.getOrDefault(conversation, 0L));
  }

  /** Whether the host may have more of it, for all that is known. */
  public boolean isUnconfirmed(String conversation) {
    Long target = known.get(conversation);
    return target == null
        ? hosts.isUnproven(Names.hostOf(conversation))
        : target == UNCONFIRMED && mayBeBehind(conversation);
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
        note(asked.conversations(), answer);
        asked.done().run();
      }
    } else if (leader != null) {
      TargetQuestion question = note.getTargetQuestion();
      TargetAnswer.Builder answer =
          answer(leader, question.getConversationsList()).setTicket(question.getTicket());
      leadership.tellSiblings(Note.newBuilder().setTargetAnswer(answer));
    }
  }

  /** A repeat keeps its ticket, so that a slow answer to an earlier try counts. */
  private void ask(long ticket, List<String> conversations, BooleanSupplier wanted, Runnable done) {
    Leader leader = leadership.leader();
    if (leader != null) {
      note(conversations, answer(leader, conversations));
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

  private void note(List<String> asked, TargetAnswerOrBuilder answer) {
    asked.forEach(conversation -> known.put(conversation, 0L));
    answer.getUnconfirmedList().forEach(conversation -> known.put(conversation, UNCONFIRMED));
    answer.getTargetsList().forEach(head -> known.put(head.getConversation(), head.getVersion()));
    asked.stream().filter(conversation -> !mayBeBehind(conversation)).forEach(known::remove);
  }

  private static TargetAnswer.Builder answer(Leader leader, List<String> conversations) {
    TargetAnswer.Builder answer = TargetAnswer.newBuilder();
    for (String conversation : conversations) {
      long target = leader.target(conversation);
      if (target > 0) {
        answer.addTargets(Head.newBuilder().setConversation(conversation).setVersion(target));
      } else if (!leader.isConfirmed(conversation)) {
        answer.addUnconfirmed(conversation);
      }
    }
    return answer;
  }
}
