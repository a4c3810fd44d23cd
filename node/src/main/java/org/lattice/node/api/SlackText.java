package org.lattice.node.api;

import static org.lattice.node.api.Lines.with;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.lattice.document.Names;

/** Slack's "mrkdwn", which is not Markdown. Whatever is no markup in it stays text. */
final class SlackText {
  private static final String FENCE = "```";
  private static final Pattern QUOTE = Pattern.compile("(>|&gt;) ?");
  private static final Set<String> EVERYONE = Set.of("!channel", "!here", "!everyone");

  private static final String DATE = "!date^";

  /** After a bare address, these belong to the sentence. */
  private static final CharMatcher PUNCTUATION = CharMatcher.anyOf(".,;:!?)]'\"…”’»。、，！？）");

  private static final CharMatcher MARKS = CharMatcher.anyOf("*_~");

  /** Code, references and bare addresses. A mark inside one is no style's. */
  private static final Pattern UNIT =
      Pattern.compile(
          """
          `(?<code>[^`]++)`
          | <(?<target>!date\\^[^<>|]++ | (?:https?://|mailto:|[@!])[^<>|\\s]++)
            (?:\\|(?<label>[^<>]*+))?>
          | (?<other><[a-z][a-z0-9+.-]*+:[^<>|\\s]++ (?:\\|[^<>]*+)?>)
          | (?<url>https?://[^\\s<>`]+?) (?=[\\s<>`] | &[lg]t; | \\z)
          """,
          Pattern.COMMENTS | Pattern.CASE_INSENSITIVE);

  /** A style ends at the next mark of its kind, so that a line of stray marks takes linear time. */
  private static final Pattern STYLE =
      Pattern.compile(
          """
          (?<![\\p{L}\\p{N}*]) \\* (?<bold>[^*\\s][^*]*+) (?<!\\s[*_~]{0,2})
            \\* (?![\\p{L}\\p{N}*])
          | (?<![\\p{L}\\p{N}_]) _ (?<italic>[^_\\s][^_]*+) (?<!\\s[*_~]{0,2})
            _ (?![\\p{L}\\p{N}_])
          | (?<![\\p{L}\\p{N}~]) ~ (?<strike>[^~\\s][^~]*+) (?<!\\s[*_~]{0,2})
            ~ (?![\\p{L}\\p{N}~])
          """,
          Pattern.COMMENTS);

  private final Lines lines;

  SlackText(Lines lines) {
    this.lines = lines;
  }

  /** These three are all that Slack decodes. */
  static String unescape(String text) {
    return text.replace("&lt;", "<").replace("&gt;", ">").replace("&amp;", "&");
  }

  void add(String text) {
    int at = 0;
    while (true) {
      int open = text.indexOf(FENCE, at);
      int close = open < 0 ? -1 : text.indexOf(FENCE, open + FENCE.length());
      if (close < 0) {
        prose(text.substring(at));
        return;
      }
      prose(text.substring(at, open));
      String code = trimmed(text.substring(open + FENCE.length(), close));
      lines.addLines(unescape(code), Map.of("line", "code"));
      at = close + FENCE.length();
    }
  }

  private void prose(String text) {
    for (String line : text.isBlank() ? List.<String>of() : trimmed(text).lines().toList()) {
      Matcher quote = QUOTE.matcher(line);
      boolean quoted = quote.lookingAt();
      lines.start(quoted ? Map.of("line", "quote") : Map.of());
      inline(quoted ? line.substring(quote.end()) : line, Map.of());
    }
  }

  private void inline(String text, Map<String, String> style) {
    BitSet inUnit = new BitSet();
    char[] masked = text.toCharArray();
    for (Matcher unit = UNIT.matcher(text); unit.find(); ) {
      inUnit.set(unit.start(), unit.end());
      // The marks at the end of a bare address may close a style, though they open none.
      String whole =
          unit.group("url") == null
              ? unit.group()
              : MARKS.or(PUNCTUATION).trimTrailingFrom(unit.group());
      Arrays.fill(masked, unit.start(), unit.start() + whole.length(), '.');
    }
    Matcher found = STYLE.matcher(new String(masked));
    int at = 0;
    for (int from = 0; found.find(from); from = Math.max(at, found.start() + 1)) {
      for (String name : List.of("bold", "italic", "strike")) {
        if (found.start(name) >= 0 && !inUnit.get(found.start())) {
          units(text.substring(at, found.start()), style);
          inline(text.substring(found.start(name), found.end(name)), with(style, name, "1"));
          at = found.end();
        }
      }
    }
    units(text.substring(at), style);
  }

  private void units(String text, Map<String, String> style) {
    int at = 0;
    for (Matcher found = UNIT.matcher(text); found.find(); at = found.end()) {
      lines.add(unescape(text.substring(at, found.start())), style);
      if (found.group("code") != null) {
        lines.add(unescape(found.group("code")), with(style, "code", "1"));
      } else if (found.group("url") != null) {
        bareAddress(unescape(found.group()), style);
      } else if (found.group("target") != null) {
        String label = Strings.nullToEmpty(found.group("label"));
        reference(unescape(found.group("target")), unescape(label), style);
      } else {
        lines.add(unescape(found.group("other")), style);
      }
    }
    lines.add(unescape(text.substring(at)), style);
  }

  /** A final bracket is part of it if its pair is. */
  private void bareAddress(String text, Map<String, String> style) {
    int end = PUNCTUATION.trimTrailingFrom(text).length();
    int open = 0;
    for (int i = 0; i < text.length(); i++) {
      char next = text.charAt(i);
      if (next == '(' || next == '[') {
        open++;
      } else if (open > 0 && (next == ')' || next == ']')) {
        open--;
        end = Math.max(end, i + 1);
      }
    }
    lines.addLink("", text.substring(0, end), style);
    lines.add(text.substring(end), style);
  }

  /** What is written {@code <target|label>}. One of Slack's own ids with no label stays so. */
  void reference(String target, String label, Map<String, String> style) {
    String address = target.substring(1).toLowerCase(Locale.ROOT);
    List<String> parts = Splitter.on('^').limit(4).splitToList(target);
    if (EVERYONE.contains(target)) {
      lines.add("@everyone", with(style, "mention", "everyone"));
    } else if (target.startsWith("@") && Names.isAddress(address)) {
      lines.add("@" + address, with(style, "mention", address));
    } else if (target.startsWith(DATE) && parts.size() > 2) {
      String url = parts.size() > 3 ? parts.get(3) : "";
      lines.addLink(SlackDate.shown(parts.get(1), parts.get(2), label), url, style);
    } else if (CharMatcher.anyOf("@!#").matches(target.charAt(0))) {
      lines.add(label.isEmpty() ? "<" + target + ">" : label, style, Map.of());
    } else {
      lines.addLink(label, target, style);
    }
  }

  private static String trimmed(String text) {
    return CharMatcher.anyOf("\r\n").trimFrom(text);
  }
}
