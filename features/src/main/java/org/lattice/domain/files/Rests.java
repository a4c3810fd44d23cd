package org.lattice.domain.files;

import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.List;
import java.util.Map;
import org.lattice.domain.schedule.Nanos;
import org.lattice.platform.Loop;
import org.lattice.platform.LruMap;

/**
 * A file that nobody offers is asked for ever less often, while the same domains would be asked.
 */
final class Rests {
  private static final long FIRST_NANOS = 30 * SECOND;
  private static final long LONGEST_NANOS = 3600 * SECOND;
  private static final int MOST = 8192;

  private final Loop loop;
  private final Map<FileId, Rest> rests = new LruMap<>(MOST);

  private record Rest(int holdersHash, int earlier, long untilNanos) {}

  Rests(Loop loop) {
    this.loop = loop;
  }

  void begin(FileId id, List<String> holders) {
    Rest last = rests.get(id);
    int earlier = last == null || last.holdersHash() != holders.hashCode() ? 0 : last.earlier() + 1;
    long nanos = Nanos.backoff(FIRST_NANOS, earlier, LONGEST_NANOS);
    rests.put(id, new Rest(holders.hashCode(), earlier, loop.nanos() + nanos));
  }

  boolean isResting(FileId id, List<String> holders) {
    Rest rest = rests.get(id);
    return rest != null
        && rest.holdersHash() == holders.hashCode()
        && loop.nanos() - rest.untilNanos() < 0;
  }

  void endAll(String conversation) {
    rests.keySet().removeIf(id -> id.conversation().equals(conversation));
  }
}
