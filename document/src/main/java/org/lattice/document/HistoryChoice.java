package org.lattice.document;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An owner's word on whether people may read what was deleted before they were added.
 *
 * <p>It is a mark, which removes an attribute that nobody sets, and so changes no content. It
 * counts only after its author has made themselves owner in the same delta. Every host and follower
 * refuses that of anyone else, so the delta alone proves the right.
 */
public enum HistoryChoice {
  HIDDEN("history-hidden"),
  SHARED("history-shared");

  private final String key;

  HistoryChoice(String key) {
    this.key = key;
  }

  public static HistoryChoice of(boolean shared) {
    return shared ? SHARED : HIDDEN;
  }

  public Op.SetAttribute mark() {
    return new Op.SetAttribute(key, "");
  }

  /** The operations with which an owner makes this choice. */
  public List<Op> by(String owner) {
    return List.of(new Op.SetParticipant(owner, Role.OWNER), mark());
  }

  /** The last that an author's operations make, if any. */
  public static @Nullable HistoryChoice in(List<Op> ops, String author) {
    HistoryChoice choice = null;
    boolean owns = false;
    for (Op op : ops) {
      if (op instanceof Op.SetParticipant set && set.address().equals(author)) {
        owns = set.role() == Role.OWNER;
      } else if (owns && op.equals(HIDDEN.mark())) {
        choice = HIDDEN;
      } else if (owns && op.equals(SHARED.mark())) {
        choice = SHARED;
      }
    }
    return choice;
  }
}
