package org.lattice.client;

import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import org.lattice.document.Delta;
import org.lattice.document.Op;

/**
 * A host keeps the order of one writer's deltas, but not that of two writers. So a change of
 * participants is not sent while an earlier writer's, which it must follow, has no answer.
 */
final class Turns {
  private Turns() {}

  static boolean changesPeople(Delta delta) {
    return !peopleIn(delta).isEmpty();
  }

  /** Changes of two different people end the same in either order, unless one is their author. */
  static boolean mustFollow(Delta later, Delta earlier) {
    Set<String> one = peopleIn(later);
    Set<String> other = peopleIn(earlier);
    String author = later.writer().author();
    return !one.isEmpty()
        && !other.isEmpty()
        && (one.contains(author) || other.contains(author) || !Collections.disjoint(one, other));
  }

  private static Set<String> peopleIn(Delta delta) {
    Set<String> people = new HashSet<>();
    for (Op op : delta.ops()) {
      if (op instanceof Op.SetParticipant change) {
        people.add(change.address());
      } else if (op instanceof Op.RemoveParticipant removal) {
        people.add(removal.address());
      }
    }
    return people;
  }
}
