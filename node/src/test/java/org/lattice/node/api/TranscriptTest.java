package org.lattice.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Random;
import org.commonmark.ext.gfm.strikethrough.StrikethroughExtension;
import org.commonmark.parser.Parser;
import org.commonmark.renderer.html.HtmlRenderer;
import org.junit.jupiter.api.Test;
import org.lattice.document.Attributes;
import org.lattice.document.LocalConversation;

class TranscriptTest {
  private final LocalConversation document = LocalConversation.empty("alice@a.test");

  @Test
  void richTextAndThreadsKeepTheirShape() {
    document.setAttribute("title", "Outage");
    document.addMessage(1, 0);
    line("Plan", "line", "h1");
    line("roll ", "line", "number");
    type("back ", "bold", "1");
    type("now", "link", "https://a.test/x");
    line("db1", "line", "check", "checked", "1", "indent", "1");
    line("wait", "line", "number");
    line("a < b", "line", "code");
    line("```", "line", "code");
    document.addMessage(2, 0);
    document.deleteMessage(2);
    document.addMessage(3, 1);
    document.insert(3, 0, "Done");

    assertThat(utf8(transcript()::markdown))
        .endsWith(
            """
            ## alice@a.test, 1970-01-01 00:00:00 UTC

            ### Plan

            1. roll **back** [now](https://a.test/x)
               - ☑ db1
            2. wait

            ````
            a < b
            ```
            ````

            > ## alice@a.test, 1970-01-01 00:00:00 UTC
            >\s
            > Done
            """);
    assertThat(utf8(transcript()::html)).contains("<title>Outage</title>", "<strong>back</strong>");
  }

  @Test
  void filesStandApartAreLinkedFromCodeAndAreQuoted() {
    document.addMessage(1, 0);
    type("\uFFFC", "file", "a".repeat(64), "file-name", "a.pdf");
    type("\uFFFC", "file", "b".repeat(64), "file-name", "b.pdf");
    type("\uFFFC", "reply", "2");
    line("exit 1", "line", "code");
    type("\uFFFC", "file", "c".repeat(64), "file-name", "c.png", "file-type", "image/png");
    document.addMessage(2, 1);
    Transcript transcript = transcript();
    transcript.linkFiles();

    assertThat(utf8(transcript::html))
        .contains("a.pdf</a> <a ", "in reply to “[a.pdf][b.pdf]”")
        .containsPattern("</pre>\\s*<p[^>]*><a [^>]*c\\.png\"><img");
  }

  @Test
  void onlyTheValueOneTurnsAStyleOn() {
    document.addMessage(1, 0);
    line("roll ", "line", "check", "checked", "0");
    type("back", "bold", "false", "code", "0", "underline", "no");

    assertThat(utf8(transcript()::markdown)).endsWith("- ☐ roll back\n");
  }

  @Test
  void typedTextNeverBecomesMarkup() {
    List<String> pieces =
        List.of(
            "<script>",
            "<img src=x>",
            "`",
            "``",
            "\r",
            "\r\r",
            "\\",
            "*",
            "_",
            "~~",
            "!",
            "[",
            "]",
            "(javascript:x)",
            "[x]: javascript:x",
            "# ",
            "    ",
            "\t",
            "&lt;",
            "a",
            " ",
            "\n");
    List<String> keys = List.of("bold", "italic", "strike", "underline", "code", "link", "line");
    List<String> values =
        List.of(
            "1",
            "code",
            "h1",
            "quote",
            "bullet",
            "javascript:x",
            "http://a/)<script>",
            "http://a/");
    Random random = new Random(1);
    var extensions = List.of(StrikethroughExtension.create());
    for (int round = 0; round < 20_000; round++) {
      LocalConversation typed = LocalConversation.empty("alice@a.test");
      typed.setAttribute("title", "</title><script>\n\n<img>");
      typed.addMessage(1, 0);
      for (int i = 0; i < 8; i++) {
        Attributes attributes = Attributes.NONE;
        while (random.nextBoolean()) {
          attributes = attributes.with(Attributes.of(pick(keys, random), pick(values, random)));
        }
        typed.insert(1, typed.length(1), pick(pieces, random), attributes);
      }
      Transcript transcript = new Transcript("a.test/pad", typed, null);
      String markdown = utf8(transcript::markdown);
      String viewed =
          HtmlRenderer.builder()
              .extensions(extensions)
              .build()
              .render(Parser.builder().extensions(extensions).build().parse(markdown));

      assertThat(viewed + utf8(transcript::html))
          .as(markdown)
          .doesNotContain("<script", "<img", "href=\"javascript");
    }
  }

  @Test
  void theDeepestThreadFits() {
    for (int id = 1; id <= 10_000; id++) {
      document.addMessage(id, id - 1L);
      document.insert(id, 0, "reply " + id);
    }

    assertThat(utf8(transcript()::markdown)).endsWith("\n> > > > > > reply 10000\n");
  }

  @Test
  void linesThatAreNotOneBlockMayBeAnyNumber() {
    document.addMessage(1, 0);
    for (int i = 0; i < 10; i++) {
      type("a\n".repeat(50_000));
    }

    assertThat(utf8(transcript()::html).lines().filter("<p dir=\"auto\">a</p>"::equals).count())
        .isEqualTo(500_000);
  }

  @Test
  void oneListIsRefusedOnlyWhenItIsEnormous() {
    document.addMessage(1, 0);
    for (int i = 0; i < 20; i++) {
      type("\n".repeat(25_000), "line", "bullet");
      if (i == 7) {
        assertThat(utf8(transcript()::html).lines().filter(line -> line.startsWith("<li ")).count())
            .isEqualTo(200_000);
      }
    }

    assertThatThrownBy(() -> utf8(transcript()::html)).hasMessageContaining("one list");
  }

  private static String utf8(Rendering.Text text) {
    return new String(Rendering.utf8(text), UTF_8);
  }

  private static String pick(List<String> choices, Random random) {
    return choices.get(random.nextInt(choices.size()));
  }

  private Transcript transcript() {
    return new Transcript("a.test/pad", document, null);
  }

  private void line(String text, String... marker) {
    type("\n", marker);
    type(text);
  }

  private void type(String text, String... pairs) {
    Attributes attributes = Attributes.NONE;
    for (int i = 0; i < pairs.length; i += 2) {
      attributes = attributes.with(Attributes.of(pairs[i], pairs[i + 1]));
    }
    document.insert(1, document.length(1), text, attributes);
  }
}
