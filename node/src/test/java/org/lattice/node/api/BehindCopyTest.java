package org.lattice.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.lattice.network.Security;
import org.lattice.node.api.Program.Answer;
import org.lattice.node.launch.LocalDomain;
import org.lattice.node.launch.LocalFederation;
import org.lattice.relay.RelayControl;
import org.lattice.relay.fault.Impairment;

/** Real processes. B returns from an outage over a link that is slow for its backlog. */
@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BehindCopyTest {
  private static final String PAD = "conversations/a.test/pad";
  private static final int POSTS = 20;

  @Test
  void everyReadOnEveryNodeSaysThatTheCopyIsCatchingUp(@TempDir Path dir) throws Exception {
    var options = LocalFederation.Options.of(dir, List.of("a.test", "b.test")).withFaultInjection();
    try (LocalFederation federation = LocalFederation.start(options);
        var relay =
            new RelayControl(
                federation.nodes().getFirst().config().relays().getFirst(),
                Security.loopbackOnly())) {
      LocalDomain b = federation.domain("b.test");
      Program alice = Program.signUp(federation.domain("a.test"), "alice");
      Program bob = Program.signUp(b, "bob");
      String invitation = "'participants':[{'address':'bob@b.test','role':'editor'}]";
      String first =
          alice
              .call("POST conversations", "{'name':'pad','text':'Hello'," + invitation + "}")
              .ok()
              .at("/message");
      bob.await(PAD, 1);
      relay.linkDown(List.of("b.test"), false);
      awaitState(bob, "host_unreachable");
      String head = postNoise(alice);
      relay.impair(slowLink());
      relay.heal(List.of("b.test"));

      for (URI node : b.urls()) {
        Program reader = bob.through(node);
        awaitState(reader, "catching_up");
        for (String path : List.of("", "?version=1", "/changes", "/messages/" + first)) {
          Answer read = reader.call("GET " + PAD + path).ok();
          assertThat(read.at("/copy/state")).isEqualTo("catching_up");
          assertThat(read.at("/copy/target")).isEqualTo(head);
          assertThat(header(read)).isEqualTo("catching_up");
        }
        for (String format : List.of("markdown", "html", "history")) {
          assertThat(header(reader.call("GET " + PAD + "/export?format=" + format)))
              .isEqualTo("catching_up");
        }
        assertThat(reader.call("GET " + PAD + "/export").text()).contains("This copy is behind");
        assertThat(reader.call("GET conversations").at("/conversations/0/copy/state"))
            .isEqualTo("catching_up");
        try (Program.Events events = reader.follow(PAD + "/events")) {
          assertThat(events.next() + events.next()).contains("'state':'catching_up'");
        }
      }

      relay.unimpair();
      bob.await(PAD, Long.parseLong(head));
      assertThat(bob.call("GET " + PAD).at("/copy/state")).isEqualTo("live");
    }
  }

  /** Text that does not compress. Returns the last version. */
  private static String postNoise(Program author) throws Exception {
    Random random = new Random(1);
    byte[] noise = new byte[30_000];
    String version = "";
    for (int i = 0; i < POSTS; i++) {
      random.nextBytes(noise);
      String post = "{'text':'" + Base64.getEncoder().encodeToString(noise) + "'}";
      version = author.call("POST " + PAD + "/messages", post).ok().at("/version");
    }
    return version;
  }

  private static Impairment slowLink() {
    Impairment none = Impairment.NONE;
    return new Impairment(none.delays(), 0, none.loss(), 0, none.reorder(), 0.1);
  }

  private static String header(Answer answer) {
    return answer.response().headers().firstValue("Lattice-Status").orElseThrow();
  }

  private static void awaitState(Program reader, String state) throws Exception {
    while (!reader.call("GET " + PAD).at("/copy/state").equals(state)) {
      Thread.sleep(100);
    }
  }
}
