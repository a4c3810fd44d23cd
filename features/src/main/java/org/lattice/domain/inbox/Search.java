package org.lattice.domain.inbox;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.stream.Collectors.joining;
import static org.lattice.domain.text.Folding.fold;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.document.Document;
import org.lattice.domain.text.Folding;
import org.lattice.domain.text.Spellings;

/**
 * Looks through one conversation, a little at a time. It matches if each word or phrase is
 * somewhere in its title, its participants' addresses, its messages or its files' names, once both
 * are folded.
 */
final class Search {
  private static final int MOST_QUERY_LENGTH = 200;
  private static final int CHARACTERS_PER_STEP = 40_000;
  private static final int CHARACTERS_PER_MESSAGE = 50;

  /** A long message is read in pieces, which overlap so that no word falls between two. */
  private static final int OVERLAP = 8 * MOST_QUERY_LENGTH;

  /** A phrase in quotation marks, which may still lack the closing one, or else a word. */
  private static final Pattern TERM =
      Pattern.compile("[\"“”„«»]([^\"“”„«»]+)[\"“”„«»]?|\\S+", Pattern.UNICODE_CHARACTER_CLASS);

  private static final CharMatcher BLANK = CharMatcher.whitespace();

  private final List<String> words;
  private final Map<String, Pattern> phrases = new HashMap<>();
  private final List<String> missing;

  /** The newest messages come first, so that the snippet is of a recent match. */
  private int unsearched;

  private int position;

  /** The message's deleted items at its last piece. Each one since may have moved the rest back. */
  private int deleted;

  /** The words in the pieces so far of the message that is being read. */
  private final Set<String> inMessage = new HashSet<>();

  private @Nullable Match match;
  private int snippetWords;

  record Match(long message, String snippet) {}

  Search(List<String> words, Conversation document) {
    this.words = List.copyOf(new LinkedHashSet<>(words));
    this.missing = new ArrayList<>(this.words);
    this.unsearched = document.messageCount();
    if (!words.isEmpty()) {
      for (String text : heading(document)) {
        var _ = find(text);
      }
    }
  }

  /** All that a search would look through, folded, and each piece only when it is asked for. */
  static Iterator<String> texts(Document document) {
    return Iterators.concat(
        heading(document).iterator(),
        Iterators.concat(
            Iterators.transform(
                document.messages().iterator(), one -> pieces(document, one.id()))));
  }

  private static List<String> heading(Document document) {
    String addresses = String.join(" ", document.participants().keySet());
    return List.of(
        fold(document.attributes().getOrDefault("title", "")),
        addresses,
        addresses.contains("xn--") ? fold(unicodeAddresses(document)) : "");
  }

  private static Iterator<String> pieces(Document document, long message) {
    int length = document.length(message);
    return IntStream.iterate(
            0, at -> at == 0 || at + OVERLAP < length, at -> at + CHARACTERS_PER_STEP)
        .mapToObj(at -> fold(piece(document, message, at)))
        .iterator();
  }

  private static String piece(Document document, long message, int position) {
    return Snippets.withFilesNames(document, message, position, CHARACTERS_PER_STEP + OVERLAP);
  }

  /** A phrase counts as one word, with a space between its parts. */
  static List<String> words(String query) {
    checkArgument(
        query.length() <= MOST_QUERY_LENGTH, "q has at most %s characters", MOST_QUERY_LENGTH);
    List<String> words =
        TERM.matcher(query)
            .results()
            .map(term -> fold(term.group(1) != null ? term.group(1) : term.group()))
            .map(term -> BLANK.trimAndCollapseFrom(term, ' '))
            .filter(term -> !term.isEmpty())
            .toList();
    // A query of accents alone finds nothing, where no words would find everything.
    return words.isEmpty() ? Splitter.on(BLANK).omitEmptyStrings().splitToList(query) : words;
  }

  /** Returns whether more remains. */
  boolean step(Conversation document) {
    unsearched = Math.min(unsearched, document.messageCount());
    for (int read = 0; read < CHARACTERS_PER_STEP && !isOver(); ) {
      long message = document.messageId(unsearched - 1);
      int deletedNow = document.deletedCount(message);
      position -= Math.clamp((long) deletedNow - deleted, 0, position);
      deleted = deletedNow;
      String text = piece(document, message, position);
      look(message, text);
      position += CHARACTERS_PER_STEP;
      if (position + OVERLAP >= document.length(message)) {
        position = 0;
        unsearched--;
        inMessage.clear();
      }
      read += CHARACTERS_PER_MESSAGE + text.length();
    }
    return !isOver();
  }

  boolean matches() {
    return missing.isEmpty();
  }

  /** The message with the most of the words. Null if none had any. */
  @Nullable Match match() {
    return match;
  }

  private static String unicodeAddresses(Document document) {
    return document.participants().keySet().stream()
        .filter(address -> address.contains("xn--"))
        .map(Spellings::unicode)
        .collect(joining(" "));
  }

  private boolean isOver() {
    return unsearched == 0 || snippetWords == words.size();
  }

  private void look(long message, String text) {
    String folded = fold(text);
    List<String> found = find(folded);
    if (inMessage.addAll(found) && inMessage.size() > snippetWords) {
      snippetWords = inMessage.size();
      if (match == null || match.message() != message) {
        int index = Folding.originalIndex(text, indexOf(found.getFirst(), folded));
        match = new Match(message, Snippets.at(text, index));
      }
    }
  }

  private List<String> find(String folded) {
    List<String> found = words.stream().filter(word -> indexOf(word, folded) >= 0).toList();
    missing.removeAll(found);
    return found;
  }

  private int indexOf(String word, String folded) {
    if (word.indexOf(' ') < 0) {
      return folded.indexOf(word);
    }
    Matcher phrase = phrases.computeIfAbsent(word, Search::withAnyBlanks).matcher(folded);
    return phrase.find() ? phrase.start() : -1;
  }

  private static Pattern withAnyBlanks(String phrase) {
    return Pattern.compile(
        Splitter.on(' ').splitToStream(phrase).map(Pattern::quote).collect(joining("\\s++")),
        Pattern.UNICODE_CHARACTER_CLASS);
  }
}
