package org.lattice.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.Round;
import org.lattice.platform.simulated.SimulatedStorage;

/** A domain writes the format of the release before until its operator finishes the upgrade. */
class ActiveFormatTest {
  private static final String NAME = "a.test";
  private static final int EARLIER = Stored.FORMAT - 1;

  private final Federation federation =
      Federation.of(
          1,
          new Federation.Options(
              settings -> settings.withFirstFormat(EARLIER),
              Federation.Options.PRODUCTION.replica()),
          List.of(NAME));
  private final SimulatedDomain domain = federation.domain(NAME);

  @Test
  void aNewDomainBeginsWithTheNewest() {
    Federation fresh = Federation.of(1, NAME);
    fresh.enrol("alice@a.test");

    SimulatedNode leader = fresh.domain(NAME).leader();
    assertThat(ledger(leader).format()).isEqualTo(Stored.FORMAT);
    assertThat(leader.domain().inspector().status().upgrading()).isFalse();
  }

  @Test
  void entriesKeepTheEarlierFormatThroughFailoversUntilTheUpgradeIsFinished() {
    federation.enrol("alice@a.test");
    SimulatedNode first = domain.leader();
    SimulatedNode witness = domain.nodes().get((first.number() + 1) % 3);
    List<Integer> formats = new ArrayList<>();
    ledger(witness)
        .listen(
            new Ledger.Listener() {
              @Override
              public void applying(Round round) {
                formats.add(round.getFormat());
              }
            });
    first.restart();
    awaitAllAt(EARLIER);
    federation.enrol("bob@a.test");
    assertThat(formats).containsOnly(EARLIER);
    assertThat(witness.domain().inspector().status().upgrading()).isTrue();

    assertThat(finishAt(witness)).isEmpty();
    federation.enrol("carol@a.test");
    awaitAllAt(Stored.FORMAT);

    assertThat(formats).isSorted().endsWith(Stored.FORMAT, Stored.FORMAT);
    assertThat(witness.domain().inspector().status().upgrading()).isFalse();
  }

  @Test
  void aSilentNodePreventsIt() {
    federation.enrol("alice@a.test");
    SimulatedNode leader = domain.leader();
    SimulatedNode away = domain.nodes().get((leader.number() + 1) % 3);
    away.kill();

    assertThat(finishAt(leader)).containsExactly(away.number());
    assertThat(ledger(leader).format()).isEqualTo(EARLIER);
  }

  @Test
  void aDomainSplitsMeanwhileAndEveryShardFinishes() {
    federation.enrol("alice@a.test");
    boolean begun = domain.call(root -> root.operator().halve(0));
    assertThat(begun).isTrue();
    federation.await("it is split", () -> domain.leader().shards().map().pending() == null);
    awaitAllAt(EARLIER);
    assertThat(formatsOfShard(1)).containsOnly(EARLIER);

    assertThat(finishAt(domain.leader())).isEmpty();

    assertThat(formatsOfShard(1)).contains(Stored.FORMAT);
    awaitAllAt(Stored.FORMAT);
    assertThat(formatsOfShard(1)).containsOnly(Stored.FORMAT);
  }

  @Test
  void anAddedNodeMustBeHeardToo() {
    federation.enrol("alice@a.test");
    SimulatedNode added = domain.startAnother();
    added.kill();
    domain.call(root -> root.operator().addNode(domain.member(added.number())));
    assertThat(finishAt(domain.leader())).containsExactly(added.number());

    added.restart();
    federation.runFor(Duration.ofSeconds(30));

    assertThat(finishAt(domain.leader())).isEmpty();
  }

  @Test
  void itOutlastsAPowerCutAndAnEmptyDisk() {
    awaitAllAt(EARLIER);
    assertThat(finishAt(domain.leader())).isEmpty();
    domain.nodes().forEach(SimulatedNode::losePower);
    domain.nodes().forEach(SimulatedNode::restart);
    awaitAllAt(Stored.FORMAT);

    domain.nodes().getFirst().restart(new SimulatedStorage(federation.scheduler()));
    awaitAllAt(Stored.FORMAT);
  }

  @Test
  void aLeaderRaisesAnEarlierFormatToTheEarliestThatItWrites() {
    int earliest = Stored.EARLIEST_WRITTEN_FORMAT;
    var old =
        new Federation(
            1,
            new Federation.Options(
                settings -> settings.withFirstFormat(earliest - 1),
                Federation.Options.PRODUCTION.replica()),
            List.of("a.test"));
    List<SimulatedNode> nodes = old.domain("a.test").nodes();
    old.enrol("alice@a.test");
    assertThat(ledger(old.domain("a.test").leader()).format()).isEqualTo(earliest - 1);

    nodes.forEach(SimulatedNode::kill);
    nodes.forEach(SimulatedNode::restart);

    old.await(
        "all have the earliest format that is written",
        () ->
            nodes.stream().allMatch(node -> node.isServing() && ledger(node).format() == earliest));
  }

  @Test
  void aBackupIsRestoredInTheFormatThatItWasTakenIn() {
    federation.enrol("alice@a.test");
    awaitAllAt(EARLIER);
    ByteString before = done(domain.backUp(domain.leader()));
    assertThat(finishAt(domain.leader())).isEmpty();
    ByteString after = done(domain.backUp(domain.leader()));

    domain.restore(before, 3);
    awaitAllAt(EARLIER);
    // The other two copy the store of the first.
    domain.restore(after, 1);
    awaitAllAt(Stored.FORMAT);
  }

  private List<Integer> formatsOfShard(int shard) {
    return domain.nodes().stream()
        .map(node -> ShardStory.services(node, shard).ledger().format())
        .toList();
  }

  private List<Integer> finishAt(SimulatedNode node) {
    return done(node.domain().operator().finishUpgrade());
  }

  private <T> T done(CompletableFuture<T> call) {
    federation.await("the call is answered", call::isDone);
    return call.join();
  }

  private void awaitAllAt(int format) {
    federation.await("all serve", () -> domain.nodes().stream().allMatch(SimulatedNode::isServing));
    federation.runFor(Duration.ofSeconds(2));
    assertThat(domain.nodes()).extracting(node -> ledger(node).format()).containsOnly(format);
  }

  private static Ledger ledger(SimulatedNode node) {
    return requireNonNull(node.domain().services()).ledger();
  }
}
