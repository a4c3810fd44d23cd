package org.lattice.document;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an item says of the file that it stands for. Anyone can type that, so only the digest can be
 * checked. See journal/files.md.
 *
 * @param digest the SHA-256 of the bytes, in lower-case hex
 * @param size -1 if it is not given
 */
public record Attachment(String digest, String name, long size, String type) {
  public static final long MOST_BYTES = 100 << 20;
  public static final int LONGEST_NAME = 255;
  public static final String ITEM = "\uFFFC";

  public static final String KEY = "file";
  private static final String NAME = "file-name";
  private static final String SIZE = "file-size";
  private static final String TYPE = "file-type";
  private static final Pattern DIGEST = Pattern.compile("[0-9a-f]{64}");
  private static final Set<String> PICTURES =
      Set.of("image/png", "image/jpeg", "image/gif", "image/webp", "image/avif");

  /** These would make a path of a name, or hide how it ends. */
  private static final CharMatcher MISLEADING =
      CharMatcher.javaIsoControl()
          .or(CharMatcher.anyOf("/\\\uFFFC"))
          .or(CharMatcher.inRange('\u2028', '\u202E'))
          .or(CharMatcher.inRange('\u2066', '\u2069'));

  public Attachment {
    name = safeName(name);
  }

  public static String safeName(String name) {
    int[] start = name.codePoints().limit(LONGEST_NAME).toArray();
    String safe = MISLEADING.replaceFrom(new String(start, 0, start.length), '_').strip();
    return CharMatcher.is('.').matchesAllOf(safe) ? KEY : safe;
  }

  public static boolean isDigest(String text) {
    return DIGEST.matcher(text).matches();
  }

  public static @Nullable Attachment of(Attributes attributes) {
    String digest = attributes.isEmpty() ? null : attributes.get(KEY);
    if (digest == null || !isDigest(digest)) {
      return null;
    }
    return new Attachment(
        digest,
        requireNonNullElse(attributes.get(NAME), ""),
        requireNonNullElse(Longs.tryParse(requireNonNullElse(attributes.get(SIZE), "")), -1L),
        requireNonNullElse(attributes.get(TYPE), ""));
  }

  /** Those that a delta inserts, or sets by a format. */
  public static Stream<Attachment> namedBy(List<Op> ops) {
    return ops.stream()
        .flatMap(op -> op instanceof Op.Edit edit ? edit.steps().stream() : Stream.empty())
        .flatMap(step -> Stream.ofNullable(of(Mentions.attributesOf(step))));
  }

  /** The same text, with a file's attributes only where they show one. */
  public static Stream<Span> confine(Span span) {
    if (span.attributes().get(KEY) == null) {
      return Stream.of(span);
    }
    Attributes others =
        Attributes.of(
            Maps.filterKeys(
                span.attributes().asMap(), key -> !key.equals(KEY) && !key.startsWith(KEY + "-")));
    return Stream.of(span.text().splitWithDelimiters(ITEM + "+", 0))
        .filter(part -> !part.isEmpty())
        .map(part -> new Span(part, part.startsWith(ITEM) ? span.attributes() : others));
  }

  /** The first in the present text that has this digest. */
  public static @Nullable Attachment find(Document document, String digest) {
    for (Message message : document.inOrder()) {
      Attachment found = find(document, message.id, digest);
      if (found != null) {
        return found;
      }
    }
    return null;
  }

  /** The same in one message, which need not exist. */
  public static @Nullable Attachment find(Document document, long message, String digest) {
    Message found = document.find(message);
    for (Leaf leaf : found == null ? List.<Leaf>of() : found.items.leaves()) {
      for (int i = 0; leaf.hasAttributes() && i < leaf.size; i++) {
        if (leaf.item(i) == ITEM.charAt(0) && digest.equals(leaf.attributes(i).get(KEY))) {
          return of(leaf.attributes(i));
        }
      }
    }
    return null;
  }

  /** Whether it claims to be a picture of a kind that holds no script. */
  public boolean isPicture() {
    return PICTURES.contains(type);
  }

  /** Where it is in an export. A name that no file system would take loses its start. */
  public String path() {
    String end = name;
    while (Utf8.encodedLength(end) > LONGEST_NAME) {
      end = end.substring(end.offsetByCodePoints(0, 1));
    }
    return "files/" + digest + "/" + end;
  }

  /** For plain text. */
  public String label() {
    return "[%s, file %s]".formatted(name, digest);
  }

  public Map<String, String> attributes() {
    return ImmutableMap.of(KEY, digest, NAME, name, SIZE, Long.toString(size), TYPE, type);
  }
}
