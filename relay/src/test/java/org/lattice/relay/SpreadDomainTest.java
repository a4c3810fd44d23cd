package org.lattice.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.relay.TestRelay.only;
import static org.lattice.relay.TestRelay.until;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lattice.network.Security;
import org.lattice.relay.TestRelay.Node;

/** a.test has a node on each shard. b.test sends from the first, and c.test from the second. */
class SpreadDomainTest {
  private TestRelay relay;
  private Node near;
  private Node far;
  private Node b;
  private Node c;
  private int probes;

  @BeforeEach
  void start(@TempDir Path dir) throws Exception {
    relay = new TestRelay(dir, "spread = ['a.test']");
    near = relay.dial("a.test", 0, Security.loopbackOnly());
    far = relay.dial("a.test", 1, Security.loopbackOnly());
    b = relay.leader("b.test");
    c = relay.leader("c.test");
  }

  @AfterEach
  void stop() {
    relay.close();
  }

  @Test
  void eachSendersFramesGoToTheShardOfTheNodeThatClaimsThem() throws Exception {
    near.loop.execute(() -> near.port.claim(only("c.test"), 1, near));
    far.loop.execute(() -> far.port.claim(only("b.test"), 1, far));
    awaitWay(c, near);
    awaitWay(b, far);

    b.send("a.test", "one");
    c.send("a.test", "two");
    far.send("b.test", "three");

    until(() -> far.inbox.contains("b.test:one") && near.inbox.contains("c.test:two"));
    assertThat(b.next()).isEqualTo("a.test:three");
    assertThat(far.inbox).allMatch(frame -> frame.startsWith("b.test:"));
    assertThat(near.inbox).allMatch(frame -> frame.startsWith("c.test:"));
  }

  @Test
  void theHighestTermWinsOnEitherShardForAsLongAsItsNodeIsThere() throws Exception {
    far.claim(2);
    near.claim(1);
    awaitWay(b, far);
    awaitWay(c, far);

    near.claim(3);
    awaitWay(b, near);
    awaitWay(c, near);

    near.loop.close();
    awaitWay(b, far);
    awaitWay(c, far);
  }

  @Test
  void claimsAreToldAgainAfterARestart() throws Exception {
    far.claim(1);
    awaitWay(b, far);

    relay.restart();

    awaitWay(b, far);
  }

  @Test
  void anotherDomainIsStillKeptToItsOwnShard() throws Exception {
    Node stray = relay.dial("b.test", 1, Security.loopbackOnly());

    until(() -> String.valueOf(stray.problem()).contains("belongs to the relay shard at"));
  }

  /** Frames may be lost until the shards have heard of a claim. */
  private void awaitWay(Node from, Node to) throws Exception {
    String probe = "probe " + probes++;
    until(
        () -> {
          from.send("a.test", probe);
          return to.inbox.stream().anyMatch(frame -> frame.endsWith(":" + probe));
        });
  }
}
