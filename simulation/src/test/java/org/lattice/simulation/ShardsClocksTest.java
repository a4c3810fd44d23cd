package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;
import org.lattice.domain.inbox.InboxQuery;
import org.lattice.domain.inbox.Summary;
import org.lattice.domain.program.Inbox;

/** A hosted shard's leader has a wrong clock, and the leader that has the link a right one. */
class ShardsClocksTest extends ShardStory {
  @ParameterizedTest
  @ValueSource(longs = {-120_000, 120_000})
  void otherDomainsInboxesKeepTheOrderOfEvents(long wrongMillis) {
    OpenConversation own = federation.user(BOB).create("own", ">", List.of());
    OpenConversation shared = start(idIn(LEFT, 0), BOB);
    federation.runFor(ofSeconds(60));
    while (leaderOfLeft().equals(sharded.leader())) {
      sharded.leader().replica().stepDown();
      federation.runFor(ofSeconds(3));
    }
    leaderOfLeft().moveClock(wrongMillis);

    post(own);
    post(shared);
    assertThat(bobsInbox()).containsExactly(shared.id(), own.id());

    federation.linkDown(B);
    post(shared);
    post(own);
    federation.heal(B);
    converge();
    assertThat(bobsInbox()).containsExactly(own.id(), shared.id());
    assertThat(leaderOfLeft()).isNotEqualTo(sharded.leader());
  }

  private SimulatedNode leaderOfLeft() {
    return sharded.nodes().stream()
        .filter(node -> requireNonNull(node.shards().copy(LEFT)).log().status().leading())
        .findFirst()
        .orElseThrow();
  }

  private void post(OpenConversation open) {
    User.type(open, "news");
    awaitSaved(open);
    federation.runFor(ofSeconds(5));
  }

  private List<String> bobsInbox() {
    var all = new InboxQuery("", null, "", 10);
    return federation
        .domain(B)
        .call(node -> new Inbox(node, BOB).list(all))
        .conversations()
        .stream()
        .map(Summary::id)
        .toList();
  }
}
