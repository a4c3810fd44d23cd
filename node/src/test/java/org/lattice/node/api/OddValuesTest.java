package org.lattice.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ascii;
import com.google.common.net.PercentEscaper;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.lattice.node.launch.LocalNode;

/** No value in any field of any HTTP call gets 500, stops a node, or holds its loop for long. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OddValuesTest extends ApiFixture {
  private static final long SEED = 1;
  private static final int MIXES_PER_CALL = 20;

  /** For all the turns that one call takes, so for each of them too. */
  private static final long MOST_LOOP_BYTES = 48 << 20;

  private static final PercentEscaper IN_URL = new PercentEscaper("-._", false);

  /** A field, around a value that is well formed there. */
  private static final Pattern FIELD = Pattern.compile("<([^<>]*)>");

  /** Each is a method, a target, a header and a body, with ' for ". C is a conversation. */
  private static final String CALLS =
      """
      GET|/v1/conversations?q=<db>&unread=<true>&limit=<5>||
      GET|/v1/conversations?parent=<a.test/x>&after=<0>||
      POST|/v1/conversations?wait=<1>|Idempotency-Key|{'name':<null>,'title':<'t'>,'attributes':{<'k'>:<'v'>},'text':<'x'>}
      POST|/v1/conversations||{'participants':[{'address':<'x@a.test'>,'role':<'reader'>}],'spans':<null>,'attributes':{'parent':<'a.test/x'>}}
      GET|/v1/conversations/<a.test>/<x>||
      GET|C?version=<1>|Accept|
      PATCH|C||{'shareHistory':<true>}
      PATCH|C||{'title':<'t'>,'attributes':<{'k':'v'}>}
      POST|C/messages||{'parent':<null>,'spans':[{'text':<'x'>,'attributes':{<'link'>:<'v'>}}]}
      GET|C/messages/<M>?version=<1>||
      PATCH|C/messages/<M>||{'version':<1>,'text':<'x'>}
      PATCH|C/messages/M||{'version':1,'edits':[{'position':<0>,'delete':<2>,'insert':<'x'>}]}
      PATCH|C/messages/M||{'version':1,'edits':[{'position':<0>,'format':<2>,'attributes':{<'b'>:<'1'>}},<{'position':0,'insert':'y'}>]}
      PUT|C/participants/<x@a.test>||{'role':<'reader'>}
      DELETE|C/participants/<x@a.test>||
      GET|C/participants||
      GET|C/changes?after=<0>&limit=<5>||
      GET|C/events?after=<0>||
      GET|C/events|Last-Event-ID|
      GET|C/export?format=<html>&version=<1>||
      PUT|C/read||{'version':<1>}
      DELETE|C/messages/<M>?version=<1>||
      GET|/v1/addresses/<x@a.test>||
      GET|/v1/unread|Authorization|
      GET|C/erasure||
      POST|C/erasure||{'confirm':<'ID'>,'successor':<'a.test/none'>}
      GET|C/erasure/messages?messages=<7>||
      GET|C/erasure/messages?author=<x@a.test>&deleted=<1>||
      POST|C/erasure/messages||{'confirm':<'ID'>,'author':<'x@a.test'>,'deleted':<true>}
      POST|C/erasure/messages||{'confirm':'none','messages':[<7>]}
      GET|C/attention||
      GET|C/entry||
      PATCH|C/attention||{'muted':<true>,'archived':<false>}
      GET|C/names||
      POST|C/successor|Idempotency-Key|{'name':<null>,'title':<'t'>}
      POST|C/successor||{'participants':[{'address':<'x@b.test'>,'role':<'reader'>}]}
      POST|C/files?name=<a.png>|content-type|x
      GET|C/files/<0>?wait=<1>||
      GET|/v1/people?q=<al>&limit=<5>||
      GET|/v1/groups||
      GET|/v1/groups/<x>||
      PUT|C/joined||
      DELETE|C/joined||
      GET|/v1/blocks||
      PUT|/v1/blocks/<spam.test>||
      DELETE|/v1/blocks/<spam.test>||
      GET|/v1/profile||
      PUT|/v1/profile||{'name':<'Al'>}
      GET|/v1/events|X-Forwarded-For|
      GET|/v1/held?after=<a.test:pad:1>||
      GET|/v1/refused||
      DELETE|/v1/refused/<0>||
      GET|/v1/tokens||
      POST|/v1/tokens||{'label':<'bot'>,'secret':<null>}
      DELETE|/v1/tokens/<0>||
      POST|/v1/password||{'current':<'a guess'>,'replacement':<'a new one'>}
      POST|/v1/sign-in|X-Forwarded-For|{'name':<'x'>,'password':<'a guess'>,'secret':<null>}
      GET|/<index.html>|If-None-Match|
      GET|/admin/accounts?after=<a>&limit=<5>||
      POST|/admin/accounts?keep_tokens=<1>&new_tokens=<1>||[{'name':<'x'>,'password':<null>,'token':<null>}]
      POST|/admin/names||[{'name':<'x'>,'display_name':<'X'>}]
      POST|/admin/links?remove_passwords=<0>||[{'name':<'x'>,'subject':<null>}]
      POST|/admin/ended-tokens||[{'name':<'x'>,'token':<null>}]
      GET|/admin/accounts/<x>/tokens||
      POST|/admin/accounts/<x>/tokens?label=<bot>||
      DELETE|/admin/accounts/<x>/tokens/<0>||
      POST|/admin/accounts/<x>/disable||
      GET|/admin/groups||
      PUT|/admin/groups/<x>?directory_group=<x>&inviters=<x>||
      DELETE|/admin/groups/<x>||
      GET|/admin/heads?after=<a>&limit=<5>||
      POST|/admin/heads||[<'ID'>]
      POST|/admin/inspect||[<'ID'>]
      POST|/admin/history||[{'conversation':<'ID'>,'after_version':<0>,'limit':<5>}]
      GET|/admin/content?conversation=<ID>||
      GET|/admin/export?conversation=<ID>||
      GET|/admin/heads?person=<x@a.test>||
      GET|/admin/erasures/messages?after=<a>&limit=<5>||
      POST|/admin/erasures/messages?conversation=<ID>&messages=<7>&dry=<1>||
      POST|/admin/erasures/messages?conversation=ID&author=<x@a.test>&deleted=<1>||
      GET|/admin/record?conversation=<ID>&person=<x@a.test>&from=<2027-01-01>&to=<2127-01-01>||
      GET|/admin/file?conversation=<ID>&digest=<0>||
      POST|/admin/resume?conversation=<ID>||
      """;

  private static final List<String> NUMBERS =
      List.of(
          "0",
          "-1",
          "1.5",
          "2147483647",
          "-2147483648",
          "4294967296",
          "9007199254740991",
          "9223372036854775807",
          "-9223372036854775808",
          "1e400",
          "1e-999999999");

  private static final List<String> TEXTS =
      List.of(
          "",
          " ",
          "/",
          "@",
          ".",
          "a.test/",
          "@a.test",
          "-",
          "0-0-0",
          "\0",
          "\r\n",
          "\uffff",
          "🔥",
          "x".repeat(3000),
          "a@" + "㌖".repeat(300),
          "㌖".repeat(300) + "/x");

  private static final List<String> ONLY_JSON =
      List.of(
          "null",
          "true",
          "[]",
          "{}",
          "[null]",
          "{\"a\":null}",
          "\"\\ud800\"",
          "\"\\udc00 and more\"",
          "\"a@" + "é".repeat(1001) + "\"",
          "\"a@a" + "\u0301\u0316".repeat(10_000) + "\"",
          "\"" + "x".repeat(300_000) + "\"");

  private final Random random = new Random(SEED);
  private final List<String> failures = new ArrayList<>();
  private final List<LoopWork> loops = new ArrayList<>();

  @AfterEach
  void detach() throws IOException {
    for (LoopWork loop : loops) {
      loop.close();
    }
  }

  @Test
  void everyFieldAloneAndSomeTogether() throws Exception {
    List<String> calls = CALLS.lines().toList();
    for (UserApi.Route route : UserApi.routes()) {
      String path =
          route.path().replace(UserApi.CONVERSATION, "C").replaceAll("\\{\\w+}", "<[^>]*>");
      assertThat(calls).anyMatch(call -> call.matches(route.method() + "\\|" + path + "[?|].*"));
    }
    for (LocalNode node : a.nodes()) {
      loops.add(new LoopWork(node));
    }
    for (String call : calls) {
      tryAll(call);
    }

    assertThat(failures).isEmpty();
    for (LocalNode node : a.nodes()) {
      node.process().checkRunning();
      assertThat(Files.readString(node.process().log())).doesNotContain(" ERROR ");
    }
    alice.call("POST " + pad + "/messages", "{'text':'still served'}").ok();
  }

  private void tryAll(String call) throws Exception {
    String[] parts =
        call.replace("|C", "|/v1/" + pad)
            .replace("<M>", "<" + message() + ">")
            .replace("/M|", "/" + message() + "|")
            .replace("ID>", id + ">")
            .replace("'ID'", "'" + id + "'")
            .replace('\'', '"')
            .split("\\|", -1);
    List<List<String>> odd = new ArrayList<>();
    List<String> usual = new ArrayList<>();
    for (MatchResult field : FIELD.matcher(parts[1]).results().toList()) {
      usual.add(field.group(1));
      odd.add(inUrl());
    }
    for (MatchResult field : FIELD.matcher(parts[3]).results().toList()) {
      usual.add(field.group(1));
      odd.add(inJson());
    }
    if (!parts[2].isEmpty()) {
      usual.add("");
      odd.add(inUrl());
    }
    send(parts, usual);
    for (int field = 0; field < odd.size(); field++) {
      for (String value : odd.get(field)) {
        List<String> values = new ArrayList<>(usual);
        values.set(field, value);
        send(parts, values);
      }
    }
    for (int mix = 0; mix < MIXES_PER_CALL && odd.size() > 1; mix++) {
      List<String> values = new ArrayList<>(usual);
      for (int changes = 0; changes < 2; changes++) {
        int field = random.nextInt(odd.size());
        values.set(field, odd.get(field).get(random.nextInt(odd.get(field).size())));
      }
      send(parts, values);
    }
  }

  private String message() {
    return first.substring(first.lastIndexOf('/') + 1);
  }

  private static List<String> inUrl() {
    List<String> values = new ArrayList<>(NUMBERS);
    TEXTS.forEach(text -> values.add(IN_URL.escape(text)));
    return values;
  }

  private static List<String> inJson() {
    List<String> values = new ArrayList<>(NUMBERS);
    TEXTS.forEach(text -> values.add(Bodies.JSON.writeValueAsString(text)));
    values.addAll(ONLY_JSON);
    return values;
  }

  private void send(String[] parts, List<String> values) throws Exception {
    var next = values.iterator();
    String target = FIELD.matcher(parts[1]).replaceAll(_ -> Matcher.quoteReplacement(next.next()));
    String body = FIELD.matcher(parts[3]).replaceAll(_ -> Matcher.quoteReplacement(next.next()));
    String header = next.hasNext() ? next.next() : "";
    LocalNode node = a.nodes().get(random.nextInt(a.nodes().size()));
    String secret =
        target.startsWith("/admin")
            ? Files.readString(node.config().paths().adminSecret()).strip()
            : alice.token();
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(node.url() + target))
            .method(parts[0], HttpRequest.BodyPublishers.ofString(body, UTF_8))
            .header("Authorization", "Bearer " + secret);
    if (!header.isEmpty()) {
      request.setHeader(parts[2], parts[2].equals("Authorization") ? "Bearer " + header : header);
    }
    HttpResponse<InputStream> response =
        Program.HTTP.send(request.build(), HttpResponse.BodyHandlers.ofInputStream());
    try (InputStream answer = response.body()) {
      if (!response.headers().allValues("Content-Type").toString().contains("event-stream")) {
        answer.transferTo(OutputStream.nullOutputStream());
      }
    }
    String call = Ascii.truncate(String.join(" ", parts[0], target, header, body), 300, "...");
    if (response.statusCode() >= 500 && response.statusCode() != 503) {
      failures.add(call);
    }
    for (LoopWork loop : loops) {
      long bytes = loop.bytesSinceLastAsked();
      if (bytes > MOST_LOOP_BYTES) {
        failures.add(bytes + " bytes on a loop for " + call);
      }
    }
  }
}
