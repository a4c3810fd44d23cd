package org.lattice.node.api;

import static org.lattice.node.api.Lines.with;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.lattice.document.Names;

/** {@link SlackText} as in release 0.4.0, faults and all. See {@link Readings}. */
final class EarlierSlackText {
  private static final String FENCE = "```";
  private static final Pattern QUOTE = Pattern.compile("(>|&gt;) ?");
  private static final Set<String> EVERYONE = Set.of("!channel", "!here", "!everyone");

  /** A style ends at the next mark of its kind, so that a line of stray marks takes linear time. */
  private static final Pattern MARKUP =
      Pattern.compile(
          """
          `(?<code>[^`]++)`
          | <(?<target>(?:https?://|mailto:|[@!])[^<>|\\s]++) (?:\\|(?<label>[^<>]*+))?>
          | (?<url>https?://[^\\s<>]*[^\\s<>.,;:!?)\\]'"])
          | (?<![\\p{L}\\p{N}*]) \\* (?<bold>[^*\\s][^*]*+) (?<!\\s) \\* (?![\\p{L}\\p{N}*])
          | (?<![\\p{L}\\p{N}_]) _ (?<italic>[^_\\s][^_]*+) (?<!\\s) _ (?![\\p{L}\\p{N}_])
          | (?<![\\p{L}\\p{N}~]) ~ (?<strike>[^~\\s][^~]*+) (?<!\\s) ~ (?![\\p{L}\\p{N}~])
          """,
          Pattern.COMMENTS);

  private final EarlierLines lines;

  EarlierSlackText(EarlierLines lines) {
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
    int at = 0;
    for (Matcher found = MARKUP.matcher(text); found.find(); at = found.end()) {
      lines.add(unescape(text.substring(at, found.start())), style);
      if (found.group("code") != null) {
        lines.add(unescape(found.group("code")), with(style, "code", "1"));
      } else if (found.group("url") != null) {
        lines.addLink("", unescape(found.group()), style);
      } else if (found.group("target") != null) {
        reference(found, style);
      } else {
        for (String name : List.of("bold", "italic", "strike")) {
          if (found.group(name) != null) {
            inline(found.group(name), with(style, name, "1"));
          }
        }
      }
    }
    lines.add(unescape(text.substring(at)), style);
  }

  private void reference(Matcher found, Map<String, String> style) {
    String target = unescape(found.group("target"));
    String label = unescape(Strings.nullToEmpty(found.group("label")));
    String address = target.substring(1).toLowerCase(Locale.ROOT);
    if (EVERYONE.contains(target)) {
      lines.add("@everyone", with(style, "mention", "everyone"));
    } else if (target.startsWith("@") && Names.isAddress(address)) {
      lines.add("@" + address, with(style, "mention", address));
    } else if (target.startsWith("@") || target.startsWith("!")) {
      lines.add(label.isEmpty() ? unescape(found.group()) : label, style);
    } else {
      lines.addLink(label, target, style);
    }
  }

  private static String trimmed(String text) {
    return CharMatcher.anyOf("\r\n").trimFrom(text);
  }
}
