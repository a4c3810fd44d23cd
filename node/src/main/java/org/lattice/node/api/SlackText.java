package org.lattice.node.api;

import static org.lattice.node.api.Lines.with;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Names;

/** Slack's "mrkdwn", which is not Markdown. Whatever is no markup in it stays text. */
final class SlackText {
  private static final String FENCE = "```";

  /** Before an equals sign or an amount, it is a comparison. */
  private static final Pattern QUOTE =
      Pattern.compile("(>|&gt;)(?!=|\\d++(?:\\.\\d++)?+(?![-:/.)])) ?");

  private static final Pattern SCHEME = Pattern.compile("(?i)https?://");
  private static final Set<String> EVERYONE = Set.of("!channel", "!here", "!everyone");

  private static final String DATE = "!date^";

  private static final CharMatcher MARKS = CharMatcher.anyOf("*_~");
  private static final List<String> STYLES = List.of("bold", "italic", "strike");
  private static final CharMatcher BREAKS = CharMatcher.anyOf("\r\n");
  private static final char MASK = '\0';

  private static final Pattern LABELLED =
      Pattern.compile("(?i)<(?:https?://|mailto:)[^<>|\\s]++\\|[^<>]*+>");

  /** Code, references and bare addresses. A mark inside one is no style's. */
  private static final Pattern UNIT =
      Pattern.compile(
          """
          `(?<code>[^`]++)`
          | <(?<target>!date\\^[^<>|]++ | (?:https?://|mailto:|[@!])[^<>|\\s]++)
            (?:\\|(?<label>[^<>]*+))?>
          | (?<other><[a-z][a-z0-9+.-]*+:[^<>|\\s]++ (?:\\|[^<>]*+)?>)
          | (?<url>(?<=<)https?://[^\\s<>`|]++
            | https?://[^\\s<>`]+? (?=[\\s<>`。、，；：！？「」『』“”] | &[lg]t; | \\z
              | (?! (?<=\\P{ASCII}) （ [\\p{L}\\p{N}]{1,40} ）) （       # but for /東京（都）
              | ） (?<! \\P{ASCII} （ [\\p{L}\\p{N}]{1,40} ）)))
          | (?<unlinked>://[^\\s<>`]++)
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

  /** What {@link #STYLE} finds is no style if its marks are operators or wildcards. */
  private static final Pattern OPERATORS =
      Pattern.compile(
          """
          [\\p{Punct}\\s]++                                         # *:*
          | (?<=[=!.\\\\] | (?<![*_~])/ | [\\p{L}\\p{N}]-) .*+      # name=*db*
          | (?<=[\\p{Punct}&&[^*_~]]) . [-./\\\\=:|"'] .*+          # "*" or "a:*"
          | (?<=\\)) . \\( .*+                                      # (a)*(b)*(c)
          | . [)\\]},;] .*+                                         # SELECT *, a.*
          | .* [-(\\[{/\\\\=] .                                     # *args in /tmp/*
          | .* [,:;.!|"'] . (?=[-./"']{1,3} [\\p{L}\\p{N}])         # ~/a:~/b
          | . (?:[-/] | \\.(?!\\.)) .* (?:[,.|"'] . | \\) . (?=\\()) # *.c or a.*
          | \\* [^\\s\\x00]++ (?=\\.\\p{Alnum} | /\\p{Alpha})       # *2024*.log
          | \\* [^\\s\\x00]++ (?=[./] (?:[?\\[{] | \\*(?![\\p{L}\\p{N}]))) # *2024*.*
          | \\* \\p{Alpha} [^\\s\\x00]*+ (?=/ (?![*_~\\x00]))       # *tmp*/
          | .* (?<![:;-]) \\( [^()]*+ (?=[^()]*+ \\))              # *p = (char*)x
          | (?<=\\() \\* [^()]*+ \\) .*+                            # (*p)*(*q)
          """,
          Pattern.COMMENTS | Pattern.DOTALL);

  private final Lines lines;

  /** A line with its units masked. */
  private record Reading(Matcher style, Matcher operators) {
    static Reading of(char[] masked) {
      String line = new String(masked);
      return new Reading(
          STYLE.matcher(line).useTransparentBounds(true),
          OPERATORS.matcher(line).useTransparentBounds(true));
    }

    boolean hasStyleAt(int from, int end) {
      return style.region(from, end).lookingAt() && !operators.region(from, style.end()).matches();
    }
  }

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

  /** Only links and mentions count in it. */
  void addUnstyled(String text) {
    for (String line : linesOf(text)) {
      lines.start(Map.of());
      units(line, Map.of(), /* withCode= */ false);
    }
  }

  /** A link stays on one line. */
  private static List<String> linesOf(String text) {
    return LABELLED
        .matcher(text.isBlank() ? "" : trimmed(text))
        .replaceAll(link -> Matcher.quoteReplacement(BREAKS.collapseFrom(link.group(), ' ')))
        .lines()
        .toList();
  }

  private void prose(String text) {
    for (String line : linesOf(text)) {
      Matcher quote = QUOTE.matcher(line);
      boolean quoted = quote.lookingAt();
      lines.start(quoted ? Map.of("line", "quote") : Map.of());
      inline(quoted ? line.substring(quote.end()) : line, Map.of());
    }
  }

  private void inline(String text, Map<String, String> style) {
    char[] masked = text.toCharArray();
    char[] withTails = text.toCharArray();
    for (Matcher unit = UNIT.matcher(text); unit.find(); ) {
      Arrays.fill(masked, unit.start(), unit.end(), MASK);
      String whole =
          unit.group("url") == null && unit.group("unlinked") == null
              ? unit.group()
              : MARKS.or(BareAddress.PUNCTUATION).trimTrailingFrom(unit.group());
      Arrays.fill(withTails, unit.start(), unit.start() + whole.length(), MASK);
    }
    // The marks at the end of a bare address open no style, and close one only if nothing else
    // does.
    List<Reading> readings = List.of(Reading.of(masked), Reading.of(withTails));
    int at = 0;
    for (int from = 0; from < masked.length; from = Math.max(at, from + 1)) {
      Matcher found = MARKS.matches(masked[from]) ? styleAt(readings, from, masked.length) : null;
      for (String name : STYLES) {
        if (found != null && found.start(name) >= 0) {
          units(text.substring(at, from), style, /* withCode= */ true);
          inline(text.substring(found.start(name), found.end(name)), with(style, name, "1"));
          at = found.end();
        }
      }
    }
    units(text.substring(at), style, /* withCode= */ true);
  }

  private static @Nullable Matcher styleAt(List<Reading> readings, int from, int end) {
    return readings.stream()
        .filter(one -> one.hasStyleAt(from, end))
        .map(Reading::style)
        .findFirst()
        .orElse(null);
  }

  private void units(String text, Map<String, String> style, boolean withCode) {
    int at = 0;
    for (Matcher found = UNIT.matcher(text); found.find(); at = found.end()) {
      lines.add(unescape(text.substring(at, found.start())), style);
      if (withCode && found.group("code") != null) {
        lines.add(unescape(found.group("code")), with(style, "code", "1"));
      } else if (found.group("url") != null) {
        bareAddresses(unescape(found.group()), style);
      } else if (found.group("target") != null) {
        String label = Strings.nullToEmpty(found.group("label"));
        reference(unescape(found.group("target")), unescape(label), style);
      } else {
        lines.add(unescape(found.group()), style);
      }
    }
    lines.add(unescape(text.substring(at)), style);
  }

  private void bareAddresses(String text, Map<String, String> style) {
    int at = 0;
    for (Matcher scheme = SCHEME.matcher(text); scheme.find(at); ) {
      lines.add(text.substring(at, scheme.start()), style);
      at = BareAddress.end(text, scheme.start());
      lines.addLink("", text.substring(scheme.start(), at), style);
    }
    lines.add(text.substring(at), style);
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
    return BREAKS.trimFrom(text);
  }
}
