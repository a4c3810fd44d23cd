package org.lattice.domain.text;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.ibm.icu.text.UnicodeSet;
import org.lattice.document.Names;

/** What people are called. */
public final class PersonNames {
  /** Of a display name, in code points. */
  public static final int LONGEST = 100;

  private static final int LONGEST_ACCOUNT = 64;

  /** Controls, and what would hide or reorder the text beside it. Some scripts need the joiners. */
  private static final UnicodeSet UNSHOWN =
      new UnicodeSet("[[[:Cc:][:Cf:][:Cs:]]-[\\u200C\\u200D]]").freeze();

  private PersonNames() {}

  /** The display name that can be made of any text, such as a provider's or a peer's. */
  public static String shown(String text) {
    StringBuilder name = new StringBuilder();
    CharMatcher.whitespace()
        .trimAndCollapseFrom(text, ' ')
        .codePoints()
        .filter(point -> !UNSHOWN.contains(point))
        .limit(LONGEST)
        .forEach(name::appendCodePoint);
    return CharMatcher.whitespace().trimAndCollapseFrom(name, ' ');
  }

  /** As {@link #shown}, for someone who can be told that it is too long. */
  public static String checked(String text) {
    checkArgument(
        text.strip().codePoints().count() <= LONGEST, "A name has at most %s characters.", LONGEST);
    return shown(text);
  }

  /**
   * The account's name for a provider's user name, such as {@code sean.obrien} for {@code
   * Seán.O'Brien@example.org}.
   */
  public static String account(String userName) {
    int at = userName.lastIndexOf('@');
    String name =
        Folding.fold(at < 0 ? userName : userName.substring(0, at))
            .replace("'", "")
            .replaceAll("[ -~&&[^a-z0-9._+-]]+", "-");
    checkArgument(
        Names.isAddress(name + "@domain"),
        "No address can be made of \"%s\": it needs up to %s Latin letters, digits and ._+-, starting with a letter or digit.",
        userName,
        LONGEST_ACCOUNT);
    return name;
  }
}
