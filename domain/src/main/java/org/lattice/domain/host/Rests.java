package org.lattice.domain.host;

import java.util.HashSet;
import java.util.Set;
import org.lattice.domain.ledger.Book;
import org.lattice.platform.Loop;

/**
 * Spaces out the rounds of a conversation with many members. Each such round costs every member a
 * round of its own, whatever it carries. If the host gathers deltas for longer than members do,
 * they can log each push at once, and a keystroke waits in one place instead of two.
 */
final class Rests {
  /** With no more followers than this, a conversation may be in every round. */
  private static final int FOLLOWERS_PER_GAP = 12;

  private static final int MOST_GAPS = 3;

  private final Loop loop;
  private final Runnable ended;
  private final Set<String> resting = new HashSet<>();

  /** {@code ended} runs whenever a conversation may go again. */
  Rests(Loop loop, Runnable ended) {
    this.loop = loop;
    this.ended = ended;
  }

  boolean isResting(String conversation) {
    return resting.contains(conversation);
  }

  /** The conversation has had a round, and the next could follow after {@code gapNanos}. */
  void start(Book book, long gapNanos) {
    int followers = book.members().domains().size() - 1;
    long nanos = Math.min(MOST_GAPS * gapNanos, gapNanos * followers / FOLLOWERS_PER_GAP);
    if (nanos > gapNanos && resting.add(book.id())) {
      loop.schedule(
          nanos,
          () -> {
            resting.remove(book.id());
            ended.run();
          });
    }
  }
}
