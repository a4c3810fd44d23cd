package org.lattice.domain.session;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.schedule.Allowance;

/** What all of one account's sessions on this node have together. */
final class AccountUse {
  private static final int PROMPT_BYTES_PER_SECOND = 256 << 10;
  private static final int PROMPT_BURST_BYTES = 16 << 10;

  /** Those with a backlog, which take turns. */
  final ArrayDeque<Session> behind = new ArrayDeque<>(0);

  private @Nullable Allowance prompt;

  int sessions;

  /** Submitted deltas that have no answer yet. */
  long runBytes;

  /** Whether so much input may be handled at once, ahead of other accounts'. If so, it counts. */
  boolean takesPromptly(int bytes, long nowNanos) {
    if (prompt == null) {
      prompt = new Allowance(PROMPT_BYTES_PER_SECOND, PROMPT_BURST_BYTES, nowNanos);
    }
    return prompt.take(bytes, nowNanos);
  }
}
