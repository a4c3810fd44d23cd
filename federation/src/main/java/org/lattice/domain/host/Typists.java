package org.lattice.domain.host;

import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lattice.document.WriterId;
import org.lattice.domain.schedule.Allowance;
import org.lattice.platform.LruMap;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Version;

/**
 * Tells the keystrokes in one busy conversation from its pastes, backlogs and imports. Those can be
 * slowed to suit a link. Keystrokes keep coming, so pacing them would only make them late.
 */
final class Typists {
  /** About twenty keys a second, which no person keeps up and an import does. */
  private static final int BYTES_PER_SECOND = 1536;

  private static final int BURST_BYTES = 2 << 10;

  private static final int MOST_WRITERS = 4096;

  /** Now and then a typist pastes a line, or holds a key down. */
  private static final int UNTYPED_BYTES_PER_SECOND = 8 << 10;

  private static final int UNTYPED_BURST_BYTES = 16 << 10;

  /** An import's first moments look like typing, and would fill a thin link for seconds. */
  private static final long TRIAL_NANOS = SECOND;

  private final Map<WriterId, Allowance> allowances = new LruMap<>(MOST_WRITERS);
  private final Allowance untyped;
  private long trialEndNanos;
  private long untypedVersion;

  /** Nothing is known of the history up to this version. */
  Typists(long version, long now) {
    this.untypedVersion = version;
    this.untyped = new Allowance(UNTYPED_BYTES_PER_SECOND, UNTYPED_BURST_BYTES, now);
    this.trialEndNanos = now + TRIAL_NANOS;
  }

  boolean areOnlyTyping(long now) {
    return now - trialEndNanos >= 0;
  }

  boolean typedAllAfter(long version) {
    return version >= untypedVersion;
  }

  void add(Segment segment, long now) {
    @Nullable WriterId last = null;
    int run = 0;
    for (Version version : segment.versions()) {
      run = version.writer().equals(last) ? run + 1 : 1;
      last = version.writer();
      int bytes = version.entry().bytes().size();
      Allowance allowance =
          allowances.computeIfAbsent(last, _ -> new Allowance(BYTES_PER_SECOND, BURST_BYTES, now));
      boolean backlog = run > Intake.LIVE_DELTAS;
      if ((backlog || !allowance.take(bytes, now)) && !untyped.take(bytes, now)) {
        untypedVersion = version.number();
        trialEndNanos = now + TRIAL_NANOS;
      }
    }
  }
}
