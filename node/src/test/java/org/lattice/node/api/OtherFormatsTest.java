package org.lattice.node.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.lattice.document.Span;
import org.lattice.node.http.HttpException;

/** Markdown and Slack's payloads as rich text. A span is shown as {attributes|text}. */
class OtherFormatsTest {
  @Test
  void markdownsBlocksBecomeLines() {
    assertThat(
            markdown(
                """
                # Plan

                3. Drain **db1**
                   - [x] done
                   - [ ] ~~later~~
                4. See [the *runbook*](https://a.test/r)

                > It is
                > down

                ```sh
                ls *.log

                exit
                ```
                ![graph](https://a.test/g.png)
                """))
        .isEqualTo(
            """
            {first=1, line=h1|¶}Plan{line=number, start=3|¶}Drain {bold=1|db1}\
            {checked=1, indent=1, line=check|¶}done{indent=1, line=check|¶}{strike=1|later}\
            {line=number|¶}See {link=https://a.test/r|the }{italic=1, link=https://a.test/r|runbook}\
            {line=quote|¶}It is{line=quote|¶}down{line=code|¶}ls *.log{line=code|¶¶}exit\
            ¶{link=https://a.test/g.png|graph}""");
  }

  @Test
  void whatAMessageCannotShowStaysText() {
    assertThat(markdown("\uFEFFa <b\r\nc>List<T> ~5~\r\n\r\n<div>\r\n*x*\r\n\r\n| a |\n|---|"))
        .isEqualTo("a <b¶c>List<T> ~5~¶<div>¶*x*¶| a |¶|---|");
  }

  @Test
  void deepOrSwellingMarkdownIsTakenOrRefusedInGoodOrder() {
    for (String deep : List.of("> ", "- ", "[", "![", "*a ", "**")) {
      assertThat(markdown(deep.repeat(20_000) + "end" + deep.repeat(20_000))).contains("end");
    }
    String swelling = "[a]: https://a.test/" + "x".repeat(8000) + "\n\n" + "[a] ".repeat(10_000);
    assertThatThrownBy(() -> markdown(swelling)).hasMessageContaining("256 KiB");
  }

  @Test
  void slacksMarkupIsNotMarkdowns() {
    assertThat(
            slack(
                """
                {'text':'*Up _now_* ~down~ `a*b*` <https://a.test/?a&amp;b|log> at https://a.test/x_y_z.\\n\
                &gt; <@Bob@b.test> <!here>\\n```\\n1 &lt; *2*\\n```\\nend'}"""))
        .isEqualTo(
            """
            {bold=1|Up }{bold=1, italic=1|now} {strike=1|down} {code=1|a*b*} \
            {link=https://a.test/?a&b|log} at {link=https://a.test/x_y_z|https://a.test/x_y_z}.\
            {line=quote|¶}{mention=bob@b.test|@bob@b.test} {mention=everyone|@everyone}\
            {line=code|¶}1 < *2*¶end""");
    String noMarkup = "# node_cpu_total 2 * 3 * 4 a < b > c <nil> **x** __init__ <@U123> ```";
    assertThat(slack("{'text':'%s'}".formatted(noMarkup))).isEqualTo(noMarkup);
    assertThat(slack("{'text':'*a*','mrkdwn':false}")).isEqualTo("*a*");
    assertThat(slack("{'text':'%s'}".formatted("*a ".repeat(50_000)))).hasSize(150_000);
  }

  @Test
  void blocksAndAttachmentsKeepTheirWords() {
    assertThat(
            slack(
                """
                {'text':'only for notifications','icon_emoji':':x:','blocks':[
                  {'type':'header','text':{'type':'plain_text','text':'Deploy'}},
                  {'type':'divider'},
                  {'type':'section','text':{'type':'mrkdwn','text':'*failed*'},
                   'fields':[{'type':'plain_text','text':'*eu*'}],
                   'accessory':{'type':'button','text':{'text':'Open'},'url':'https://a.test'}},
                  {'type':'rich_text','elements':[{'type':'rich_text_section','elements':[
                    {'type':'text','text':'by '},{'type':'link','url':'https://b.test'}]}]}],
                 'attachments':[{'fallback':'bare'},
                  {'fallback':'unused','text':null,'fields':[{'title':'Load','value':97}],'footer':'ci'}]}"""))
        .isEqualTo(
            """
            {first=1, line=h2|¶}Deploy¶{bold=1|failed}¶*eu*¶{link=https://a.test|Open}\
            ¶by {link=https://b.test|https://b.test}¶bare¶{bold=1|Load}¶97¶ci""");
  }

  @Test
  void aLinkThatIsTooLongStaysText() {
    String url = "https://a.test/" + "é".repeat(5000);
    assertThat(slack("{'text':'%s'}".formatted(url))).isEqualTo(url);
    assertThat(
            List.of(
                slack("{'text':'<%s|log>'}".formatted(url)),
                slack("{'attachments':[{'author_name':'log','author_link':'%s'}]}".formatted(url)),
                markdown("[log](%s)".formatted(url))))
        .containsOnly("log " + url);
  }

  @Test
  void aBroadcastInRichTextMentionsEveryone() {
    assertThat(
            slack(
                """
                {'blocks':[{'type':'rich_text','elements':[{'type':'rich_text_section','elements':[
                  {'type':'broadcast','range':'here'},{'type':'text','text':' up\\nnow'}]}]}]}"""))
        .isEqualTo("{mention=everyone|@everyone} up¶now");
  }

  @Test
  void aPayloadMayComeInAFormButMustHaveWords() {
    assertThat(slack("payload=%7B%22text%22%3A%22caf%C3%A9+up%22%7D")).isEqualTo("café up");
    assertThat(slack("payload={'text':'a; b'}")).isEqualTo("a; b");
    for (String bad : List.of("", "[]", "{", "{'text':' '}", "{'text':{}}", "payload=")) {
      assertThatThrownBy(() -> slack(bad)).as(bad).isInstanceOf(HttpException.class);
    }
  }

  @Test
  void richTextKeepsEveryKindOfElement() {
    assertThat(
            slack(
                """
                {'blocks':[{'type':'rich_text','elements':[{'type':'rich_text_section','elements':[
                  {'type':'text','text':'ok','style':{'strike':true,'bold':false}},
                  {'type':'text','text':' '},{'type':'emoji','name':'x'},
                  {'type':'user','user_id':'U1'},{'type':'user','user_id':'bob@b.test'},
                  {'type':'channel','channel_id':'C1'},{'type':'usergroup','usergroup_id':'S1'},
                  {'type':'team','team_id':'T1'},{'type':'color','value':'#F00'},
                  {'type':'date','timestamp':1,'format':'{ago}','fallback':'then','url':'https://a.test'},
                  {'type':'date','timestamp':90000,'format':' due {date_long} at {time}'}]},
                 {'type':'rich_text_list','style':'ordered','offset':2,'elements':[
                  {'type':'rich_text_section','elements':[{'type':'text','text':'c\\nmore'}]},
                  {'type':'rich_text_section','elements':[{'type':'text','text':'d'}]}]},
                 {'type':'rich_text_list','style':'bullet','indent':1,'elements':[
                  {'type':'rich_text_section','elements':[{'type':'text','text':'e'}]}]}]}]}"""))
        .isEqualTo(
            """
            {strike=1|ok} :x:<@U1>{mention=bob@b.test|@bob@b.test}<#C1><!subteam^S1><!team^T1>#F00\
            {link=https://a.test|then} due 1970-01-02 at 01:00 UTC{line=number, start=3|¶}c\
            {indent=1|¶}more{line=number|¶}d{indent=1, line=bullet|¶}e""");
  }

  @Test
  void aMarkInsideALinkOrCodeIsNoStyle() {
    assertThat(markup("*<https://a.test/?i=logs-*|Logs>* _<https://a.test/1x_/e|Notes>_"))
        .isEqualTo(
            "{bold=1, link=https://a.test/?i=logs-*|Logs} {italic=1, link=https://a.test/1x_/e|Notes}");
    assertThat(markup("*Do not `rm logs/*` yet*"))
        .isEqualTo("{bold=1|Do not }{bold=1, code=1|rm logs/*}{bold=1| yet}");
    assertThat(markup("Many *.log. Run `rm old-*` now"))
        .isEqualTo("Many *.log. Run {code=1|rm old-*} now");
    assertThat(markup("*<s3://logs/*|all>*")).isEqualTo("{bold=1|<s3://logs/*|all>}");
    assertThat(markup("<!date^1^On {date}^https://a.test|On 1 Jan>"))
        .isEqualTo("{link=https://a.test|On 1 Jan}");
  }

  @Test
  void aBareAddressEndsWhereItsSentenceGoesOn() {
    for (String path : List.of("", "/Raft_(algorithm)", "/?a[]", "/_/x", "/~a/*/b")) {
      String url = "https://a.test" + path;
      String link = "link=%s|%s}".formatted(url, url);
      assertThat(markup("(see " + url + ").")).isEqualTo("(see {" + link + ").");
      assertThat(markup("&lt;" + url + "&gt;")).isEqualTo("<{" + link + ">");
      assertThat(markup("*_" + url + "_*, up")).isEqualTo("{bold=1, italic=1, " + link + ", up");
    }
    assertThat(markup("https://a.test/*.*"))
        .isEqualTo("{link=https://a.test/*.*|https://a.test/*.*}");
  }

  @Test
  void aPictureInALinkKeepsBothAddresses() {
    assertThat(markdown("[![failed](https:badge)](https:run)"))
        .isEqualTo("{link=https:run|failed} ({link=https:badge|https:badge})");
    assertThat(slack("{'blocks':[{'type':'markdown','text':'[![](https:badge)](https:run)'}]}"))
        .isEqualTo("{link=https:run|https:run} ({link=https:badge|https:badge})");
    assertThat(markdown("[\n](https:run)[](mention:bob@b.test)"))
        .isEqualTo("{link=https:run|https:run}¶{mention=bob@b.test|@bob@b.test}");
  }

  @Test
  void aListAfterAQuotedOneCountsAnew() {
    assertThat(List.of(markdown("> 1. a\n\n1. b\n2. c"), markdown("1. a\n\n> 1. b\n> 2. c")))
        .containsOnly("{first=1, line=number|¶}a{line=number, start=1|¶}b{line=number|¶}c");
  }

  @Test
  void aPayloadIsTakenAsScriptsWriteIt() {
    assertThat(
            List.of(
                slack("{'text':'é\n95% &\tb'}"),
                slack("payload={'text':'é%0A95% &%09b'}"),
                slack(part("payload", "{'text':'é\r\n95% &\tb'}") + "--=x--\r\n"),
                slack("{'attachments':{'text':'é\n95% &\tb'}}"),
                slack("{'attachments':'[{\\'text\\':\\'é\\n95% &\\tb\\'}]'}")))
        .containsOnly("é¶95% &\tb");
    assertThat(slack("{'attachments':[{'fields':[{'value':12345678.50},{'value':0.0000001}]}]}"))
        .isEqualTo("12345678.50¶0.0000001");
  }

  @Test
  void whatCannotBeReadIsRefusedWithItsCause() {
    String whole = part("payload", "{'text':'a'}");
    for (String form :
        List.of(
            "text=a", "payload={'text':'a'}&text=b", whole + part("text", "b") + "--=x--\r\n")) {
      assertThatThrownBy(() -> slack(form)).hasMessageContaining("payload, and no other");
    }
    for (int cut = 0; cut < whole.indexOf('}'); cut++) {
      String start = whole.substring(0, cut);
      for (String end : List.of("", "\r\n--=x--\r\n", "\r\n\r\n{}\r\n--=x--\r\n")) {
        assertThatThrownBy(() -> slack(start + end))
            .as(start + end)
            .isInstanceOf(HttpException.class);
      }
    }
    assertThatThrownBy(() -> slack("{'text':'a','blocks':'b'}")).hasMessageContaining("blocks");
    assertThatThrownBy(() -> slack("{'text':'a','attachments':['b']}"))
        .hasMessageContaining("attachments");
    assertThatThrownBy(() -> slack("{'text':'a','attachments':[{'fields':{'Host':'db1'}}]}"))
        .hasMessageContaining("fields");
  }

  @Test
  void markdownThatWouldTakeSecondsToParseIsRefused() {
    assertThatThrownBy(() -> markdown("**_\\".repeat(4000)))
        .hasMessageContaining("nested or unpaired");
    assertThat(markdown("**a** _b_ c_d 2*3 *.log\n".repeat(4000))).contains("{bold=1|a}");
    for (String close : List.of("]", "](\n", "]()", "<a b=\"]")) {
      assertThatThrownBy(() -> markdown("![".repeat(4000) + close.repeat(4000)))
          .hasMessageContaining("nested or unpaired");
    }
    String deep = "![".repeat(700) + "]".repeat(700);
    assertThat(markdown(deep)).isEqualTo(deep);
    String block = "{'type':'markdown','text':'%s'},".formatted(deep);
    assertThatThrownBy(() -> slack("{'blocks':[%s{}]}".formatted(block.repeat(100))))
        .hasMessageContaining("nested or unpaired");
    String log = "\033[31m[ERROR] [[1, 2], [3]]".repeat(8000);
    assertThat(markdown(log)).isEqualTo(log);
  }

  @Test
  void markdownHidesNoWordsInAFenceALinkOrADefinition() {
    assertThat(markdown("```ERROR: disk full\nexit\n```"))
        .isEqualTo("{first=1, line=code|¶}ERROR: disk full{line=code|¶}exit");
    assertThat(
            List.of(
                markdown("[console](ssh://db1)"),
                slack("{'attachments':{'author_name':'console','author_link':'ssh://db1'}}")))
        .containsOnly("{link=ssh://db1|console} (ssh://db1)");
    assertThat(markdown("<ssh://db1>")).isEqualTo("{link=ssh://db1|ssh://db1}");
    assertThat(markdown("5 h[^1]\n\n[^1]: Estimated")).endsWith("^1} (Estimated)");
    assertThat(markdown("[ERROR]: timeout \"db1\"\n\n[//]: # (hidden)\n[a]: https:a\n\n[a]"))
        .isEqualTo("[ERROR]: timeout \"db1\"¶{link=https:a|a}");
  }

  @Test
  void aPathOrAnAddressKeepsItsMarks() {
    for (String text : List.of("/log/*/app/*", "/log/*.gz or /tmp/*", "s3://b/_a_/*x*")) {
      assertThat(markup(text)).isEqualTo(text);
    }
    for (String mark : List.of("*", "_", "~")) {
      for (String url : List.of("https://a.test/?v=a" + mark, "https://a.test/(q:" + mark + ")")) {
        assertThat(markup(mark + "See " + url + " now" + mark))
            .contains("|" + url + "}")
            .endsWith("=1| now}");
      }
    }
    assertThat(markup("*s3://b* *up*/*down*"))
        .isEqualTo("{bold=1|s3://b} {bold=1|up}/{bold=1|down}");
    assertThat(markup("<https://a.test|a<b>"))
        .isEqualTo("<{link=https://a.test|https://a.test}|a<b>");
    assertThat(markup("<https://a.test|Fix\r\nit>")).isEqualTo("{link=https://a.test|Fix it}");
  }

  @Test
  void anAttachmentsPlainPartsHaveLinksButNoStyles() {
    assertThat(
            slack(
                """
                {'attachments':[{'fallback':'*a*'},{'mrkdwn_in':['text'],'pretext':'_b_','text':'*c*',
                  'fields':[{'name':'Host','value':'*d* `e` <https://a.test|f>'}]}]}"""))
        .isEqualTo("*a*¶_b_¶{bold=1|c}¶{bold=1|Host}¶*d* `e` {link=https://a.test|f}");
  }

  @Test
  void numbersAndChosenValuesArrive() {
    assertThat(
            slack(
                """
                {'blocks':[{'type':'table','rows':[[{'type':'raw_number','value':42}]]},
                  {'type':'task_card','task_id':'t','status':'error','expand':true},
                  {'type':'actions','elements':[{'type':'datepicker','initial_date':'2027-01-09'},
                    {'type':'external_select','initial_option':{'text':'Bob'}},
                    {'type':'static_select','initial_option':{'text':'Cy'},'options':[{'text':'Cy'}]}]}]}"""))
        .isEqualTo("42¶error¶2027-01-09¶Bob{checked=1, line=check|¶}Cy");
    assertThatThrownBy(() -> slack("{'text':'a','text':'b'}")).hasMessageContaining("Duplicate");
  }

  @Test
  void aChecklistKeepsItsTicks() {
    assertThat(
            slack(
                """
                {'blocks':[{'type':'checkboxes','initial_options':[{'text':'drain','value':'d'}],
                  'options':[{'text':{'type':'mrkdwn','text':'*backup*'},'description':'db1','value':'b'},
                    {'text':{'type':'plain_text','text':'drain'},'value':'d'}]},
                  {'type':'static_select','initial_option':{'text':'b'},
                    'option_groups':[{'label':'eu','options':[{'text':'a'},{'text':'b'}]}]}]}"""))
        .isEqualTo(
            """
            {first=1, line=check|¶}{bold=1|backup}¶db1{checked=1, line=check|¶}drain\
            ¶eu{line=check|¶}a{checked=1, line=check|¶}b""");
  }

  @Test
  void nestedOptionsAreNotCopiedAtEachLevel() {
    int depth = 240;
    String payload =
        "{'blocks':[%s{'text':'b','x':[%s{}]}%s]}"
            .formatted(
                "{'type':'checkboxes','text':'a','options':[".repeat(depth),
                "{},".repeat(20_000),
                "]}".repeat(depth));
    String shallow = "{'blocks':[{'text':'b','x':[%s{}]}]}".formatted("{},".repeat(20_000));

    assertThat(allocatedBy(payload)).isLessThan(5 * allocatedBy(shallow));
  }

  private static long allocatedBy(String payload) {
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    assertThat(slack(payload)).contains("b");
    return threads.getCurrentThreadAllocatedBytes() - before;
  }

  @Test
  void aStyleMayTouchPunctuation() {
    for (String text :
        List.of(
            "*Status:* up",
            "Status:*up*",
            ":fire:*[FIRING:1]*",
            "(*up*).",
            "*/health* is down",
            "*.NET build*",
            "*-5%*",
            "-*up*",
            "*Done!*,",
            "*Done*. Next",
            "*Done*...",
            "*3*/5",
            "*12ms*/200ms",
            "*Disk full*/db1",
            "(*up (2)*)",
            "*1) up*",
            "(*Down :( again*)",
            "*Down (since 5…* (db1)",
            "*🔥*",
            "「*再起動*」")) {
      assertThat(markup(text)).isEqualTo(text.replaceAll("\\*(.*)\\*", "{bold=1|$1}"));
    }
    assertThat(markup(">up\\n>1. go")).isEqualTo("{first=1, line=quote|¶}up{line=quote|¶}1. go");
  }

  private static String part(String name, String value) {
    return "--=x\r\nContent-Disposition: form-data; name='" + name + "'\r\n\r\n" + value + "\r\n";
  }

  private static String markup(String text) {
    return slack("{'text':'%s'}".formatted(text));
  }

  private static String markdown(String source) {
    return shown(MarkdownText.parse(source));
  }

  private static String slack(String json) {
    return shown(SlackPayload.parse(json.replace('\'', '"')));
  }

  private static String shown(List<Span> spans) {
    StringBuilder shown = new StringBuilder();
    for (Span span : spans) {
      String attributes = new TreeMap<>(span.attributes().asMap()).toString();
      shown.append(
          span.attributes().isEmpty()
              ? span.text()
              : attributes.substring(0, attributes.length() - 1) + "|" + span.text() + "}");
    }
    return shown.toString().replace('\n', '¶');
  }
}
