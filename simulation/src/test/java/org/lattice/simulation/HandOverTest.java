package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;
import org.lattice.domain.Shards;
import org.lattice.domain.shard.ShardMap;
import org.lattice.relay.fault.Impairment;

/** How long typing waits when a shard's leader hands over, in simulated time. */
class HandOverTest extends ShardStory {
  private static final int STEP_MILLIS = 5;
  private static final int PADS_OF_A_KIND = 2;

  private final List<Pad> pads = new ArrayList<>();
  private int longestMillis;
  private final Random random = new Random(7);
  private int millis;

  /** One typist, and a reader in another domain. */
  private final class Pad {
    final String kind;
    final OpenConversation writer;
    final OpenConversation reader;
    final List<Integer> typedMillis = new ArrayList<>();
    int seen;

    Pad(String id, String typist, String viewer) {
      kind = typist + " to " + viewer + " at " + id.substring(0, id.indexOf('/'));
      int follower = (sharded.leader().number() + 1) % SimulatedDomain.NODES;
      writer = federation.user(typist, follower, new Wire(typist)).open(id);
      reader = federation.user(viewer, follower, new Wire(viewer)).open(id);
    }

    void step(boolean typing) {
      for (int shown = User.text(reader).length() - 1; seen < shown; seen++) {
        longestMillis = Math.max(longestMillis, millis - typedMillis.get(seen));
      }
      if (typing && random.nextInt(200 / STEP_MILLIS) == 0) {
        type();
      }
    }

    void type() {
      User.type(writer, "x");
      typedMillis.add(millis);
    }
  }

  @BeforeEach
  void meet() {
    federation.changeRelays(faults -> faults.impair(withoutLoss(faults.impairment())));
    int hosted = 0;
    int followed = 0;
    for (int i = 0; i < PADS_OF_A_KIND; i++) {
      for (List<String> pair :
          List.of(List.of(ALICE, BOB), List.of(BOB, ALICE), List.of(BOB, CAROL))) {
        OpenConversation own = start(idIn(RIGHT, hosted++), BOB, CAROL);
        OpenConversation other =
            federation.user(BOB).create("pad" + followed++, ">", List.of(ALICE, CAROL));
        awaitSaved(own);
        awaitSaved(other);
        converge();
        pads.add(new Pad(own.id(), pair.getFirst(), pair.getLast()));
        pads.add(new Pad(other.id(), pair.getFirst(), pair.getLast()));
      }
    }
    federation.runFor(ofSeconds(30));
  }

  @ParameterizedTest
  @ValueSource(ints = {ShardMap.ROOT, RIGHT})
  void aHandOverCostsAtMostARoundTripOfTheRelay(int shard) {
    for (int times = 0; times < 3; times++) {
      type(1500 + random.nextInt(1000), true);
      handOver(shard);
    }

    assertThat(longestWaitMillis()).isLessThan(220);
  }

  /** The limit leaves no time to list what the old leader took with it, and then to pull that. */
  @Test
  void whatAStoppedHomeNeverSentIsSentAgainUnasked() {
    SimulatedNode home = sharded.leader();
    if (requireNonNull(home.shards().copy(RIGHT)).log().status().leading()) {
      handOver(RIGHT);
    }
    pads.removeIf(pad -> !pad.kind.equals(ALICE + " to " + BOB + " at " + A));
    type(2000, true);

    home.process().pause();
    pads.forEach(Pad::type);
    int pausedMillis = millis;
    while (sharded.nodes().stream().noneMatch(node -> !node.equals(home) && node.isLeading())) {
      type(STEP_MILLIS, false);
    }
    int electionMillis = millis - pausedMillis;

    assertThat(longestWaitMillis() - electionMillis).isLessThan(170);
    home.process().resume();
  }

  private static Impairment withoutLoss(Impairment usual) {
    var none = new Impairment.Loss(0, 0);
    return new Impairment(usual.delays(), usual.jitterMs(), none, 0, usual.reorder(), 1000);
  }

  private int longestWaitMillis() {
    type(2000, true);
    type(1000, false);
    assertThat(pads).allMatch(pad -> pad.seen == pad.typedMillis.size());
    return longestMillis;
  }

  private void handOver(int shard) {
    for (SimulatedNode node : sharded.nodes()) {
      Shards.Copy copy = requireNonNull(node.shards().copy(shard));
      if (copy.log().status().leading()) {
        node.process().execute(() -> copy.post().handOver((node.number() + 1) % 3, "a test asks"));
      }
    }
  }

  private void type(int forMillis, boolean typing) {
    for (int end = millis + forMillis; millis < end; ) {
      pads.forEach(pad -> pad.step(typing));
      federation.runFor(ofMillis(STEP_MILLIS));
      millis += STEP_MILLIS;
    }
  }
}
