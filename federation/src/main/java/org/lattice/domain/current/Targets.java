package org.lattice.domain.current;

import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.lattice.document.Names;
import org.lattice.domain.lead.CopyQuestions;
import org.lattice.domain.lead.Leadership;
import org.lattice.domain.proto.LedgerProto.TargetAnswer;
import org.lattice.domain.proto.LedgerProto.TargetQuestion;
import org.lattice.platform.LruMap;

/**
 * How far the hosts have the copies that are behind. Only the leader knows, and there may be any
 * number. So it names just the hosts, and a node asks about their conversations as they are read.
 */
public final class Targets {
  private static final int MOST_KNOWN = 131_072;
  private static final long UNCONFIRMED = -1;

  private final Leadership leadership;
  private final Map<String, Long> known = new LruMap<>(MOST_KNOWN);
  private final HostStates hosts;

  Targets(Leadership leadership, HostStates hosts) {
    this.leadership = leadership;
    this.hosts = hosts;
  }

  /** Drops what was learnt about hosts that are no longer in doubt, and good news of lost ones. */
  void forgetSettled() {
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

  /** Whether the host has been out of touch for longer than a failover, and is not caught up. */
  public boolean mayLackAnythingOf(String host) {
    return hosts.isUnproven(host);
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
      return;
    }
    boolean[] answered = {false};
    leadership
        .calls()
        .ask(
            leadership::leaderNode,
            CopyQuestions.TARGETS,
            TargetQuestion.newBuilder().addAllConversations(doubtful).build(),
            () -> !answered[0] && wanted.getAsBoolean(),
            answer -> {
              answered[0] = true;
              note(doubtful, answer);
              done.run();
            });
  }

  private void note(List<String> asked, TargetAnswer answer) {
    asked.forEach(conversation -> known.put(conversation, 0L));
    answer.getUnconfirmedList().forEach(conversation -> known.put(conversation, UNCONFIRMED));
    answer.getTargetsList().forEach(head -> known.put(head.getConversation(), head.getVersion()));
    asked.stream().filter(conversation -> !mayBeBehind(conversation)).forEach(known::remove);
  }
}
