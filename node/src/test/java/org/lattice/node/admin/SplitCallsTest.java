package org.lattice.node.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.lattice.domain.shard.KeyRange;
import org.lattice.domain.shard.ShardKey;
import org.lattice.node.launch.LocalFederation;

@Timeout(300)
class SplitCallsTest {
  @TempDir Path dir;

  @Test
  void theFirstSplitTakesAllHostedKeysAndARepeatSplitsNothing() throws Exception {
    try (var federation = LocalFederation.start(oneNode().withFaultInjection())) {
      AdminClient admin = federation.domain("a.test").admin();
      assertRefused(() -> admin.halve(1), 404, "no such shard");

      admin.halve(0);
      while (admin.shardKeys().shards().size() < 2 || !admin.ready()) {
        Thread.sleep(10);
      }

      assertThat(admin.shardKeys().shards())
          .map(ShardKeys.Shard::keys)
          .containsExactly(
              KeyRange.ALL.below(ShardKey.FIRST_HOSTED),
              KeyRange.ALL.startingAt(ShardKey.FIRST_HOSTED));
      assertRefused(() -> admin.splitOff(0, 2, 1), 409, "the shards have changed");
    }
  }

  /** A known issue, so it is expected to fail: nothing tells a bare repeat from a second split. */
  @Test
  void aRepeatWithoutTheNumberOfShardsSplitsNothing() throws Exception {
    try (var federation = LocalFederation.start(oneNode().withFaultInjection())) {
      AdminClient admin = federation.domain("a.test").admin();
      new Splitting(admin, _ -> {}).into(2, 1);

      assertThatThrownBy(() -> assertRefused(() -> admin.halve(1), 409, "the shards have changed"))
          .isInstanceOf(AssertionError.class);
    }
  }

  /** A domain of one node cannot grow, so it dials nothing whatever it accepts. */
  @Test
  void plainTextStaysOnThisMachine() throws Exception {
    try (var federation = LocalFederation.start(oneNode().withFaultInjection())) {
      var elsewhere = new Placement.NewNode("http://127.0.0.1:1", "192.0.2.1:7400");

      assertRefused(
          () -> federation.domain("a.test").admin().addNode(elsewhere), 400, "must be on loopback");
    }
  }

  private LocalFederation.Options oneNode() {
    return LocalFederation.Options.of(dir, List.of("a.test")).withNodes(1);
  }

  private static void assertRefused(ThrowingCallable call, int status, String reason) {
    assertThatThrownBy(call)
        .hasMessageContaining(reason)
        .isInstanceOfSatisfying(
            AdminClient.RefusedException.class, e -> assertThat(e.status()).isEqualTo(status));
  }
}
