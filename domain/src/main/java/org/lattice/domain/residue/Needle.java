package org.lattice.domain.residue;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import java.util.Arrays;
import java.util.Map;
import org.lattice.platform.LruMap;

/** The text that is sought, also where it comes in pieces. */
final class Needle {
  /** The index holds runs of three, and anything much shorter turns up by chance. */
  private static final int LEAST_CHARS = 6;

  private static final int MOST_STREAMS = 100_000;

  private final String text;
  private final byte[] bytes;

  /** The end of each stream so far, too short to hold the text. */
  private final Map<Object, byte[]> ends = new LruMap<>(MOST_STREAMS);

  Needle(String text) {
    checkArgument(text.length() >= LEAST_CHARS, "the text needs %s characters", LEAST_CHARS);
    this.text = text;
    this.bytes = text.getBytes(UTF_8);
  }

  String text() {
    return text;
  }

  boolean isIn(byte[] haystack) {
    return Bytes.indexOf(haystack, bytes) >= 0;
  }

  /** Whether it ends in this piece, which follows the last of an equal stream. */
  boolean endsIn(Object stream, byte[] piece) {
    byte[] joined = Bytes.concat(ends.getOrDefault(stream, new byte[0]), piece);
    int kept = Math.min(joined.length, bytes.length - 1);
    ends.put(stream, Arrays.copyOfRange(joined, joined.length - kept, joined.length));
    return isIn(joined);
  }
}
