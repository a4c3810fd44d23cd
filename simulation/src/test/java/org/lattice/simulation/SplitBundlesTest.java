package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;

/** A split host serves bundles through the peer's home. */
class SplitBundlesTest extends ShardStory {
  @Test
  void eachShardServesWhatItListed() {
    List<OpenConversation> pads = startPads();
    // What changed last before the outage may be wanted and not bundled, to compare its hash.
    var _ = start(idIn(LEFT, pads.size()), BOB);
    changeWhileAway(pads);
    long before = count("bundled_entries_sent");

    federation.heal(B);
    converge();

    assertThat(count("bundled_entries_sent") - before).isEqualTo(40);
  }

  @Test
  void aShardsNewLeaderServesARequestThatTheLastOneNeverHeard() {
    List<OpenConversation> pads = startPads();
    changeWhileAway(pads);
    federation.heal(B);
    federation.await("all is listed", () -> missingAtB() == pads.size());
    long connections = count("link_connections");

    Runnable reconnect = deafen(RIGHT, INNER_CHANNEL);
    federation.runFor(ofSeconds(1));
    assertThat(missingAtB()).isEqualTo(pads.size() / 2);
    sharded.nodes().forEach(node -> requireNonNull(node.shards().copy(RIGHT)).log().stepDown());
    reconnect.run();

    federation.await("all has come", ofSeconds(5), () -> missingAtB() == 0);
    assertThat(count("link_connections")).isEqualTo(connections);
  }

  private List<OpenConversation> startPads() {
    return IntStream.range(0, 40)
        .mapToObj(n -> start(idIn(n % 2 == 0 ? LEFT : RIGHT, n / 2), BOB))
        .toList();
  }

  private void changeWhileAway(List<OpenConversation> pads) {
    converge();
    federation.runFor(ofSeconds(30));
    federation.linkDown(B);
    federation.runFor(ofSeconds(45));
    pads.forEach(pad -> User.type(pad, "x"));
    federation.runFor(ofSeconds(30));
  }

  private long missingAtB() {
    return federation.domain(B).leader().domain().inspector().status().peers().stream()
        .mapToLong(peer -> peer.missing())
        .sum();
  }

  private long count(String counter) {
    return sharded.nodes().stream()
        .mapToLong(node -> node.process().meters().counter(counter, "").value())
        .sum();
  }
}
