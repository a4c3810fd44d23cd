package org.lattice.domain.program;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A place in a stream: a version. Where a restore has made version numbers ambiguous, it also names
 * the history, by the hash of that version or a slightly later one.
 *
 * @param witness the version whose hash is given
 * @param hash the start of that hash in hex, or empty
 */
public record EventId(long version, long witness, String hash) {
  private static final int HASH_BYTES = 8;
  private static final Pattern FORM =
      Pattern.compile("(\\d{1,18})(?:\\.(\\d{1,18})\\.([0-9a-f]{16}))?");

  public static EventId of(long version) {
    return new EventId(version, version, "");
  }

  public static EventId of(long version, long witness, ByteString hash) {
    byte[] start = hash.substring(0, HASH_BYTES).toByteArray();
    return new EventId(version, witness, HexFormat.of().formatHex(start));
  }

  /** Whether its witness may have this hash. All stand-ins begin alike. */
  boolean names(ByteString whole) {
    return equals(of(version, witness, whole));
  }

  public static EventId parse(String text) {
    Matcher parts = FORM.matcher(text);
    checkArgument(parts.matches(), "Last-Event-ID must be a version, or the id of an event.");
    long version = Long.parseLong(parts.group(1));
    if (parts.group(2) == null) {
      return of(version);
    }
    long witness = Long.parseLong(parts.group(2));
    checkArgument(witness >= version, "Last-Event-ID is not the id of an event.");
    return new EventId(version, witness, parts.group(3));
  }

  @Override
  public String toString() {
    return hash.isEmpty() ? Long.toString(version) : version + "." + witness + "." + hash;
  }
}
