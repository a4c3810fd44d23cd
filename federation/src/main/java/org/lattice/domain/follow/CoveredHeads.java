package org.lattice.domain.follow;

import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.Set;
import org.lattice.document.Blanks;
import org.lattice.protocol.BadHistoryException;
import org.lattice.protocol.Segment;

/**
 * One reading ahead through a follower's copy of a conversation. Followers have only their last
 * head signed again when the host revokes a key, so this follows the hashes to a head that counts,
 * which covers those on the way. It keeps the earliest, and another reading finds the rest.
 */
public final class CoveredHeads {
  private static final int MOST = 1 << 14;

  /** After this, a reading that found no cover is repeated, since the root may acknowledge one. */
  private static final long BARE_NANOS = 60 * SECOND;

  private final Set<ByteString> covered = new HashSet<>();
  private final Set<ByteString> bare = new HashSet<>();
  private long lastVersion;
  private ByteString lastHash = ByteString.EMPTY;
  private long lastKeyMillis;
  private long readNanos;

  /** Takes the next segment. If its head {@code counts}, that signature has been checked. */
  public void read(Segment segment, boolean counts, long nowNanos) throws BadHistoryException {
    long keyMillis = segment.versions().getLast().entry().keyTimeMillis();
    // A thief could otherwise date one last entry before his key ended.
    if (!bare.isEmpty() && (!continues(segment) || keyMillis < lastKeyMillis)) {
      throw new BadHistoryException("version " + segment.end() + " does not continue the history");
    }
    if (counts) {
      covered.addAll(bare);
      bare.clear();
    } else if (covered.size() + bare.size() < MOST) {
      bare.add(segment.endHash());
    }
    lastVersion = segment.end();
    lastHash = segment.endHash();
    lastKeyMillis = keyMillis;
    readNanos = nowNanos;
  }

  public boolean covers(Segment segment) {
    return covered.contains(segment.endHash());
  }

  /** Whether no head that counts has lately been found to follow the segment's. */
  public boolean isBare(Segment segment, long nowNanos) {
    return bare.contains(segment.endHash()) && nowNanos - readNanos < BARE_NANOS;
  }

  private boolean continues(Segment segment) {
    return segment.after() <= lastVersion
        && lastVersion < segment.end()
        && Blanks.agree(segment.hashAt(lastVersion), lastHash);
  }
}
