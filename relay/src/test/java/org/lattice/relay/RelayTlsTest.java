package org.lattice.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lattice.relay.TestRelay.until;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lattice.network.Connection;
import org.lattice.network.Endpoint;
import org.lattice.network.NettyLoop;
import org.lattice.network.Security;
import org.lattice.relay.TestRelay.Node;
import org.lattice.trust.folder.FederationFolders;
import org.lattice.trust.folder.TlsKeys;

class RelayTlsTest {
  private static final String TLS = "keys = 'ours/relay'";
  @TempDir static Path dir;

  @BeforeAll
  static void makeKeys() throws IOException {
    FederationFolders.generate(dir.resolve("ours"), List.of("a.test", "c.test"), List.of());
    FederationFolders.generate(dir.resolve("foreign"), List.of("a.test"), List.of());
  }

  private static TlsKeys keys(String folder) throws IOException {
    return TlsKeys.open(dir.resolve(folder), FederationFolders.nodeName(0));
  }

  private static Security nodeOf(String domain) throws IOException {
    TlsKeys keys = keys("ours/" + domain);
    return Security.tls(keys.keyManager(), keys.relay());
  }

  @Test
  void nodesShardsAndControlAllUseTls() throws Exception {
    try (var relay = new TestRelay(dir, TLS)) {
      Node c = relay.leader("c.test", nodeOf("c.test"));
      relay.leader("a.test", nodeOf("a.test")).send("c.test", "sealed");
      assertThat(c.next()).isEqualTo("a.test:sealed");
      assertThat(relay.controls().get(1).stats().getDeliveredFrames()).isEqualTo(1);
    }
  }

  @Test
  void aNodesCertificateServesOnlyForItsOwnDomain() throws Exception {
    try (var relay = new TestRelay(dir, TLS)) {
      for (String greeting : List.of("node a.test", "shard 1", "control")) {
        assertTurnedAway(relay, nodeOf("c.test"), greeting);
      }
    }
  }

  @Test
  void turnsAwayPlainTextAndUntrustedRoots() throws Exception {
    try (var relay = new TestRelay(dir, TLS)) {
      assertTurnedAway(relay, Security.loopbackOnly(), "node a.test");
      var foreign = Security.tls(keys("foreign/a.test").keyManager(), keys("ours/a.test").relay());
      assertTurnedAway(relay, foreign, "node a.test");
    }
  }

  @Test
  void aNodeTurnsAwayARelayThatItDoesNotTrust() throws Exception {
    try (var relay = new TestRelay(dir, TLS)) {
      var wary = Security.tls(keys("ours/a.test").keyManager(), keys("foreign/a.test").relay());
      Node node = relay.dial("a.test", 0, wary);
      until(() -> !"not connected yet".equals(node.problem()));
      assertThat(node.problem()).startsWith("its certificate is not trusted: ");
    }
  }

  @Test
  void aRelayCannotRunOnANodesKeys() {
    assertThatThrownBy(() -> new TestRelay(dir, "keys = 'ours/a.test'\nkey_name = 'node0'"))
        .hasMessageEndingWith("keys holds a node's certificate, not a relay's");
  }

  /** The relay never hangs up on an idle peer that it has accepted. */
  private static void assertTurnedAway(TestRelay relay, Security security, String greeting)
      throws Exception {
    BlockingQueue<String> ends = new LinkedBlockingQueue<>();
    Connection.Listener listener =
        new Connection.Listener() {
          @Override
          public void opened(Connection connection, String theirs) {}

          @Override
          public void received(Connection connection, ByteBuf frame) {}

          @Override
          public void closed(Connection connection) {
            ends.add("closed");
          }

          @Override
          public void failed(String reason) {
            ends.add(reason);
          }
        };
    try (var loop = new NettyLoop("visitor", NettyLoop::halt)) {
      new Endpoint(loop, security, Wire.PROTOCOL, greeting).dial(relay.addresses.get(0), listener);
      until(() -> !ends.isEmpty());
    }
  }
}
