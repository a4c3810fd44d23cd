package org.lattice.replication.scope;

import com.google.common.collect.EvictingQueue;
import java.util.Queue;
import org.lattice.replication.proto.ReplicationProto.Envelope;
import org.lattice.replication.proto.ReplicationProto.Vouched;

/**
 * Which life of a sibling counts. Two machines may run as one node, if the one that was replaced
 * comes back. Each lacks what the other acknowledged, so the first must start over and be proven
 * again.
 *
 * <p>A life needs this node's report to leave its silence, so this process hears the beginning of
 * every life that is younger than itself, and the last to begin counts. Of the older ones it takes
 * one, while it is silent itself, and only if the third node knows no other.
 *
 * <p>Processes that resume a life take turns, and only the latest turn counts. So a machine that is
 * put back to a snapshot of its memory is noticed, though its life is the same.
 */
public final class SiblingLives {
  static final long NONE = 0;

  private static final int REMEMBERED = 1024;

  private final Queue<Long> ended = EvictingQueue.create(REMEMBERED);
  private long current = NONE;
  private long turn;
  private boolean heardBegin;
  private long changes;

  /** For another log, whose lives count their own turns. */
  SiblingLives copy() {
    SiblingLives copy = new SiblingLives();
    copy.ended.addAll(ended);
    copy.current = current;
    copy.heardBegin = heardBegin;
    return copy;
  }

  Vouched.Sibling describe() {
    return Vouched.Sibling.newBuilder()
        .setCurrent(current)
        .setTurn(turn)
        .setHeardBegin(heardBegin)
        .addAllEnded(ended)
        .build();
  }

  void become(Vouched.Sibling described) {
    current = described.getCurrent();
    turn = described.getTurn();
    heardBegin = described.getHeardBegin();
    ended.clear();
    ended.addAll(described.getEndedList());
  }

  static long turnAfter(long turn, int random) {
    return ((count(turn) + 1) << Integer.SIZE) | Integer.toUnsignedLong(random);
  }

  private static long count(long turn) {
    return turn >>> Integer.SIZE;
  }

  /** Grows whenever {@link #admit} learns something. */
  long changes() {
    return changes;
  }

  long current() {
    return current;
  }

  /**
   * Returns whether the sibling's message counts.
   *
   * @param silent whether this node is
   */
  boolean admit(Envelope message, boolean silent) {
    if (message.getLife() != current) {
      boolean older = message.getJoined() == Envelope.Joined.WITH_YOU;
      if (ended.contains(message.getLife()) || (older && !(silent && current == NONE))) {
        return false;
      }
      replaceWith(message.getLife());
    }
    if (message.getTurn() != turn) {
      if (count(message.getTurn()) <= count(turn)) {
        return false;
      }
      turn = message.getTurn();
      changes++;
    }
    if (!heardBegin && message.getJoined() == Envelope.Joined.NOT_YET) {
      heardBegin = true;
      changes++;
    }
    return true;
  }

  /** The life that counts at the third node. */
  void hearOf(long life) {
    if (life != NONE && life != current && !heardBegin) {
      replaceWith(ended.contains(life) ? NONE : life);
    }
  }

  private void replaceWith(long life) {
    if (current != NONE) {
      ended.add(current);
    }
    current = life;
    turn = 0;
    heardBegin = false;
    changes++;
  }
}
