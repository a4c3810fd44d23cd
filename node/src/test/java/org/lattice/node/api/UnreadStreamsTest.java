package org.lattice.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.lattice.node.api.Program.Events;
import org.lattice.node.launch.LocalDomain;
import org.lattice.node.launch.LocalFederation;
import org.lattice.node.launch.LocalNode;

@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class UnreadStreamsTest {
  private static final String PAD = "conversations/a.test/pad";

  @Test
  void streamsThatNobodyReadsAreEndedAndAnothersGoesOn(@TempDir Path dir) throws Exception {
    try (var federation =
            LocalFederation.start(LocalFederation.Options.of(dir, List.of("a.test")));
        Unread unread = new Unread()) {
      LocalDomain domain = federation.domain("a.test");
      Program alice = Program.signUp(domain, "alice");
      Program greedy = Program.signUp(domain, "greedy");
      alice
          .call(
              "POST conversations",
              "{'name':'pad','participants':[{'address':'greedy@a.test','role':'reader'}]}")
          .ok();
      Socket first = unread.request(greedy, "GET " + PAD + "/events", "");
      assertThat(Unread.status(first)).isEqualTo(200);
      for (URI node : domain.urls()) {
        for (int i = 0; i < 100; i++) {
          assertThat(unread.get(greedy.through(node), PAD + "/events")).isEqualTo(200);
        }
      }

      try (Events events = alice.follow(PAD + "/events")) {
        assertThat(events.next()).contains("ready");
        for (int version = 2; version < 202; version++) {
          alice
              .call("POST " + PAD + "/messages", "{'text':'%s'}".formatted("x".repeat(50_000)))
              .ok();
          assertThat(events.next()).startsWith("id: " + version + " event: change");
        }
      }

      for (LocalNode node : domain.nodes()) {
        node.process().checkRunning();
      }
      assertThat(new String(first.getInputStream().readAllBytes(), UTF_8))
          .contains("event: end", "too_slow");
    }
  }
}
