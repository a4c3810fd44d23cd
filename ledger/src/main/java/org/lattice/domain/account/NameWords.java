package org.lattice.domain.account;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.AccountRow;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.text.Folding;
import org.lattice.platform.Store;

/** The index by which accounts, or groups, are found from the beginning of any word of a name. */
public enum NameWords {
  ACCOUNTS("a"),
  GROUPS("g");

  private static final int MOST_WORDS = 16;
  private static final Splitter WORDS =
      Splitter.onPattern("[^\\p{L}\\p{M}\\p{N}]+").omitEmptyStrings();

  /** Where a part begins inside a word: O'Neil has one, and Chinese names have no spaces. */
  private static final Pattern PART =
      Pattern.compile("(?:(?<=')|(?=\\p{IsIdeographic}))(?=([\\p{L}\\p{M}\\p{N}']+))");

  private final String kind;

  NameWords(String kind) {
    this.kind = kind;
  }

  byte[] table() {
    return Keys.NAME_WORD.of(kind);
  }

  /** Without case or accents. O'Brien is one word. */
  public static List<String> of(String text) {
    return WORDS
        .splitToStream(Folding.fold(text).replace("'", ""))
        .distinct()
        .limit(MOST_WORDS)
        .toList();
  }

  /** The words by which a name is found: its own, and then the rest of each from any part on. */
  private static List<String> withParts(String name) {
    Stream<String> parts =
        PART.matcher(Folding.fold(name)).results().flatMap(part -> of(part.group(1)).stream());
    return Stream.concat(of(name).stream(), parts).distinct().limit(MOST_WORDS).toList();
  }

  /** The words by which a name is found, each after a space. */
  public static String spaced(String text) {
    return " " + String.join(" ", withParts(text));
  }

  /** Whether each typed word begins one of those. */
  public static boolean matches(String spaced, List<String> typed) {
    return typed.stream().allMatch(word -> spaced.contains(" " + word));
  }

  /** What an account is found by. One word with no display name needs only its own row. */
  static String textOf(String name, @Nullable AccountRow row) {
    return row == null
            || row.getDisabled()
            || (row.getDisplayName().isEmpty() && of(name).size() == 1)
        ? ""
        : row.getDisplayName() + " " + name;
  }

  /** Of the rows of every word that begins so. */
  public byte[] prefix(String beginning) {
    return Keys.NAME_WORD.of(kind, ByteString.copyFromUtf8(beginning));
  }

  /** The account's name, or the group's id. */
  public static String owner(byte[] key) {
    int start = key.length - 1;
    while (key[start - 1] != 0) {
      start--;
    }
    return Keys.name(key, start);
  }

  void update(AccountChange change, String owner, String oldText, String text) {
    if (!oldText.equals(text)) {
      rows(owner, oldText).forEach(row -> change.write(row.toBuilder().clearValue().build()));
      rows(owner, text).forEach(change::write);
    }
  }

  /** Writes those of an account's rows that an earlier release left out. */
  public static void complete(Store store, AccountChange change, String name, AccountRow row) {
    String text = textOf(name, row);
    if (row.getDisplayName().isEmpty() || !withParts(text).equals(of(text))) {
      List<Row> rows = ACCOUNTS.rows(name, text);
      if (!rows.stream()
          .allMatch(
              one ->
                  Arrays.equals(
                      store.get(one.getKey().toByteArray()), one.getValue().toByteArray()))) {
        var _ = change.guarded().find(name);
        rows.forEach(change::write);
      }
    }
  }

  List<Row> rows(String owner, String text) {
    ByteString all = ByteString.copyFromUtf8(spaced(text));
    return withParts(text).stream()
        .map(word -> Stored.put(Keys.NAME_WORD.of(kind, word, owner), all))
        .toList();
  }
}
