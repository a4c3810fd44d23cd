package org.lattice.domain.program;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.lattice.document.Crowd;
import org.lattice.document.FrozenConversation;
import org.lattice.document.Group;
import org.lattice.document.Limits;
import org.lattice.document.Op;
import org.lattice.document.Role;

/**
 * Those of an origin's people who follow a {@link Successor}'s text in writes of their own, since
 * they are too many for its creation. Which write has whom follows from the origin's version alone,
 * so a repeat can leave out those who have been removed since, and keep the writes that are saved.
 */
final class InheritedCrowd {
  /** Release 0.5.0 could not finish such a copy. */
  static final int FIRST_FORMAT = 6;

  /** So many fit one write, however long their addresses. */
  private static final int PER_WRITE = 500;

  private static final int OP_BYTES = 10;
  private static final String MARK = "crowd-";
  private static final int DIGEST_CHARS = 32;

  private final NavigableSet<String> addresses;

  /** Without those who must be in the creation. */
  InheritedCrowd(FrozenConversation origin, Set<String> apart) {
    addresses = new TreeSet<>(origin.participants().keySet());
    addresses.removeAll(origin.absent().keySet());
    apart.forEach(addresses::remove);
    addresses.removeIf(Group::is);
  }

  /** For the creation, which does not list them, and so needs this to tell requests apart. */
  static Op mark(String requestDigest) {
    return new Op.SetAttribute(MARK + requestDigest.substring(0, DIGEST_CHARS), "");
  }

  static boolean isMarkedIn(List<Op> creation) {
    return creation.stream()
        .anyMatch(
            op ->
                op instanceof Op.SetAttribute set
                    && set.key().startsWith(MARK)
                    && set.value().isEmpty());
  }

  boolean has(String address) {
    return addresses.contains(address);
  }

  boolean isManyOf(Map<String, Role> people) {
    return people.keySet().stream().filter(this::has).count() > Crowd.MOST_LISTED;
  }

  static boolean fitOneWrite(Map<String, Role> people) {
    return people.keySet().stream().mapToLong(address -> OP_BYTES + address.length()).sum()
        < Limits.DELTA_BYTES;
  }

  /** Each begins with a mark, so that none is empty. */
  List<List<Op>> writes(Map<String, Role> people, Op mark) {
    List<List<Op>> writes = new ArrayList<>();
    for (List<String> some : Iterables.partition(addresses, PER_WRITE)) {
      List<Op> ops = new ArrayList<>(List.of(mark));
      for (String address : some) {
        Role role = people.get(address);
        if (role != null) {
          ops.add(new Op.SetParticipant(address, role));
        }
      }
      writes.add(ops);
    }
    return writes;
  }
}
