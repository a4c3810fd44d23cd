package org.lattice.simulation;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lattice.simulation.Sharing.noise;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.lattice.domain.files.Pieces;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.program.FileAccess;
import org.lattice.domain.program.Outcome;
import org.lattice.domain.program.Reads;
import org.lattice.domain.program.Successor;
import org.lattice.domain.program.Write;
import org.lattice.domain.setup.FileQuotas;
import org.lattice.platform.Store;

class FileLimitsTest {
  private static final String ALICE = "alice@a.test";
  private static final String BOB = "bob@b.test";

  private final Federation federation =
      Federation.of(
          1,
          new Federation.Options(
              settings -> settings.withFileQuotas(new FileQuotas(2 << 20, 1 << 20)),
              Federation.Options.PRODUCTION.replica()),
          List.of("a.test", "b.test"));
  private final Sharing pad = new Sharing(federation, "a.test/pad");

  @BeforeEach
  void start() {
    var _ = federation.user(ALICE).create("pad", ">", List.of(BOB));
    federation.runFor(ofSeconds(3));
  }

  @Test
  void aFileOverALimitOrAQuotaIsRefusedUnread() {
    var _ = pad.share(ALICE, noise(1 << 20));
    Pieces unread = () -> failedFuture(new AssertionError("it was read"));

    assertThatThrownBy(() -> pad.await(pad.access(ALICE).add("a", (1 << 20) + 1, unread)))
        .hasMessageContaining("quota of 2 MiB for files from alice@a.test, and 1 MiB are used");
    assertThatThrownBy(() -> pad.await(pad.access(ALICE).add("a", (100 << 20) + 1, unread)))
        .hasMessageContaining("at most 100 MiB");
  }

  @Test
  void aSplitNeitherMultipliesAQuotaNorCountsAFileTwice() {
    var _ = pad.share(ALICE, noise(600_000));
    Sharing other = inAnotherShard();

    var _ = other.share(ALICE, noise(600_001));
    var _ = pad.share(ALICE, noise(600_002));

    for (Sharing each : List.of(pad, other)) {
      assertThatThrownBy(() -> each.share(ALICE, noise(600_003)))
          .hasMessageContaining("quota of 2 MiB");
    }
  }

  @Test
  void whatAnotherShardCountedBeforeFormat5CountsOnce() {
    Sharing other = inAnotherShard();
    countAsInFormat4(pad, 1_000_000);

    var _ = other.share(ALICE, noise(500_000));
    var _ = pad.share(ALICE, noise(500_001));

    for (Sharing each : List.of(pad, other)) {
      assertThatThrownBy(() -> each.share(ALICE, noise(500_002)))
          .hasMessageContaining("quota of 2 MiB");
    }
  }

  @Test
  void aCountFromBeforeFormat5IsNotDoubledByASplit() {
    countAsInFormat4(pad, 1_000_000);
    Sharing other = inAnotherShard();

    var _ = other.share(ALICE, noise(1_000_000));

    assertThatThrownBy(() -> other.share(ALICE, noise(200_000)))
        .hasMessageContaining("quota of 2 MiB");
  }

  @Test
  @ExpectedToFail(value = "104.2: these rows are also those of one file from before the split")
  void whatTwoShardsEachCountedBeforeFormat5IsSummed() {
    Sharing other = inAnotherShard();
    countAsInFormat4(pad, 1_000_000);
    countAsInFormat4(other, 1_000_000);

    assertThatThrownBy(() -> other.share(ALICE, noise(200_000)))
        .hasMessageContaining("quota of 2 MiB");
  }

  private void countAsInFormat4(Sharing where, long bytes) {
    for (SimulatedNode node : federation.domain("a.test").nodes()) {
      Store store = requireNonNull(node.domainOf(where.conversation()).services()).ledger().store();
      store.write(new Store.Batch().put(Keys.FILE_USE.of(ALICE), Longs.toByteArray(bytes)));
    }
  }

  @Test
  void uploadsAtTwoShardsAtOnceFillAQuotaAndNoMore() {
    Sharing other = inAnotherShard();

    var uploads =
        IntStream.range(0, 6)
            .mapToObj(n -> (n % 2 == 0 ? pad : other).begin(ALICE, noise(600_000 + n)))
            .toList();
    federation.await("all have ended", () -> uploads.stream().allMatch(Future::isDone));

    assertThat(uploads)
        .filteredOn(CompletableFuture::isCompletedExceptionally)
        .hasSize(3)
        .allSatisfy(one -> assertThat(one.exceptionNow()).hasMessageContaining("quota of 2 MiB"));
  }

  @Test
  void whatADeadNodeClaimedOfAQuotaIsGivenBack() {
    Sharing other = inAnotherShard();
    SimulatedNode node = pad.nodeOf(ALICE);
    Store store = requireNonNull(node.domainOf(pad.conversation()).services()).ledger().store();
    var _ = pad.begin(ALICE, noise(1_500_000));
    federation.await("it has claimed", () -> !Stored.names(store, Keys.FILE_CLAIM.of()).isEmpty());

    node.kill();
    node.restart();
    federation.runFor(ofSeconds(40));

    assertThat(other.upload(ALICE, noise(1_500_001))).isEqualTo(Sharing.digestOf(noise(1_500_001)));
  }

  private Sharing inAnotherShard() {
    var _ = federation.domain("a.test").call(root -> root.operator().halve(0));
    federation.runFor(ofSeconds(10));
    var _ = federation.user(BOB).create("other", ">", List.of(ALICE));
    federation.runFor(ofSeconds(10));
    return new Sharing(federation, "b.test/other");
  }

  @Test
  void aSuccessorWhoseFilesPassTheQuotaIsRefusedAndLeavesNothing() {
    var _ = pad.share(ALICE, noise(600_000));
    var _ = pad.share(ALICE, noise(600_001));
    Successor successor = successor("next");

    assertThatThrownBy(() -> pad.await(successor.run()))
        .hasMessageContainingAll("a copy of its files", "quota of 2 MiB");
    var reads = new Reads(pad.nodeOf(ALICE).domain(), ALICE);
    assertThatThrownBy(() -> pad.await(reads.document(successor.id(), _ -> true)))
        .hasMessageContaining("knows of no conversation");
  }

  @Test
  void ofTwoSuccessorsWithRoomForOneThatOneHasItsFilesAndItsRepeatIsFree() {
    String digest = pad.share(ALICE, noise(1 << 20));
    var both = Map.of("x", successor("x").run(), "y", successor("y").run());
    federation.await("both end", () -> both.values().stream().allMatch(Future::isDone));

    var made = Maps.filterValues(both, call -> !call.isCompletedExceptionally());
    String name = Iterables.getOnlyElement(made.keySet());
    assertThat(pad.await(successor(name).run())).isInstanceOf(Outcome.Saved.class);
    assertThat(new Sharing(federation, "a.test/" + name).download(ALICE, digest)).isEqualTo(digest);
  }

  private Successor successor(String name) {
    SimulatedNode node = pad.nodeOf(ALICE);
    var caller = new Write.Caller(ALICE, federation.account(ALICE).token(), name, 0);
    var wish = new Successor.Wish(pad.conversation(), name, null, null);
    return new Successor(node.domain(), node.process(), caller, wish, SuccessorTest.AT_ONCE);
  }

  @Test
  void aReadThatHangsOnAnotherThreadIsDoneByTheLoop() {
    String digest = pad.share(ALICE, noise(10));
    FileAccess access = pad.access(ALICE);
    var file = pad.await(access.find(digest, 0));
    pad.nodeOf(ALICE).storage().setBackgroundTime(ofMinutes(5));

    var read = access.read(file, 0);

    federation.await("it is read", ofSeconds(15), read::isDone);
    assertThat(read.join()).isEqualTo(noise(10));
  }

  @Test
  void aSiblingsDiskThatDoesNotSayItsRoomIsNotTakenForFull() {
    SimulatedDomain domain = federation.domain("a.test");
    List<SimulatedNode> takers = List.of(domain.leader(), pad.nodeOf(ALICE));
    Iterables.find(domain.nodes(), node -> !takers.contains(node)).claimFreeBytes(-1);
    federation.runFor(ofSeconds(2));

    String digest = pad.share(ALICE, noise(10));
    assertThat(pad.download(BOB, digest)).isEqualTo(digest);
  }

  @Test
  void aSiblingsFullDiskStopsFilesFromUsersAndPeersUntilItHasRoom() {
    SimulatedDomain domain = federation.domain("a.test");
    List<SimulatedNode> takers = List.of(domain.leader(), pad.nodeOf(ALICE));
    SimulatedNode full = Iterables.find(domain.nodes(), node -> !takers.contains(node));
    full.claimFreeBytes(300 << 20);
    federation.runFor(ofSeconds(2));

    assertThatThrownBy(() -> pad.upload(ALICE, noise(10))).hasMessageContaining("too full");
    String digest = pad.share(BOB, noise(10));
    assertThatThrownBy(() -> pad.download(ALICE, digest)).hasMessageContaining("too full");

    full.claimFreeBytes(1L << 40);
    federation.await("it has come", ofMinutes(2), () -> pad.rows(ALICE, Keys.FILE) == 1);
  }

  @Test
  void filesThatComeBackAfterARestoreCountAgainstTheirAuthor() {
    SimulatedDomain host = federation.domain("a.test");
    var backup = host.call(_ -> host.backUp(host.leader()));
    String own = pad.share(ALICE, noise(900_000));
    assertThat(pad.download(BOB, own)).isEqualTo(own);
    host.restore(backup, SimulatedDomain.NODES);
    federation.await("it is back", () -> pad.rows(ALICE, Keys.FILE) == 1);

    String peers = pad.share(BOB, noise(500_000));

    assertThat(pad.download(ALICE, peers)).isEqualTo(peers);
  }

  @Test
  void aPeersQuotaStopsItsBytesButNotItsText() {
    String digest = pad.share(BOB, noise(1_500_000));

    assertThatThrownBy(() -> pad.download(ALICE, digest)).hasMessageContaining("from b.test");
    assertThat(pad.rows(ALICE, Keys.FILE_CHUNK)).isZero();
    String small = pad.share(BOB, noise(10));
    assertThat(pad.download(ALICE, small)).isEqualTo(small);
  }

  @Test
  void anUploadOfNoStatedSizeEndsAtTheQuotaAndLeavesNothing() {
    var endless = pad.access(ALICE).add("a", 0, () -> completedFuture(noise(50_000)));

    assertThatThrownBy(() -> pad.await(endless)).hasMessageContaining("quota");
    federation.await("it is deleted", () -> pad.rows(ALICE, Keys.FILE_CHUNK) == 0);
  }

  @Test
  void theSameBytesAreKeptOnceAndWhatADeadNodeLeftIsSweptAway() {
    var twice = List.of(pad.begin(ALICE, noise(200_000)), pad.begin(ALICE, noise(200_000)));
    assertThat(twice.stream().map(pad::await).distinct()).hasSize(1);
    federation.await("one is deleted", () -> pad.rows(ALICE, Keys.FILE_CHUNK) == 4);

    var _ = pad.begin(ALICE, noise(1_000_000));
    federation.await("it has begun", () -> pad.rows(ALICE, Keys.FILE_CHUNK) > 6);
    pad.nodeOf(ALICE).kill();
    federation.runFor(ofMinutes(41));

    assertThat(pad.rows(ALICE, Keys.FILE_CHUNK)).isEqualTo(4);
    assertThat(pad.rows(ALICE, Keys.FILE_BEGUN)).isZero();
  }
}
