package org.lattice.domain.lead;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import org.lattice.domain.ledger.Rounds;

/**
 * The leader checks the rows that a write expects before it logs it, and sees only other writes. So
 * a command that changes a conversation's rows as it is applied must not be in the log's way
 * together with a write of them.
 */
public final class RowGate {
  private final Rounds rounds;

  /** By conversation, the work that waits. */
  private final Map<String, Queue<Runnable>> closed = new HashMap<>();

  RowGate(Rounds rounds) {
    this.rounds = rounds;
  }

  /**
   * Runs the task once the conversation's earlier writes are applied. Later ones wait until what it
   * has logged is applied too.
   */
  public void alone(String conversation, Runnable task) {
    pass(
        conversation,
        () -> {
          closed.put(conversation, new ArrayDeque<>());
          rounds.afterApplied(
              () -> {
                try {
                  task.run();
                } finally {
                  rounds.afterApplied(() -> open(conversation));
                }
              });
        });
  }

  void pass(String conversation, Runnable write) {
    Queue<Runnable> waiting = closed.get(conversation);
    if (waiting == null) {
      write.run();
    } else {
      waiting.add(write);
    }
  }

  private void open(String conversation) {
    Queue<Runnable> waiting = closed.remove(conversation);
    if (waiting != null) {
      waiting.forEach(work -> pass(conversation, work));
    }
  }
}
