package org.lattice.domain.text;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.ibm.icu.text.IDNA;
import com.ibm.icu.util.ICUInputTooLongException;

/**
 * Turns names as people write them into the one form that {@link org.lattice.document.Names} takes.
 * What is no name stays none, for the caller's check to refuse.
 */
public final class Spellings {
  private static final IDNA UTS_46 =
      IDNA.getUTS46Instance(
          IDNA.NONTRANSITIONAL_TO_ASCII
              | IDNA.NONTRANSITIONAL_TO_UNICODE
              | IDNA.CHECK_BIDI
              | IDNA.CHECK_CONTEXTJ);

  /** Four times the longest domain. ICU's time is quadratic in a run of combining marks. */
  private static final int LONGEST_SPELLING = 1024;

  private Spellings() {}

  /** In any case, in Unicode or Punycode, with or without a final dot. */
  public static String domain(String text) {
    if (text.length() > LONGEST_SPELLING) {
      return text;
    }
    IDNA.Info info = new IDNA.Info();
    String ascii;
    try {
      ascii = UTS_46.nameToASCII(text, new StringBuilder(), info).toString();
    } catch (ICUInputTooLongException _) {
      return text; // One character can stand for many, so even a short text can be too long.
    }
    if (info.hasErrors() && !CharMatcher.ascii().matchesAllOf(text)) {
      return text;
    }
    // A name such as ab--c.test is no valid international name, but may be a domain's.
    String name = info.hasErrors() ? Ascii.toLowerCase(text) : ascii;
    return name.endsWith(".") ? name.substring(0, name.length() - 1) : name;
  }

  public static String address(String text) {
    int domainStart = text.indexOf('@') + 1;
    return Ascii.toLowerCase(text.substring(0, domainStart)) + domain(text.substring(domainStart));
  }

  /** Only the host's spelling is free: the case of a conversation's name counts. */
  public static String conversation(String text) {
    int slash = text.indexOf('/');
    return slash < 0 ? text : domain(text.substring(0, slash)) + text.substring(slash);
  }

  /** A valid address as people read it. */
  public static String unicode(String address) {
    int domainStart = address.indexOf('@') + 1;
    return address.substring(0, domainStart)
        + UTS_46.nameToUnicode(
            address.substring(domainStart), new StringBuilder(), new IDNA.Info());
  }
}
