package org.lattice.domain.host;

import java.util.HashSet;
import java.util.Set;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.platform.Loop;

/**
 * Spaces out the rounds of a conversation with many members. Each such round costs every member a
 * round of its own, whatever it carries. If the host gathers deltas for longer than members do,
 * they can log each push at once, and a keystroke waits in one place instead of two.
 */
final class RoundSpacing {
  /** With no more followers than this, a conversation may be in every round. */
  private static final int FOLLOWERS_PER_GAP = 12;

  private static final int MOST_GAPS = 3;

  private final Loop loop;
  private final Runnable ended;
  private final Set<String> spaced = new HashSet<>();

  /** {@code ended} runs whenever a conversation may go again. */
  RoundSpacing(Loop loop, Runnable ended) {
    this.loop = loop;
    this.ended = ended;
  }

  boolean mustWait(String conversation) {
    return spaced.contains(conversation);
  }

  /** The conversation has had a round, and the next could follow after {@code gapNanos}. */
  void start(ConversationCopy copy, long gapNanos) {
    int followers = copy.members().domains().size() - 1;
    long nanos = Math.min(MOST_GAPS * gapNanos, gapNanos * followers / FOLLOWERS_PER_GAP);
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
