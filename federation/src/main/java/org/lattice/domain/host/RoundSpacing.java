package org.lattice.domain.host;

import java.util.HashSet;
import java.util.Set;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.schedule.Nanos;
import org.lattice.platform.Loop;

/**
 * Spaces out the rounds of a conversation that many members watch. Each such round costs each of
 * them a round of its own, whatever it carries. If the host gathers deltas for longer than members
 * do, they can log each push at once, and a keystroke waits in one place instead of two.
 */
final class RoundSpacing {
  /** With no more watchers than this, a conversation may be in every round. */
  private static final int WATCHERS_PER_GAP = 12;

  /** Every keystroke of the conversation may wait this long, however long the gaps are. */
  private static final long MOST_NANOS = 15 * Nanos.MILLI;

  private final Loop loop;
  private final Publisher publisher;
  private final Runnable ended;
  private final Set<String> spaced = new HashSet<>();

  /** {@code ended} runs whenever a conversation may go again. */
  RoundSpacing(Loop loop, Publisher publisher, Runnable ended) {
    this.loop = loop;
    this.publisher = publisher;
    this.ended = ended;
  }

  boolean mustWait(String conversation) {
    return spaced.contains(conversation);
  }

  /** The conversation has had a round, and the next could follow after {@code gapNanos}. */
  void start(ConversationCopy copy, long gapNanos) {
    Set<String> members = copy.members().domains();
    if (members.size() <= WATCHERS_PER_GAP) {
      return;
    }
    long watchers = members.stream().filter(peer -> publisher.isWatched(peer, copy.id())).count();
    long nanos = Math.min(MOST_NANOS, gapNanos * watchers / WATCHERS_PER_GAP);
    if (nanos > gapNanos && spaced.add(copy.id())) {
      loop.schedule(
          nanos,
          () -> {
            spaced.remove(copy.id());
            ended.run();
          });
    }
  }
}
