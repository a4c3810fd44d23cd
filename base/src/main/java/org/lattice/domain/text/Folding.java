package org.lattice.domain.text;

import com.google.common.io.Resources;
import com.ibm.icu.text.FilteredNormalizer2;
import com.ibm.icu.text.Normalizer2;
import com.ibm.icu.text.UnicodeSet;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;

/** The form in which text is searched: without case, accents or differences of Unicode form. */
public final class Folding {
  private static final String TABLE = "org/apache/lucene/analysis/icu/utr30.nrm";
  private static final char FIRST_NON_ASCII = 0x80;

  /** Putting a run of marks in order is quadratic, so a longer one is folded in parts. */
  private static final int MOST_MARKS = 32;

  private static final String ANCHOR = "\uFFFC";

  /** The table drops these two as accents, but code is searched too. */
  static final Normalizer2 FOLDER =
      new FilteredNormalizer2(load(), new UnicodeSet().addAll("^`").complement().freeze());

  /** What each character that folds to one does, once it has been met. Far quicker than ICU. */
  private static final char[] SINGLES = new char[Character.MAX_VALUE + 1];

  private static final char NOT_SINGLE = Character.MAX_VALUE;

  private Folding() {}

  /** Also drops inline replies' anchors, which may stand inside a word. */
  public static String fold(String text) {
    String whole = text.replace(ANCHOR, "");
    char[] singles = new char[whole.length()];
    StringBuilder folded = new StringBuilder();
    for (int at = 0; at < singles.length; ) {
      int end = foldSingles(whole, at, singles);
      if (end - at == singles.length) {
        return new String(singles);
      }
      folded.append(singles, at, end - at);
      at = Math.min(end + 1, singles.length);
      while (at < singles.length && single(whole.charAt(at)) == NOT_SINGLE) {
        at++;
      }
      foldInParts(whole.substring(end, at), folded);
    }
    return folded.toString();
  }

  /** Folds characters that the next cannot change, as far as the array goes. Returns their end. */
  private static int foldSingles(String text, int from, char[] into) {
    for (int at = from; at < into.length; at++) {
      into[at] = single(text.charAt(at));
      if (into[at] == NOT_SINGLE) {
        return Math.max(from, at - 1);
      }
    }
    return into.length;
  }

  private static char single(char character) {
    char known = SINGLES[character];
    return known != 0 ? known : learnSingle(character);
  }

  private static char learnSingle(char character) {
    String alone = String.valueOf(character);
    String folded = FOLDER.normalize(alone);
    boolean isSingle =
        folded.length() == 1
            && !alone.equals(ANCHOR)
            && !Character.isSurrogate(character)
            && FOLDER.hasBoundaryBefore(character);
    SINGLES[character] = isSingle ? folded.charAt(0) : NOT_SINGLE;
    return SINGLES[character];
  }

  private static void foldInParts(String whole, StringBuilder folded) {
    int start = 0;
    int marks = 0;
    for (int i = 0; i < whole.length(); i += Character.charCount(whole.codePointAt(i))) {
      marks = whole.charAt(i) < FIRST_NON_ASCII || startsCharacter(whole, i) ? 0 : marks + 1;
      if (marks > MOST_MARKS) {
        folded.append(FOLDER.normalize(whole.substring(start, i)));
        start = i;
        marks = 1;
      }
    }
    folded.append(FOLDER.normalize(whole.substring(start)));
  }

  /** Where in the text the character is that stands at an index of the folded text. */
  public static int originalIndex(String text, int foldedIndex) {
    if (foldedIndex < text.length()
        && foldSingles(text, 0, new char[foldedIndex + 1]) > foldedIndex) {
      return foldedIndex;
    }
    int low = 0;
    int foldedLow = 0;
    for (int high = text.length(); high - low > 1; ) {
      int middle = (low + high) >>> 1;
      while (middle < high && !startsCharacter(text, middle)) {
        middle++;
      }
      int foldedMiddle = foldedLow + fold(text.substring(low, middle)).length();
      if (middle < high && foldedMiddle <= foldedIndex) {
        low = middle;
        foldedLow = foldedMiddle;
      } else {
        high = middle < high ? middle : (low + high) >>> 1;
      }
    }
    return low;
  }

  private static boolean startsCharacter(String text, int index) {
    return !Character.isLowSurrogate(text.charAt(index))
        && FOLDER.hasBoundaryBefore(text.codePointAt(index));
  }

  private static Normalizer2 load() {
    try (InputStream table = Resources.getResource(TABLE).openStream()) {
      return Normalizer2.getInstance(table, "utr30", Normalizer2.Mode.COMPOSE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
