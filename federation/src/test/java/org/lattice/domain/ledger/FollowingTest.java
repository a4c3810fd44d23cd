package org.lattice.domain.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.lattice.domain.follow.ReceivedSegment;
import org.lattice.domain.ledger.Appends.Verified;
import org.lattice.domain.proto.LedgerProto.GoodJoin;
import org.lattice.domain.proto.LedgerProto.Round;
import org.lattice.domain.schedule.ScopedLoop;
import org.lattice.domain.setup.Settings;
import org.lattice.platform.simulated.MemoryStore;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.protocol.BadHistoryException;
import org.lattice.protocol.Segment;
import org.lattice.protocol.testing.Forgery;
import org.lattice.protocol.testing.ScriptedHistory;
import org.lattice.trust.testing.TestFederation;

/** The work that a node saves itself while it shows a followed conversation. */
class FollowingTest {
  private static final String ID = "b.test/talk";
  private static final String AUTHOR = "bob@b.test";

  private final TestFederation trust = new TestFederation(1);
  private final ScopedLoop loop = new ScopedLoop(new Scheduler(1).newProcess("node"));
  private final MemoryStore store = MemoryStore.opened();
  private final ScriptedHistory history =
      new ScriptedHistory(ID, trust::keyring, loop::wallMillis)
          .create(AUTHOR, "hi", List.of("ann@a.test"));
  private final Ledger ledger =
      new Ledger(
          Settings.of("a.test", 0, List.of("ws://node0")),
          loop,
          (_, _, _) -> {},
          store,
          trust.keyring("a.test"),
          _ -> {});
  private final ConversationCopy copy = ledger.conversation(ID);

  @BeforeEach
  void open() {
    ledger.signers().keep(trust.keyring("b.test").own());
    ledger.signers().keep(trust.keyring("a.test").own());
    copy.pin();
  }

  @Test
  void noNodeRepeatsTheChecksOfALeadersSpareCore() throws Exception {
    ReceivedSegment received = onSpareCore(type(3).getFirst());
    Round.Builder round = Round.newBuilder().setFormat(Stored.FORMAT);
    round.addCommands(Appends.command(ledger.domain(), received.segment(), received.verified(), 0));
    ledger.apply(1, round.build().toByteArray());
    long checks = ledger.signers().verifier.signatureChecks();

    show();

    assertThat(received.verified()).isTrue();
    assertThat(ledger.signers().verifier.signatureChecks()).isEqualTo(checks).isPositive();
    assertThat(ledger.documents().of(copy).version()).isEqualTo(1);
  }

  @Test
  void aForgeryFailsOnTheLoopAfterTheSpareCoreHasSeenIt() throws Exception {
    Segment forged = withForgedHead(type(0).getFirst());

    assertThat(onSpareCore(forged).verified()).isFalse();
    log(List.of(forged));
    assertThatThrownBy(this::show).isInstanceOf(Documents.FailedCheck.class);
  }

  @Test
  void historyThatIsOnlyParsedDoesNotPassForChecked() throws Exception {
    assertThat(ReceivedSegment.parse(type(0).getFirst().bytes(), null).verified()).isFalse();
  }

  @Test
  void aLeadersWordForTheAuthorsLeavesTheHeadToCheck() throws Exception {
    history.type("ann@a.test", "x");
    log(List.of(history.segment(0, 2)), Verified.AUTHORS);
    show();
    assertThat(checks()).isEqualTo(1);

    log(List.of(withForgedHead(type(1).getFirst())), Verified.AUTHORS);
    assertThatThrownBy(this::show).isInstanceOf(Documents.FailedCheck.class);
  }

  @Test
  void thatWordDoesNotCoverEarlierSegments() {
    history.type("ann@a.test", "x");
    Forgery.ALTERED_TEXT.commit(history, "ann@a.test", trust);
    log(history.segmentsAfter(0, 1));
    log(type(1), Verified.AUTHORS);

    assertThatThrownBy(this::show).hasMessage("version 3 was not signed by a.test");
  }

  @Test
  void aSiblingsWordSparesTheCheckOfAJoin() {
    storeCreation();
    log(type(4));
    ledger.cache().heard(List.of(goodJoin(1)));
    ledger.cache().flushOldest();

    assertThat(secondBlockEnd()).isEqualTo(5);
    assertThat(checks()).isZero();
  }

  @Test
  void thatWordDoesNotCoverLaterVersions() {
    storeCreation();
    log(type(4));
    ledger.cache().heard(List.of(goodJoin(1)));
    log(List.of(withForgedHead(type(1).getFirst())));
    ledger.cache().flushOldest();

    assertThat(secondBlockEnd()).isEqualTo(2);
  }

  @Test
  void thatWordDoesNotCoverALongerBlock() {
    storeCreation();
    history.type("ann@a.test", "x");
    Forgery.ALTERED_TEXT.commit(history, "ann@a.test", trust);
    log(type(2));
    ledger.cache().heard(List.of(goodJoin(3)));
    ledger.cache().flushOldest();

    assertThat(secondBlockEnd()).isEqualTo(2);
  }

  @Test
  void onlyWhatCameAfterThatWordIsChecked() {
    storeCreation();
    history.type("ann@a.test", "x");
    log(type(1));
    ledger.cache().heard(List.of(goodJoin(1)));
    log(type(2));
    ledger.cache().flushOldest();

    assertThat(secondBlockEnd()).isEqualTo(5);
    assertThat(checks()).isEqualTo(1);
  }

  @Test
  void aWordFromBeforeACutDoesNotCount() {
    storeCreation();
    List<Segment> keys = type(2);
    log(keys);
    GoodJoin late = goodJoin(1);
    ledger.cache().cut(copy, 1);
    log(List.of(keys.getFirst(), withForgedHead(keys.getLast())));
    ledger.cache().heard(List.of(late));
    ledger.cache().flushOldest();

    assertThat(secondBlockEnd()).isEqualTo(2);
  }

  @Test
  void siblingsAreToldOnlyOfJoinsThatHold() {
    storeCreation();
    List<GoodJoin> told = new ArrayList<>();
    ledger.joinChecks().tellSiblingsBy(told::addAll);
    ledger.joinChecks().setFirst(true);
    log(type(4));
    ledger.cache().flushOldest();
    GoodJoin first = goodJoin(1).toBuilder().setWritten(true).build();
    log(type(1));
    log(List.of(withForgedHead(type(1).getFirst())));
    ledger.cache().flushOldest();

    assertThat(told).containsExactly(first);
  }

  @Test
  void theLastHashesOfAWrittenCopyNeedNoRead() throws Exception {
    List<Segment> keys = type(9);
    log(keys);
    show();
    ledger.cache().flushOldest();
    store.close();

    for (Segment key : keys.subList(5, 10)) {
      assertThat(ledger.histories().hashAt(copy, key.end())).isEqualTo(key.endHash());
    }
  }

  @Test
  void aCutForgetsThoseHashes() throws Exception {
    List<Segment> keys = type(9);
    log(keys);
    show();
    ledger.cache().flushOldest();
    ledger.cache().cut(copy, 7);

    assertThat(ledger.histories().hashAt(copy, 6)).isEqualTo(keys.get(5).endHash());
  }

  private List<Segment> type(int keys) {
    for (int i = 0; i < keys; i++) {
      history.type(AUTHOR, "x");
    }
    return history.segmentsAfter(copy.version(), 1);
  }

  private Segment withForgedHead(Segment genuine) {
    var wrongLeaf = ByteString.copyFrom(new byte[32]);
    return genuine.signed(trust.keyring("b.test").sign(List.of(wrongLeaf)).getFirst());
  }

  private void storeCreation() {
    log(type(0));
    ledger.cache().flushAll();
  }

  private GoodJoin goodJoin(long after) {
    return GoodJoin.newBuilder()
        .setConversation(ID)
        .setChangedIndex(copy.changedIndex())
        .setAfter(after)
        .setEnd(copy.version())
        .build();
  }

  private long secondBlockEnd() {
    return ledger.histories().after(copy, 1).end();
  }

  private long checks() {
    return ledger.signers().verifier.signatureChecks();
  }

  private void log(List<Segment> segments) {
    log(segments, Verified.NONE);
  }

  private void log(List<Segment> segments, Verified verified) {
    Round.Builder round = Round.newBuilder().setFormat(Stored.FORMAT);
    segments.forEach(
        segment -> round.addCommands(Appends.command(ledger.domain(), segment, verified, 0)));
    ledger.apply(ledger.appliedIndex() + 1, round.build().toByteArray());
  }

  private ReceivedSegment onSpareCore(Segment segment) throws BadHistoryException {
    return ReceivedSegment.parse(segment.bytes(), ledger.signers().signaturesForAnyThread());
  }

  private void show() throws Documents.FailedCheck {
    while (ledger.documents().advance(copy)) {
      // Checks it all, as a reader would.
    }
  }
}
