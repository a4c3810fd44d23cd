package org.lattice.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.node.api.Program.Answer;

class MessageErasureApiTest extends ApiFixture {
  private static final String SECRET = "hunter2";

  @Test
  void anAuthorErasesAMessageAndNoCallShowsIt() throws Exception {
    Answer posted =
        bob.steadily("POST " + pad + "/messages", "{'text':'%s'}".formatted(SECRET)).ok();
    String message = posted.at("/message");
    String version = posted.at("/version");
    String outlook = "GET " + pad + "/erasure/messages?messages=" + message;
    assertThat(bob.steadily(outlook, "").ok().at("/erasable")).isEqualTo("1");

    Answer erased = erase(bob, "'messages':[%s]".formatted(message)).ok();
    assertThat(List.of(erased.at("/erased"), erased.at("/erasable"))).containsExactly("1", "0");
    assertThat(erased.json().get("domains").propertyNames()).containsExactly("a.test", "b.test");
    for (Program reader : List.of(alice, bob)) {
      reader.await(pad, Long.parseLong(erased.at("/version")));
      for (String path :
          List.of(
              pad,
              pad + "?version=" + version,
              pad + "/messages/" + message + "?version=" + version,
              pad + "/changes",
              pad + "/changes?after=0",
              pad + "/export?format=markdown&version=" + version,
              pad + "/export?format=history",
              "conversations?q=hunter")) {
        Answer answer = reader.steadily("GET " + path, "");
        assertThat(answer.status()).as(path).isIn(200, 403);
        assertThat(answer.text()).as(path).doesNotContain(SECRET);
      }
    }
    assertThat(erase(bob, "'messages':[%s]".formatted(message)).ok().at("/version"))
        .isEqualTo(erased.at("/version"));
  }

  @Test
  void badInputErasesNothing() throws Exception {
    String own = first.substring(first.lastIndexOf('/') + 1);
    for (String choice :
        List.of(
            "'deleted':false",
            "'messages':[]",
            "'messages':[null]",
            "'messages':[0]",
            "'messages':null",
            "'author':null,'deleted':true",
            "'author':'','deleted':true",
            "'author':'alice'",
            "'deleted':true,'version':null",
            "'deleted':true,'version':0",
            "'messages':[%s],'deleted':true".formatted(own))) {
      assertThat(erase(alice, choice).status()).as(choice).isEqualTo(400);
    }
    String unconfirmed = "{'messages':[%s]}".formatted(own);
    assertThat(alice.call("POST " + pad + "/erasure/messages", unconfirmed).status())
        .isEqualTo(400);
    assertThat(erase(alice, "'messages':[%s,7]".formatted(own)).status()).isEqualTo(404);
    assertThat(erase(bob, "'messages':[%s]".formatted(own)).status()).isEqualTo(403);
    assertThat(alice.call("GET " + pad).ok().at("/version")).isEqualTo("1");
  }

  @Test
  void aVersionKeepsLaterMessagesOutOfIt() throws Exception {
    String choice = "'author':'%s'".formatted(alice.address());
    String shown =
        alice.call("GET " + pad + "/erasure/messages?author=" + alice.address()).at("/asOf");
    alice.steadily("POST " + pad + "/messages", "{'text':'later'}").ok();

    assertThat(erase(alice, choice + ",'version':" + shown).ok().at("/erased")).isEqualTo("1");
    assertThat(alice.call("GET " + pad).ok().text()).contains("later");
    String read =
        "GET %s/erasure/messages?author=%s&version=%s".formatted(pad, alice.address(), shown);
    assertThat(alice.steadily(read, "").ok().at("/erasable")).isEqualTo("0");
  }

  private Answer erase(Program caller, String choice) throws Exception {
    return caller.steadily(
        "POST " + pad + "/erasure/messages", "{'confirm':'%s',%s}".formatted(id, choice));
  }
}
