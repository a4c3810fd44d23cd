package org.lattice.client;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.lattice.document.AccessOrder;
import org.lattice.document.Delta;
import org.lattice.document.Op;

/**
 * Keeps the {@link AccessOrder} among a client's writers. Of two writers' deltas, either of which
 * changes access, the later is not sent until the earlier is held or answered.
 */
final class Turns {
  /** The writers with something unsaved, of which some delta changes access. Mostly none. */
  private final Set<Writer> changers = new LinkedHashSet<>(0);

  /** They try again after the next answer. */
  private final Set<Writer> heldBack = new LinkedHashSet<>(0);

  private long last;

  /**
   * A delta's place among the client's.
   *
   * @param guests those whose roles it sets, if that is all that it does and none is its author
   * @param departs whether it removes its author
   */
  record Turn(long place, boolean isChange, Set<String> guests, boolean departs) {
    /** A server sends a departure behind all that it holds, so no later change may be held yet. */
    boolean mustFollow(Turn earlier, boolean isHeld) {
      // Roles of different people end the same in any order, and thousands may be invited at once.
      boolean commutes =
          !guests.isEmpty()
              && !earlier.guests.isEmpty()
              && Collections.disjoint(guests, earlier.guests);
      return earlier.place < place
          && (isChange || earlier.isChange)
          && !commutes
          && (!isHeld || (isChange && earlier.departs));
    }
  }

  Turn take(Writer writer, Delta delta) {
    if (!AccessOrder.isChange(delta)) {
      return new Turn(++last, false, Set.of(), false);
    }
    changers.add(writer);
    boolean departs = delta.ops().contains(new Op.RemoveParticipant(delta.writer().author()));
    return new Turn(++last, true, guestsOf(delta), departs);
  }

  void retire(Writer writer) {
    changers.remove(writer);
  }

  /** Whether a delta of this writer must wait for one of the others'. */
  boolean holdsBack(Writer writer, Turn turn, Collection<Writer> all) {
    for (Writer other : turn.isChange ? all : changers) {
      if (other != writer
          && other.conversation().equals(writer.conversation())
          && other.precedes(turn)) {
        heldBack.add(writer);
        return true;
      }
    }
    return false;
  }

  /** After an answer: the writers whose turn may have come. */
  List<Writer> release() {
    if (heldBack.isEmpty()) {
      return List.of();
    }
    List<Writer> due = new ArrayList<>(heldBack);
    heldBack.clear();
    return due;
  }

  private static Set<String> guestsOf(Delta delta) {
    Set<String> guests = new HashSet<>();
    for (Op op : delta.ops()) {
      if (op instanceof Op.SetParticipant set && !set.address().equals(delta.writer().author())) {
        guests.add(set.address());
      } else if (!AccessOrder.isMark(op)) {
        return Set.of();
      }
    }
    return guests;
  }
}
