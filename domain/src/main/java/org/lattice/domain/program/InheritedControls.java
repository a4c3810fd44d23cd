package org.lattice.domain.program;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.lattice.document.LevelWish;
import org.lattice.document.Levels;
import org.lattice.document.Op;
import org.lattice.document.Role;

/**
 * A successor's contributors, locks and restrictions. It begins at the first rule level, which has
 * none. So its creation wishes for the next, and lists contributors as readers, after a mark from
 * which a repeat can tell who they were.
 *
 * @param creation its first operations
 * @param rest those that must follow the raise, if any
 */
record InheritedControls(List<Op> creation, List<Op> rest) {
  private static final Op MARK = new Op.SetAttribute("contributors-follow", "");

  /**
   * @param originWasRaised its members then follow the level or have been left behind already, be
   *     they known to this host or not
   * @param moreFollow whether later writes may add contributors or groups too
   */
  static InheritedControls split(List<Op> ops, boolean originWasRaised, boolean moreFollow) {
    List<Op> creation = new ArrayList<>();
    List<Op> rest = new ArrayList<>();
    for (Op op : ops) {
      (Levels.toRead(List.of(op)) == Levels.FIRST ? creation : rest).add(op);
    }
    if (moreFollow || !rest.isEmpty()) {
      creation.add(new LevelWish(Levels.SECOND, originWasRaised).op());
      creation.add(MARK);
      for (Op op : rest) {
        if (op instanceof Op.SetParticipant set) {
          creation.add(new Op.SetParticipant(set.address(), Role.READER));
        }
      }
    }
    return new InheritedControls(creation, rest);
  }

  /** The roles from which a creation was made. */
  static Map<String, Role> peopleIn(List<Op> creation) {
    Map<String, Role> people = new HashMap<>();
    boolean marked = false;
    for (Op op : creation) {
      marked |= op.equals(MARK);
      if (op instanceof Op.SetParticipant set) {
        people.put(set.address(), marked ? Role.CONTRIBUTOR : set.role());
      }
    }
    return people;
  }
}
