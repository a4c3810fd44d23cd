package org.lattice.domain.residue;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.lattice.platform.LruMap;

/**
 * The text that is sought, also where it comes in pieces. Each line is sought by itself, since
 * lines may be separate secrets, and may have been stored with other ends.
 */
final class Needle {
  /** The index holds runs of three, and anything much shorter turns up by chance. */
  private static final int LEAST_CHARS = 6;

  private static final int MOST_STREAMS = 100_000;

  /** Every key of its kind has these. */
  private static final Pattern ARMOUR = Pattern.compile("-----(BEGIN|END) [A-Z0-9 ]+-----");

  private final List<String> lines = new ArrayList<>();
  private final List<Integer> tooShort = new ArrayList<>();
  private final List<byte[]> encoded;
  private final int longest;

  /** The end of each stream so far, too short to hold the text. */
  private final Map<Object, byte[]> ends = new LruMap<>(MOST_STREAMS);

  Needle(String text) {
    checkArgument(text.indexOf(0) < 0, "the text is not in UTF-8");
    List<String> all = text.lines().map(CharMatcher.whitespace()::trimFrom).toList();
    boolean several = all.stream().filter(line -> !line.isEmpty()).count() > 1;
    for (int i = 0; i < all.size(); i++) {
      String line = all.get(i);
      if (line.length() >= LEAST_CHARS && !(several && ARMOUR.matcher(line).matches())) {
        lines.add(line);
      } else if (line.length() < LEAST_CHARS && line.chars().anyMatch(Character::isLetterOrDigit)) {
        tooShort.add(i + 1);
      }
    }
    checkArgument(!lines.isEmpty(), "the text needs a line of %s characters", LEAST_CHARS);
    this.encoded = lines.stream().map(line -> line.getBytes(UTF_8)).toList();
    this.longest = encoded.stream().mapToInt(bytes -> bytes.length).max().orElseThrow();
  }

  List<String> lines() {
    return lines;
  }

  /** The numbers of the lines that are not sought, and might be secrets. */
  List<Integer> tooShort() {
    return tooShort;
  }

  boolean isIn(String haystack) {
    return lines.stream().anyMatch(haystack::contains);
  }

  boolean isIn(byte[] haystack) {
    return encoded.stream().anyMatch(bytes -> Bytes.indexOf(haystack, bytes) >= 0);
  }

  /** Whether it ends in this piece, which follows the last of an equal stream. */
  boolean endsIn(Object stream, byte[] piece) {
    byte[] joined = Bytes.concat(ends.getOrDefault(stream, new byte[0]), piece);
    int kept = Math.min(joined.length, longest - 1);
    ends.put(stream, Arrays.copyOfRange(joined, joined.length - kept, joined.length));
    return isIn(joined);
  }
}
