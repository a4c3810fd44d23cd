package org.lattice.protocol.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lattice.protocol.testing.ScriptedHistory.insert;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.assertj.core.api.AbstractThrowableAssert;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.lattice.document.Op;
import org.lattice.protocol.BadHistoryException;
import org.lattice.protocol.HostClock;
import org.lattice.protocol.Leaves;
import org.lattice.protocol.Segment;
import org.lattice.protocol.testing.Forgery;
import org.lattice.protocol.testing.ScriptedHistory;
import org.lattice.trust.Keyring;
import org.lattice.trust.Signer;
import org.lattice.trust.proto.TrustProto.ClockCorrection;
import org.lattice.trust.proto.TrustProto.Vouching;
import org.lattice.trust.testing.TestFederation;

class ExportAuditTest {
  private static final long HOUR = 3_600_000;
  private static final String ALICE = "alice@a.test";
  private static final String BOB = "bob@b.test";

  private final TestFederation trust = new TestFederation(1);
  private long nowMillis = 1000 * HOUR;
  private final ScriptedHistory history = sixVersions("a.test/pad");

  @Test
  void anHonestHistoryGivesTheHostsHashes() throws Exception {
    ExportAudit audit = audit(page(false, 0, 2), page(true, 2, 4, 6));

    assertThat(audit.document().version()).isEqualTo(6);
    assertThat(audit.document().hash()).isEqualTo(history.hashAt(6));
    assertThat(audit.document().text(ScriptedHistory.MESSAGE)).isEqualTo("6542.3");
    assertThat(audit.document().contentHash()).isEqualTo(history.document().contentHash());
    assertThat(audit.domains()).containsExactly("a.test", "b.test");
    assertThat(audit.passesThrough(history.hashAt(3))).isTrue();
  }

  @Test
  void segmentsMayOverlapOrLeaveTheirHeadToTheNext() throws Exception {
    List<Segment> segments =
        List.of(history.segment(0, 3).prefix(2), history.segment(2, 4), history.segment(3, 6));

    assertThat(audit(history.page(segments, true)).document().version()).isEqualTo(6);
    failure(history.page(segments.subList(0, 1), true)).hasMessageContaining("lacks the host's");
  }

  @ParameterizedTest
  @EnumSource
  void aForgedEntryIsNamed(Forgery forgery) {
    forgery.commit(history, BOB, trust);

    failure(page(true, 0, 6, 7))
        .hasMessageStartingWith("version 7 ")
        .hasMessageContaining(forgery.complaint())
        .hasMessageEndingWith("good up to version 6");
  }

  @Test
  void aForgeryCannotHideBehindItsVictimsNextSignature() {
    ScriptedHistory honest = history.branchAt(6).type(BOB, "real");
    var next = honest.draft(BOB, 6, List.of(insert(0, "next")));
    history.order(history.draft(BOB, Forgery.TEXT), null);
    history.forge(next, next.ops(), history.sign(next, trust.keyring("b.test")));

    failure(page(true, 0, 8)).hasMessage("version 7 breaks its writer's chain");
  }

  @Test
  void noAlteredByteChangesTheHistoryUnnoticed() throws IOException {
    byte[] file = Bytes.concat(page(false, 0, 3), page(true, 3, 6));
    int caught = 0;
    for (int i = 0; i < file.length; i++) {
      byte[] altered = file.clone();
      altered[i] ^= (byte) (1 << (i % Byte.SIZE));
      try {
        // A compressed frame has a few bits that mean nothing.
        assertThat(audit(altered).document().hash()).isEqualTo(history.hashAt(6));
      } catch (BadHistoryException expected) {
        caught++;
      }
    }
    assertThat(caught).isGreaterThan(file.length * 99 / 100);
  }

  @Test
  void aFileCutAnywhereFails() {
    byte[] first = page(false, 0, 3);
    byte[] file = Bytes.concat(first, page(true, 3, 6));
    for (int length = 0; length < file.length; length++) {
      failure(Arrays.copyOf(file, length))
          .hasMessageContaining(length < first.length ? "not an exported history" : "cut short");
    }
  }

  @Test
  void missingRepeatedAndReorderedPartsAreNamed() {
    failure(page(true, 2, 6)).hasMessage("versions 3 to 6 stand where 1 should");
    failure(page(false, 0, 2), page(false, 4, 6), page(true, 2, 4))
        .hasMessageStartingWith("versions 5 to 6 stand where 3 should");
    failure(page(false, 0, 2), page(true, 0, 2))
        .hasMessageStartingWith("versions 1 to 2 stand where 3 should");
    failure(page(true, 0, 2), page(true, 2, 6)).hasMessageContaining("goes on after its last page");
  }

  @Test
  void partsOfOtherHistoriesDoNotFit() {
    ScriptedHistory fork = history.branchAt(2).type(ALICE, "x").type(ALICE, "y");
    Segment elsewhere = sixVersions("a.test/other").segment(3, 6);

    failure(page(false, 0, 3), history.page(List.of(fork.segment(3, 4)), true))
        .hasMessageStartingWith("versions 4 to 4 continue another history");
    failure(page(false, 0, 3), history.page(List.of(elsewhere), true))
        .hasMessageStartingWith("versions 4 to 6 are of a.test/other");
  }

  @Test
  void onlyTheHostSignsHeads() {
    failure(history.page(List.of(history.segment(0, 6, trust.keyring("b.test"))), true))
        .hasMessage("version 6 is signed by b.test, not a.test");
  }

  @Test
  void aSegmentMustEndAtARemoval() {
    history.order(history.draft(ALICE, 6, List.of(new Op.RemoveParticipant(BOB))));
    history.type(ALICE, "later");

    failure(page(true, 0, 8)).hasMessage("a segment runs past the removal at 7");
  }

  @Test
  void aRetiredKeyVouchesOnlyForItsOwnTime() throws Exception {
    trust.expire("b.test", nowMillis + HOUR);
    history.type(BOB, "in time");
    nowMillis += 2 * HOUR;
    history.type(BOB, "too late");

    assertThat(audit(page(true, 0, 7)).document().version()).isEqualTo(7);
    failure(page(true, 0, 7, 8)).hasMessageContainingAll("version 8", "expired or revoked");
  }

  @Test
  void aLaterHeadMakesUpForOneWhoseKeyHadEnded() throws Exception {
    trust.expire("a.test", nowMillis - HOUR);
    byte[] spoilt = page(false, 0, 2);
    failure(page(true, 0, 2, 6)).hasMessageContainingAll("version 2", "expired or revoked");
    trust.rotate("a.test");
    assertThat(audit(spoilt, page(true, 2, 6)).document().hash()).isEqualTo(history.hashAt(6));
  }

  @Test
  @ExpectedToFail(
      value = "a key time that 0.2.0 stored ahead fails until the root acknowledges the entry",
      withExceptions = BobsKeyHadEnded.class)
  void aStoredKeyTimeThatWasAheadOutlastsARevocation() throws Exception {
    nowMillis += 24 * HOUR;
    history.type(BOB, "while the host's clock is ahead");
    nowMillis -= 24 * HOUR;
    trust.revoke(trust.keyring("b.test").own(), nowMillis + HOUR);
    nowMillis += 2 * HOUR;
    assertBobsEntryVerifies();
  }

  @Test
  @ExpectedToFail(
      value = "an entry that 0.2.0 signed with a revoked key fails until its root acknowledges it",
      withExceptions = BobsKeyHadEnded.class)
  void whatASlowClockHadSignedWithARevokedKeyVerifies() throws Exception {
    signAfterRevocation();
    assertBobsEntryVerifies();
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "0, 1", "0, 5"})
  void whatTheSecondReleaseStoredUnderOneWrongClockVerifies(long keyOff, long shownOff)
      throws Exception {
    storeADayAheadAndRevoke(keyOff, shownOff);
    assertBobsEntryVerifies();
  }

  @Test
  @ExpectedToFail(
      value = "its bytes are those of an entry whose host believed the shown time",
      withExceptions = BobsKeyHadEnded.class)
  void itDoesSoTooIfItsTimesAreRoundByChance() throws Exception {
    storeADayAheadAndRevoke(0, 0);
    assertBobsEntryVerifies();
  }

  /** Each of the two times is so many milliseconds past an hour. */
  private void storeADayAheadAndRevoke(long keyOff, long shownOff) throws Exception {
    nowMillis += HOUR;
    history.order(history.draft(BOB, "x"), nowMillis + 24 * HOUR + shownOff, nowMillis + keyOff);
    trust.revoke(trust.keyring("b.test").own(), nowMillis + HOUR);
    nowMillis += 48 * HOUR;
  }

  /** The one way in which the marked tests may fail. */
  private static final class BobsKeyHadEnded extends Exception {
    private static final long serialVersionUID = 1;
  }

  private void assertBobsEntryVerifies() throws Exception {
    try {
      assertThat(audit(page(true, 0, 7)).document().version()).isEqualTo(7);
    } catch (BadHistoryException e) {
      assertThat(e)
          .hasMessageStartingWith(
              "version 7 is signed with an expired or revoked " + trust.keyring("b.test").own());
      throw new BobsKeyHadEnded();
    }
  }

  @Test
  void onlyItsOwnRootCanAcknowledgeAnEntry() throws Exception {
    Set<ByteString> leaf = Set.of(signAfterRevocation());

    trust.acknowledge("a.test", leaf);
    failure(page(true, 0, 7)).hasMessageContainingAll("version 7", "revoked");

    trust.acknowledge("b.test", leaf);
    assertThat(audit(page(true, 0, 7)).document().version()).isEqualTo(7);
  }

  private ByteString signAfterRevocation() {
    trust.revoke(trust.keyring("b.test").own(), nowMillis);
    nowMillis += HOUR;
    return Leaves.delta(history.id(), history.type(BOB, "late").at(7).entry().delta());
  }

  @Test
  void aCorrectionOfTheClockNeedsTheHostsSignatureAndStopsAtTheKeyTime() throws Exception {
    long key = nowMillis + HOUR;
    history.order(history.draft(BOB, "ahead"), key + 24 * HOUR, key);
    Signer bobs = trust.keyring("b.test").own();
    trust.revoke(bobs, key + HOUR);
    nowMillis += 48 * HOUR;
    var all = ClockCorrection.newBuilder().setToKeyMs(key).build();
    Vouching signed = correction("a.test", all);
    Vouching other = correction("a.test", ClockCorrection.getDefaultInstance());

    failure(page(true, 0, 7)).hasMessageContaining("revoked");
    failure(pageWith(other)).hasMessageContaining("revoked");
    failure(pageWith(other.toBuilder().setCorrections(0, all).build()))
        .hasMessageContaining("not signed by a.test");
    failure(pageWith(correction("b.test", all))).hasMessageContaining("not signed by a.test");
    assertThat(audit(pageWith(signed)).document().version()).isEqualTo(7);

    trust.revoke(bobs, key - HOUR / 2);
    failure(pageWith(correction("a.test", all.toBuilder().setMostLagMs(-HOUR).build())))
        .hasMessageContainingAll("version 7", "revoked");
  }

  private Vouching correction(String domain, ClockCorrection correction) throws Exception {
    Keyring keyring = trust.keyring(domain);
    return HostClock.sign(List.of(correction), keyring, keyring.currentKey());
  }

  private byte[] pageWith(Vouching corrections) {
    List<ByteString> all = List.of(history.segment(0, 7).bytes());
    return ExportPages.encode(
        history.id(), history.signerInfos(), List.of(corrections), all, 7, true);
  }

  @Test
  void aRevocationReachesBackAsFarAsItSays() {
    Signer key = trust.keyring("b.test").own();
    trust.revoke(key, nowMillis - HOUR);

    failure(page(true, 0, 6)).hasMessageEndingWith("expired or revoked " + key);
  }

  private ScriptedHistory sixVersions(String id) {
    ScriptedHistory made =
        new ScriptedHistory(id, trust::keyring, () -> nowMillis).create(ALICE, ".", List.of(BOB));
    made.type(ALICE, "2").order(made.draft(BOB, 1, List.of(insert(1, "3"))));
    return made.type(BOB, "4").type(ALICE, "5").type(BOB, "6");
  }

  /** A page with a segment between each two of the versions. */
  private byte[] page(boolean last, long... versions) {
    Segment[] segments = new Segment[versions.length - 1];
    Arrays.setAll(segments, i -> history.segment(versions[i], versions[i + 1]));
    return history.page(List.of(segments), last);
  }

  private ExportAudit audit(byte[]... pages) throws IOException, BadHistoryException {
    return ExportAudit.of(
        new ByteArrayInputStream(Bytes.concat(pages)), trust.keyring("c.test"), nowMillis);
  }

  private AbstractThrowableAssert<?, ?> failure(byte[]... pages) {
    return assertThatThrownBy(() -> audit(pages)).isInstanceOf(BadHistoryException.class);
  }
}
