package org.lattice.load.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.lattice.load.measure.Promise.AT_MOST_ONCE;
import static org.lattice.load.measure.Promise.NO_FALSE_ACK;
import static org.lattice.load.measure.Promise.NO_GAP_OR_REGRESS;
import static org.lattice.load.measure.Promise.ONE_ORDER;
import static org.lattice.load.measure.Promise.SAVED_STAYS;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lattice.document.Conversation;
import org.lattice.document.Entry;
import org.lattice.document.Refusal;
import org.lattice.load.audit.FakeRun.Received;
import org.lattice.load.measure.Latencies;
import org.lattice.load.measure.Promise;
import org.lattice.load.measure.Verdict;
import org.lattice.load.measure.WorkerResult.Delivered;
import org.lattice.protocol.proto.ClientProto.ServerMessage;

/** Each test spoils an honest run in one way, and sees exactly which promises the audit breaks. */
final class AuditTest {
  private static final ByteString OTHER_HASH = ByteString.copyFrom(new byte[32]);

  private final FakeRun run;
  private final Path scratch;

  AuditTest(@TempDir Path scratch) throws Refusal {
    this.run = new FakeRun();
    this.scratch = scratch;
  }

  @Test
  void anHonestRunChecksAndKeepsEveryPromise() throws Exception {
    assertThat(run.audit(scratch).findings().verdicts().values())
        .hasSize(5)
        .allMatch(verdict -> verdict.checked() >= run.sent.size() && verdict.broken() == 0);
  }

  @Test
  void aSavedDeltaThatMoved() throws Exception {
    alter(run.acks, 3, ack -> ack.getSavedBuilder().setVersion(6));
    assertThat(broken()).containsExactly(SAVED_STAYS);
  }

  @Test
  void aSavedDeltaWhoseHashChanged() throws Exception {
    alter(run.acks, 3, ack -> ack.getSavedBuilder().setHash(OTHER_HASH));
    assertThat(broken()).containsExactly(SAVED_STAYS);
  }

  @Test
  void aSavedDeltaThatWasLostEverywhere() throws Exception {
    run.stored.forEach(List::removeLast);
    assertThat(broken()).contains(SAVED_STAYS, NO_FALSE_ACK);
  }

  @Test
  void aFollowerWhoseStoredEntriesDiffer() throws Exception {
    Entry entry = run.stored.get(2).get(4);
    run.stored.get(2).set(4, Entry.of(entry.delta(), entry.ops(), entry.timeMillis() + 1));
    assertThat(broken()).containsExactly(ONE_ORDER);
  }

  @Test
  void aDomainWhoseDocumentDiffers() throws Exception {
    run.contentHashes.set(1, OTHER_HASH);
    assertThat(broken()).containsExactly(ONE_ORDER);
  }

  @Test
  void allDomainsAgreeingOnADocumentThatTheHistoryDoesNotGive() throws Exception {
    run.contentHashes.replaceAll(_ -> OTHER_HASH);
    assertThat(broken()).containsExactly(ONE_ORDER);
  }

  @Test
  void aClientShownAnotherDelta() throws Exception {
    alter(run.shown, 3, shown -> shown.getUpdateBuilder().getChangesBuilder(0).setWriter(9));
    assertThat(broken()).containsExactly(ONE_ORDER);
  }

  @Test
  void aClientShownAnotherHash() throws Exception {
    alter(run.shown, 3, shown -> shown.getUpdateBuilder().setHash(OTHER_HASH));
    assertThat(broken()).containsExactly(ONE_ORDER);
  }

  @Test
  void aSnapshotWithOtherContent() throws Exception {
    alter(run.shown, 0, shown -> shown.getSnapshotBuilder().clearContent());
    assertThat(broken()).containsExactly(ONE_ORDER);
  }

  @Test
  void aClientWhoseDocumentDrifted() throws Exception {
    run.readersContentHash = OTHER_HASH;
    assertThat(broken()).containsExactly(ONE_ORDER);
  }

  @Test
  void aDeltaAppliedTwice() throws Exception {
    run.stored.getFirst().add(run.stored.getFirst().get(4));
    assertThat(broken()).contains(AT_MOST_ONCE);
  }

  @Test
  void aDeltaThatItsAuthorNeverSent() throws Exception {
    run.sent.removeLast();
    run.acks.removeLast();
    assertThat(broken()).containsExactly(AT_MOST_ONCE);
  }

  @Test
  void aSkippedVersion() throws Exception {
    run.shown.remove(3);
    assertThat(broken()).containsExactly(NO_GAP_OR_REGRESS);
  }

  @Test
  void aRepeatedVersion() throws Exception {
    run.shown.add(3, run.shown.get(3));
    assertThat(broken()).containsExactly(NO_GAP_OR_REGRESS);
  }

  @Test
  void anOlderSnapshot() throws Exception {
    run.shown.add(run.shown.getFirst());
    assertThat(broken()).containsExactly(NO_GAP_OR_REGRESS);
  }

  @Test
  void anAcknowledgementWhileTheHostWasUnreachable() throws Exception {
    int during = (int) run.sent.stream().filter(sent -> sent.micros() < 5_500_000).count();
    long soonAfter = run.sent.get(during).micros() + 1000;
    run.acks.set(during, new Received(soonAfter, run.acks.get(during).message()));
    assertThat(broken()).containsExactly(NO_FALSE_ACK);
  }

  @Test
  void aFollowerThatNeverCaughtUp() throws Exception {
    run.stored.get(2).removeLast();
    assertThat(broken()).containsExactly(NO_FALSE_ACK);
  }

  @Test
  void aCopyAheadOfItsHostIsABreachOnlyIfTheRunHadConverged() throws Exception {
    run.stored.getFirst().removeLast();
    Conversation host = Conversation.empty(run.id);
    for (Entry entry : run.stored.getFirst()) {
      host.replay(entry);
    }
    run.contentHashes.set(0, host.contentHash());
    run.acks.removeLast();
    run.shown.removeLast();
    assertThat(broken()).containsExactly(ONE_ORDER);

    run.converged = false;
    assertThat(broken()).isEmpty();
  }

  @Test
  void copiesThatAreNotReadAreStillComparedByTheirHashes() throws Exception {
    run.copiesRead = 0;
    assertThat(broken()).isEmpty();

    Entry last = run.stored.getFirst().removeLast();
    run.stored.getFirst().add(Entry.of(last.delta(), last.ops(), last.timeMillis() + 1));
    assertThat(
            run.audit(scratch).findings().verdicts().values().stream()
                .flatMap(v -> v.examples().stream()))
        .anyMatch(example -> example.contains("the history hash of d1.test"));
  }

  @Test
  void samplesRunFromTheScheduledTimeAndBelongToItsPhase() throws Exception {
    List<Delivered> cells = run.audit(scratch).deliveries().byGroups();
    List<Delivered> read = cells.stream().filter(cell -> cell.viewers() == 1).toList();

    assertThat(cells).as("a typist's own domain gives no samples").isEqualTo(read);
    assertThat(read).map(Delivered::phase).containsExactly(0, 1, 2, 3);
    assertThat(total(read).samples()).isEqualTo(run.sent.size());
    assertThat(read.get(1).latencies().percentileMs(100)).isCloseTo(90, within(0.1));
    long firstAway =
        run.sent.stream()
            .mapToLong(FakeRun.Sent::micros)
            .filter(at -> at >= FakeRun.AWAY_MICROS)
            .min()
            .orElseThrow();
    assertThat(read.get(2).latencies().percentileMs(100))
        .isCloseTo((FakeRun.BACK_MICROS - firstAway) / 1000.0 + 90, within(2.0));
  }

  @Test
  void whatAViewerNeverGotOrTheHostNeverOrderedIsMissing() throws Exception {
    run.stored.forEach(List::removeLast);
    run.shown.removeLast();
    run.shown.removeLast();

    Latencies all = total(run.audit(scratch).deliveries().byGroups());

    assertThat(all.samples()).isEqualTo(run.sent.size());
    assertThat(all.missing()).isEqualTo(2);
  }

  private List<Promise> broken() throws Exception {
    Map<Promise, Verdict> verdicts = run.audit(scratch).findings().verdicts();
    return verdicts.entrySet().stream()
        .filter(verdict -> verdict.getValue().broken() > 0)
        .map(Map.Entry::getKey)
        .toList();
  }

  private static Latencies total(List<Delivered> cells) {
    var total = new Latencies();
    cells.forEach(cell -> total.add(cell.latencies()));
    return total;
  }

  private static void alter(List<Received> events, int index, Consumer<ServerMessage.Builder> how) {
    ServerMessage.Builder message = events.get(index).message().toBuilder();
    how.accept(message);
    events.set(index, new Received(events.get(index).micros(), message.build()));
  }
}
