package org.lattice.replication;

import com.google.common.collect.EvictingQueue;
import java.util.Queue;

/**
 * Which life of a sibling counts: the last to have appeared. Two machines may run as one node, if
 * the one that was replaced comes back. Each lacks what the other acknowledged, so once the second
 * has been heard, the first must start over and be proven again.
 */
final class SiblingLives {
  private static final int REMEMBERED = 1024;

  private final Queue<Long> ended = EvictingQueue.create(REMEMBERED);
  private long current;

  /** Returns whether a message of that life counts. */
  boolean admit(long life) {
    if (life != current) {
      if (ended.contains(life)) {
        return false;
      }
      ended.add(current);
      current = life;
    }
    return true;
  }
}
