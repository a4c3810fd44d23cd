package org.lattice.domain.standing;

import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongPredicate;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.platform.Loop;

/** Finds out whether followed copies hold all that their hosts have, for one who asks often. */
final class CurrentCopies {
  /** Longer than a round trip on the slowest link. */
  private static final long QUESTION_NANOS = 1800 * SECOND;

  private final Loop loop;
  private final Standings.Hosts hosts;
  private final Map<String, LongPredicate> questions = new HashMap<>();

  CurrentCopies(Loop loop, Standings.Hosts hosts) {
    this.loop = loop;
    this.hosts = hosts;
  }

  boolean isCurrent(ConversationCopy copy, String address) {
    String id = copy.id();
    LongPredicate endsBy = questions.get(id);
    if (endsBy == null) {
      LongPredicate asked = hosts.askHead(id, address, () -> questions.containsKey(id));
      questions.put(id, asked);
      loop.schedule(QUESTION_NANOS, () -> questions.remove(id, asked));
      return false;
    }
    return endsBy.test(copy.version()) && questions.remove(id, endsBy);
  }
}
