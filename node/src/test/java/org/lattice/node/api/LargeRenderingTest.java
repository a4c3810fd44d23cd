package org.lattice.node.api;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.lattice.node.api.Program.Answer;

/** Small writes whose renderings would be enormous. */
class LargeRenderingTest extends ApiFixture {
  @Test
  void aLinkOnEveryLineIsRefusedOnceTheExportIsTooLarge() throws Exception {
    String link = "https://a.test/" + "\\\"".repeat(2400);
    alice
        .call(
            "POST " + pad + "/messages",
            "{'spans':[{'text':'%s','attributes':{'link':'%s'}}]}"
                .formatted("a\\n".repeat(6000), link))
        .ok();

    for (String format : List.of("html", "markdown")) {
      assertTooLarge(alice.call("GET " + pad + "/export?format=" + format), "over 64 MiB");
    }
    assertThat(alice.call("GET " + pad).at("/messages/1/text")).hasSize(12_000);
  }

  @Test
  void aShortMessageWithHeavyAttributesIsRefusedHoweverItIsRead() throws Exception {
    String spans =
        IntStream.range(0, 2000)
            .mapToObj(i -> "{'text':'x','attributes':{'n':'" + i % 2 + "'}}")
            .collect(joining(",", "{'spans':[", "]}"));
    Answer posted = alice.call("POST " + pad + "/messages", spans).ok();
    String message = pad + "/messages/" + posted.at("/message");
    String format = "{'version':2,'edits':[{'position':0,'format':2000,'attributes':{'%s':'%s'}}]}";
    alice.call("PATCH " + message, format.formatted("a", "\\u0001".repeat(8000))).ok();

    assertTooLarge(alice.call("GET " + message), "over 64 MiB");
    assertTooLarge(alice.call("GET " + pad), "over 64 MiB");

    alice.call("PATCH " + message, format.formatted("b", "v".repeat(1000))).ok();
    assertTooLarge(alice.call("GET " + message), "over 16 MiB");
    assertTooLarge(alice.call("GET " + message + "?version=3"), "over 64 MiB");
    assertThat(alice.call("GET " + message + "?version=2").all("n")).hasSize(2000);
    assertThat(alice.call("GET " + first).at("/message/text")).isEqualTo("🔥 db is down");
  }

  private static void assertTooLarge(Answer answer, String cause) {
    assertThat(answer.status()).isEqualTo(413);
    assertThat(answer.at("/message")).contains(cause);
  }
}
