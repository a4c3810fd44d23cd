package org.lattice.domain.gateway;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.schedule.Allowance;
import org.lattice.domain.schedule.BackgroundWork;

/** What all of one account's connections at one gateway have together. */
final class AccountUse {
  private static final int PROMPT_BYTES_PER_SECOND = 256 << 10;
  private static final int PROMPT_BURST_BYTES = 16 << 10;

  /** So much of its backlogs may be with the shards, which keeps them busy for a round trip. */
  private static final long WINDOW_BYTES = 64 << 10;

  private final BackgroundWork background;

  /** Those with a backlog, which take turns. */
  private final ArrayDeque<Input> behind = new ArrayDeque<>(0);

  private long underWayBytes;
  private boolean inBackground;
  private @Nullable Allowance prompt;

  int connections;

  AccountUse(BackgroundWork background) {
    this.background = background;
  }

  /** Its backlogs have one place in the background, however many connections it has. */
  void giveTurns(Input input) {
    behind.add(input);
    carryOn();
  }

  void countUnderWay(long bytes) {
    underWayBytes += bytes;
    carryOn();
  }

  private void carryOn() {
    if (!inBackground && mayGoOn()) {
      inBackground = true;
      background.add(this::step);
    }
  }

  private boolean step() {
    Input next = behind.removeFirst();
    if (next.catchUp()) {
      behind.add(next);
    }
    inBackground = mayGoOn();
    return inBackground;
  }

  private boolean mayGoOn() {
    return !behind.isEmpty() && underWayBytes < WINDOW_BYTES;
  }

  /** Whether so much input may be handled at once, ahead of other accounts'. If so, it counts. */
  boolean takesPromptly(int bytes, long nowNanos) {
    if (prompt == null) {
      prompt = new Allowance(PROMPT_BYTES_PER_SECOND, PROMPT_BURST_BYTES, nowNanos);
    }
    return prompt.take(bytes, nowNanos);
  }
}
