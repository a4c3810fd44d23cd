package org.lattice.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.lattice.network.Security;
import org.lattice.node.launch.LocalDomain;
import org.lattice.node.launch.LocalFederation;
import org.lattice.relay.RelayControl;

/** Real processes. Bob's domain follows a conversation of a host whose link is down. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SilentHostTest {
  private static final String PAD = "conversations/a.test/pad";
  private static final List<String> PARTS =
      List.of("", "?version=9", "/changes?after=9", "/messages/9", "/events", "/participants");

  private static LocalFederation federation;
  private static LocalDomain b;
  private static Program bob;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    var options = LocalFederation.Options.of(dir, List.of("a.test", "b.test")).withFaultInjection();
    federation = LocalFederation.start(options);
    b = federation.domain("b.test");
    bob = Program.signUp(b, "bob");
    String invitation = "'participants':[{'address':'bob@b.test','role':'editor'}]";
    Program.signUp(federation.domain("a.test"), "alice")
        .call("POST conversations", "{'name':'pad','text':'Hello'," + invitation + "}")
        .ok();
    bob.await(PAD, 1);
    try (var relay =
        new RelayControl(
            federation.nodes().getFirst().config().relays().getFirst(), Security.loopbackOnly())) {
      relay.linkDown(List.of("a.test"), false);
    }
  }

  @AfterAll
  static void stop() {
    federation.close();
  }

  @Test
  void aHeldWriteIsListedOnEveryNodeForItsAuthorAlone() throws Exception {
    String post = "{'text':'Is <b>anyone</b> there?'}";
    assertThat(bob.call("POST " + PAD + "/messages?wait=0", post).status()).isEqualTo(202);

    for (URI node : b.urls()) {
      Program.Answer held = bob.through(node).call("GET held").ok();
      assertThat(held.all("text")).containsExactly("Is <b>anyone</b> there?");
      assertThat(held.at("/held/0/conversation")).isEqualTo("a.test/pad");
    }
    assertThat(Program.signUp(b, "bea").call("GET held").ok().all("text")).isEmpty();
    assertThat(bob.call("GET held?after=nonsense").status()).isEqualTo(400);
  }

  /** Were each to keep the memory for an answer, most would give up waiting for the others'. */
  @Test
  void readsThatWaitForTheHostTakeNoMemoryFromOtherCalls() throws Exception {
    List<Program> readers = new ArrayList<>();
    for (int i = 0; i < 60; i++) {
      readers.add(Program.signUp(b, "reader" + i));
    }
    List<CompletableFuture<HttpResponse<String>>> reads = new ArrayList<>();
    for (Program reader : readers) {
      for (String part : PARTS) {
        reads.add(
            Program.HTTP.sendAsync(
                reader.request("GET conversations/a.test/new" + part, ""),
                HttpResponse.BodyHandlers.ofString()));
      }
    }

    assertThat(bob.call("GET conversations").ok().all("id")).contains("a.test/pad");
    assertThat(bob.call("GET " + PAD).ok().text()).contains("Hello");
    for (var read : reads) {
      assertThat(read.get().statusCode()).isEqualTo(503);
      assertThat(read.get().body()).contains("a.test").doesNotContain("memory");
    }
  }
}
