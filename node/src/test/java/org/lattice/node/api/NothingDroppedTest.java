package org.lattice.node.api;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.commonmark.node.Node;
import org.commonmark.node.OrderedList;
import org.commonmark.parser.Parser;
import org.commonmark.renderer.html.HtmlRenderer;
import org.junit.jupiter.api.Test;
import org.lattice.document.Span;
import org.lattice.node.http.Json;

/** Seeded random posts, in which no two words or addresses are alike. Each must arrive whole. */
class NothingDroppedTest {
  private static final int SEEDS = 2000;
  private static final Pattern WORD = Pattern.compile("w\\d+w");
  private static final Pattern DESTINATION = Pattern.compile("(?:href|src)=\"(/\\d+)\"");

  private final Random random = new Random(0);
  private final List<String> words = new ArrayList<>();
  private final List<String> addresses = new ArrayList<>();

  @Test
  void aHookKeepsEveryWordAndAddress() {
    for (int seed = 0; seed < SEEDS; seed++) {
      begin(seed);
      String payload =
          "{'blocks':[%s],'attachments':[%s]}"
              .formatted(some(",", this::block), some(",", this::attachment))
              .replace('\'', '"');
      List<Span> spans = SlackPayload.parse(payload);

      assertThat(text(spans)).as("%s", payload).contains(words);
      assertThat(links(spans)).as("%s", payload).hasSameElementsAs(addresses);
    }
  }

  @Test
  void aHookKeepsOperatorsWildcardsAndQuotedAddresses() {
    for (int seed = 0; seed < 10 * SEEDS; seed++) {
      begin(seed);
      String sent = some("\n", () -> some(oneOf(" ", ", ", " or "), this::technical));
      List<Span> spans = SlackPayload.parse(Json.MAPPER.writeValueAsString(Map.of("text", sent)));

      assertThat(text(spans)).isEqualTo(sent);
      assertThat(links(spans)).as("%s", sent).isEqualTo(addresses);
    }
  }

  @Test
  void aHookKeepsEachCellInItsRowAndColumn() {
    for (int seed = 0; seed < SEEDS; seed++) {
      begin(seed);
      String table = word("") + " | " + some("\n", () -> some(" | ", () -> fill("", "$W")));
      String rows =
          Splitter.on('\n')
              .splitToStream(table)
              .map(row -> Splitter.on(" | ").splitToStream(row).map(this::cell).toList())
              .toList()
              .toString();
      String payload = "{'blocks':[{'type':'table','rows':%s}]}".formatted(rows);

      assertThat(text(SlackPayload.parse(payload.replace('\'', '"')))).isEqualTo(table);
    }
  }

  @Test
  void markdownKeepsTheWordsAddressesAndNumbersThatCommonMarkShows() {
    for (int seed = 0; seed < SEEDS; seed++) {
      begin(seed);
      String source = markdownBlocks(3);
      Node reference = Parser.builder().build().parse(source);
      String html = HtmlRenderer.builder().build().render(reference);
      List<Span> spans = MarkdownText.parse(source);
      List<Integer> shown = new ArrayList<>();
      RichText.write(spans, block -> shown.addAll(numbers(block)));

      assertThat(WORD.matcher(text(spans)).results().map(MatchResult::group).toList())
          .as("%s", source)
          .isEqualTo(words);
      assertThat(links(spans))
          .as("%s", source)
          .containsAll(DESTINATION.matcher(html).results().map(to -> to.group(1)).toList());
      assertThat(shown).as("%s", source).isEqualTo(numbers(reference));
    }
  }

  private void begin(int seed) {
    random.setSeed(seed * 0x9E3779B97F4A7C15L);
    words.clear();
    addresses.clear();
  }

  /** What alerts quote without backticks. */
  private String technical() {
    return fill(
        """
        $W{$W=~"$W",$W!~"/$W"}
        $W =~ /$W/
        $W!~'$W'
        count(*)
        SELECT *, $W.*
        *.$W,*.$W
        *.$W|*.$W
        C:\\*.$W
        /$W/*
        /$W/*$W*
        /*$W*/
        *$W*.$W
        *$W*/$W
        *$W*.*
        *$W*.{$W,$W}
        *$W*/
        *$W*/*.$W
        $W *$W = ($W*)$W;
        $W (*$W)($W*);
        $W *$W($W*, $W)
        (*$W)*(*$W)
        **/*.$W
        $W-*-$W-*
        *-$W
        '.*$W.*'
        $W=*$W*
        $W=*:*
        *:*
        *-*-*
        */5 * * * *
        {"$W":["*"],"$W":"$W:*"}
        f(*$W,**$W)
        (2*3)*(4*5)
        ~/$W:~/$W
        ~5
        HEAD~1
        f(_, $W, _)
        _$W
        __$W__
        >= 90%
        >90%
        {"$W":"$A","$W":"$W $A"}
        {'$W':'$A','$W':500}
        "{\\"$W\\":\\"$A\\"}"
        [$W]($A),$W
        {$W=$A}
        $A,$A
        $A。次は再起動
        「$A」$W
        """
            .lines()
            .toArray(String[]::new));
  }

  private String cell(String text) {
    String rich = "{'type':'rich_text_section','elements':[{'type':'text','text':'#'}]}";
    return oneOf(
            "{'type':'raw_text','text':'# '}",
            "{'type':'rich_text','elements':[" + rich + "]}",
            text.isEmpty() ? "null" : "'#'")
        .replace("#", text);
  }

  private String block() {
    return fill(
        "{'type':'header','text':$P}",
        "{'type':'section','text':{'type':'mrkdwn','text':'$M'},'fields':[$P],'accessory':$C}",
        "{'type':'context','elements':[$P,{'type':'mrkdwn','text':'$M'}]}",
        "{'type':'actions','elements':[$C,$C]}",
        "{'type':'input','label':$P,'hint':$P,'element':$C}",
        "{'type':'image','title':$P,'alt_text':'$W','slack_file':{'url':'$U'}}",
        "{'type':'video','title':$P,'description':$P,'title_url':'$U','video_url':'$U'}",
        "{'type':'table','rows':[[{'type':'raw_text','text':'$W'},{'type':'rich_text','elements':[$S]}]]}",
        "{'type':'rich_text','elements':[$S,{'type':'rich_text_list','elements':[$S,$S]}]}");
  }

  private String attachment() {
    return fill(
        "{'pretext':'$M','title':'$W','title_link':'$U','text':'$M','footer':'$M'}",
        "{'fallback':'$W','title_link':'$U','image_url':'$U','thumb_url':'$U'}",
        "{'fields':[{'title':'$W','value':'$M'}],'actions':[{'text':'$W','url':'$U'},{'text':'$W'}]}");
  }

  /** One of the templates, with something new for each of its $ signs. */
  private String fill(String... templates) {
    return Pattern.compile("\\$(.)")
        .matcher(oneOf(templates))
        .replaceAll(sign -> Matcher.quoteReplacement(part(sign.group(1))));
  }

  private String part(String sign) {
    return switch (sign) {
      case "W" -> word("");
      case "U" -> address(oneOf("", "-*", "_", "/~", "?a&b"));
      case "A" ->
          address(
              oneOf(
                  "",
                  "_(a)",
                  "?q={\"a\":[\"b\"]}",
                  "?q=\"a\"&b",
                  "?q=a:\"b\"&c",
                  "/it's",
                  "/駅",
                  "/駅（東）"));
      case "M" -> some("\\n", () -> oneOf("", "> ", "*.log ", "_tmp ") + markup("*_~"));
      case "P" -> fill("{'type':'plain_text','text':'$W'}");
      case "C" ->
          fill(
              "{'type':'button','text':$P}",
              "{'type':'button','text':$P,'url':'$U'}",
              "{'type':'image','alt_text':'$W','image_url':'$U'}",
              "{'type':'overflow','options':[{'text':$P,'url':'$U'}]}",
              "{'type':'checkboxes','options':[{'text':$P,'description':$P}]}");
      case "S" ->
          fill(
              "{'type':'rich_text_%s','elements':[$E,$E]}"
                  .formatted(oneOf("section", "quote", "preformatted")));
      case "E" ->
          fill(
              "{'type':'text','text':'$W\\n$W','style':{'bold':true}}",
              "{'type':'link','url':'$U','text':'$W'}",
              "{'type':'link','url':'$U','text':'\\n'}",
              "{'type':'emoji','name':'$W'}",
              "{'type':'user','user_id':'$W'}",
              "{'type':'channel','channel_id':'$W'}",
              "{'type':'usergroup','usergroup_id':'$W'}",
              "{'type':'date','timestamp':1,'format':'$W {date}','url':'$U'}");
      default -> throw new IllegalArgumentException(sign);
    };
  }

  private String markup(String marks) {
    return some(
        " ",
        () ->
            switch (random.nextInt(marks.isEmpty() ? 4 : 6)) {
              case 0 -> word("");
              case 1 -> "`" + word(oneOf("/*", "_ x", " ~/ ~", " *a*")) + "`";
              case 2 -> "<" + part("U") + oneOf("", "| ", "|a_ b*") + ">";
              case 3 -> address(oneOf("", "_(a)", "/*/a", "/_/a", "~/a")) + oneOf("", ".", "),");
              default -> {
                String mark = String.valueOf(marks.charAt(random.nextInt(marks.length())));
                yield mark + markup(marks.replace(mark, "")) + mark;
              }
            });
  }

  private String markdownBlocks(int depth) {
    return some(
        "\n\n",
        () ->
            switch (random.nextInt(depth == 0 ? 2 : 6)) {
              case 0 -> oneOf("", "# ") + word("") + " " + markdownInlines(3);
              case 1 -> "```\n" + word("") + "\n```";
              case 2 -> "> " + markdownBlocks(depth - 1).replace("\n", "\n> ");
              default ->
                  oneOf("1. ", "1) ", "2. ", "7) ", "-  ")
                      + markdownBlocks(depth - 1).replace("\n", "\n   ");
            });
  }

  private String markdownInlines(int depth) {
    return some(
        " ",
        () ->
            switch (random.nextInt(depth == 0 ? 2 : 5)) {
              case 0 -> word("");
              case 1 -> "`" + word("") + "`";
              case 2 -> "**" + markdownInlines(depth - 1) + "**";
              default ->
                  "%s[%s](/%d)"
                      .formatted(
                          oneOf("", "!"),
                          random.nextInt(3) == 0
                              ? oneOf("", " ", "\n")
                              : markdownInlines(depth - 1),
                          random.nextInt(Integer.MAX_VALUE));
            });
  }

  private String word(String end) {
    words.add("w" + words.size() + "w" + end);
    return words.getLast();
  }

  private String address(String end) {
    addresses.add("https://a.test/" + addresses.size() + end);
    return addresses.getLast();
  }

  private String oneOf(String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private String some(String separator, Supplier<String> part) {
    return Stream.generate(part).limit(random.nextInt(1, 4)).collect(joining(separator));
  }

  private static List<Integer> numbers(Node parent) {
    List<Integer> numbers = new ArrayList<>();
    int count = 0;
    for (Node node = parent.getFirstChild(); node != null; node = node.getNext()) {
      if (parent instanceof OrderedList list) {
        numbers.add(list.getMarkerStartNumber() + count++);
      }
      numbers.addAll(numbers(node));
    }
    return numbers;
  }

  private static String text(List<Span> spans) {
    return spans.stream().map(Span::text).collect(joining());
  }

  private static List<String> links(List<Span> spans) {
    return spans.stream()
        .flatMap(span -> Stream.ofNullable(span.attributes().get("link")))
        .toList();
  }
}
