package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.type;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.ConversationListener;
import org.lattice.client.OpenConversation;
import org.lattice.relay.fault.Impairment;

/** A hosted shard's new leader carries on where the last one stopped, on the same connections. */
class HostedFailoverTest extends ShardStory {
  /** A peer repeats a submission, and a host sends what nobody watches, only after 2 s. */
  private static final Duration UNASKED = ofMillis(1200);

  private long connections;

  @BeforeEach
  void meet() {
    start(idIn(LEFT, 0), BOB, CAROL);
    converge();
    connections = connectionsMade();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itIsToldWhatWasSubmittedAndWhatIsWatched(boolean bySplit) {
    String id = start(idIn(RIGHT, 0), BOB, CAROL).id();
    OpenConversation bobs = federation.user(BOB).open(id);
    OpenConversation carols = federation.user(CAROL).open(id);
    converge();

    Runnable reconnect = deafen(RIGHT, INNER_CHANNEL);
    type(bobs, "x");
    federation.runFor(ofMillis(100));
    if (bySplit) {
      boolean begun = sharded.call(root -> root.operator().halve(RIGHT));
      assertThat(begun).isTrue();
    } else {
      replaceLeader();
    }
    reconnect.run();

    awaitText(carols, ">x", UNASKED);
    federation.runFor(ofMillis(500));
    type(bobs, "y");
    awaitText(carols, ">xy", ofMillis(150));
    assertThat(connectionsMade()).isEqualTo(connections);
  }

  @ParameterizedTest
  @ValueSource(ints = {250, 1200})
  void aPeerThatReachesANewHomeBeforeTheShardsConnectsOnce(int lateMillis) {
    OpenConversation bobs = federation.user(BOB).open(start(idIn(RIGHT, 0), BOB).id());
    OpenConversation unwatched = start(idIn(RIGHT, 1), BOB);
    OpenConversation elsewhere = federation.user(BOB).open(idIn(LEFT, 0));
    converge();
    SimulatedNode old = sharded.leader();
    Runnable reconnect = deafen(RIGHT, INNER_CHANNEL);
    old.kill();
    federation.await(
        "another leads", () -> sharded.nodes().stream().anyMatch(SimulatedNode::isLeading));
    type(bobs, "x");
    type(unwatched, "y");
    type(elsewhere, "z");
    federation.runFor(ofMillis(lateMillis));
    long made = connectionsMade();
    assertThat(made).isPositive();
    assertThat(elsewhere.version()).isEqualTo(2);

    reconnect.run();
    federation.await("it is saved", ofMillis(400), () -> bobs.version() == 2);
    old.restart();
    converge();

    assertThat(connectionsMade()).isEqualTo(made);
  }

  @Test
  void itIsToldAllThatABusyPeerHasSubmitted() {
    List<OpenConversation> bobs =
        IntStream.range(0, 40)
            .mapToObj(n -> federation.user(BOB).open(start(idIn(RIGHT, n), BOB).id()))
            .toList();
    converge();
    Runnable reconnect = deafen(RIGHT, INNER_CHANNEL);
    bobs.forEach(open -> type(open, "x".repeat(15_000)));
    federation.runFor(ofSeconds(1));

    replaceLeader();
    reconnect.run();

    federation.await(
        "all is ordered",
        ofMillis(600),
        () -> bobs.stream().allMatch(open -> checker.history(open.id()).head() == 2));
  }

  /** That would delay it, and leave the home no room for what is unsaved. */
  @Test
  void itIsNotToldWhatTheLastOneSavedLongAgo() {
    OpenConversation bobs = federation.user(BOB).open(start(idIn(RIGHT, 0), BOB).id());
    converge();
    for (int i = 0; i < 10; i++) {
      type(bobs, "x".repeat(15_000));
      awaitSaved(bobs);
    }
    federation.runFor(ofSeconds(3));
    long before = sharded.network().bytesSent();

    replaceLeader();
    type(bobs, "y");
    awaitSaved(bobs);

    assertThat(sharded.network().bytesSent() - before).isLessThan(50_000);
  }

  @Test
  void itAnswersAWantThatTheLastOneNeverHeard() {
    String id = start(idIn(RIGHT, 0), BOB).id();
    User carol = federation.user(CAROL);
    converge();

    Runnable reconnect = deafen(RIGHT, INNER_CHANNEL);
    OpenConversation uninvited = carol.client().open(id, new ConversationListener() {});
    federation.runFor(ofMillis(300));
    replaceLeader();
    reconnect.run();

    federation.await("the host has answered", ofSeconds(5), uninvited::isClosed);
    assertThat(connectionsMade()).isEqualTo(connections);
  }

  @Test
  void itListsWhatTheLastOneHadGathered() {
    OpenConversation alices = start(idIn(RIGHT, 0), BOB);
    for (int round = 0; round < 4; round++) {
      converge();
      type(alices, "x");
      awaitSaved(alices);
      // The other shard's position passes the change meanwhile.
      federation.runFor(ofMillis(1800));

      replaceLeader();

      converge();
    }
    assertThat(connectionsMade()).isEqualTo(connections);
  }

  @Test
  void historyThatWasNamedAsComingStillComes() {
    List<OpenConversation> all = Stream.of(0, 1, 2).map(n -> start(idIn(RIGHT, n), BOB)).toList();
    converge();
    federation.relay().change(faults -> faults.impair(thin(faults.impairment())));
    Random random = new Random(1);
    for (int i = 0; i < 150; i++) {
      type(all.get(i % 3), new String(random.ints(15_000, '!', '~').toArray(), 0, 15_000));
    }
    all.forEach(this::awaitSaved);
    // The position passes all of it, since it has been named.
    federation.runFor(ofSeconds(6));

    replaceLeader();

    converge();
    assertThat(connectionsMade()).isEqualTo(connections + 1);
  }

  private static Impairment thin(Impairment usual) {
    return new Impairment(
        usual.delays(), usual.jitterMs(), usual.loss(), usual.duplicate(), usual.reorder(), 1);
  }

  private void replaceLeader() {
    sharded.nodes().forEach(node -> requireNonNull(node.shards().copy(RIGHT)).log().stepDown());
  }

  private long connectionsMade() {
    return sharded.leader().process().meters().counter("link_connections", "").value();
  }
}
