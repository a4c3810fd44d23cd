package org.lattice.simulation;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lattice.protocol.proto.ErasureProto.ErasureState.ERASED;
import static org.lattice.protocol.proto.ErasureProto.ErasureState.ERASING;
import static org.lattice.protocol.proto.ErasureProto.ErasureState.KEPT;
import static org.lattice.protocol.proto.ErasureProto.ErasureState.MAY_KEEP;
import static org.lattice.protocol.proto.ErasureProto.ErasureState.PENDING;
import static org.lattice.protocol.proto.ErasureProto.ErasureState.READY;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;
import org.lattice.document.Conversation;
import org.lattice.document.Levels;
import org.lattice.document.Op;
import org.lattice.document.Retention;
import org.lattice.document.Role;
import org.lattice.domain.admin.Records;
import org.lattice.domain.backup.BackupLoader;
import org.lattice.domain.erasure.Expiry;
import org.lattice.domain.inbox.InboxQuery;
import org.lattice.domain.ledger.Erasures;
import org.lattice.domain.ledger.FileRows;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.LegalHolds;
import org.lattice.domain.program.Change;
import org.lattice.domain.program.FileAccess;
import org.lattice.domain.program.Inbox;
import org.lattice.domain.program.RefusedTexts;
import org.lattice.domain.program.Successor;
import org.lattice.domain.program.Write;
import org.lattice.domain.proto.BackupProto.Moment;
import org.lattice.domain.proto.RecordsProto.ErasureList;
import org.lattice.domain.proto.RecordsProto.ErasureRow;
import org.lattice.domain.proto.RecordsProto.ErasureStep;
import org.lattice.protocol.proto.ClientProto.Closed;

final class ErasureTest extends ErasureStory {
  @ParameterizedTest
  @ValueSource(strings = {ALICE, CAROL})
  void anOwnerOfAnyDomainErasesItEverywhere(String owner) {
    upload(BOB);
    RawClient bob = open(BOB, pad());
    federation.runFor(ofSeconds(20));
    List.of(A, B, C)
        .forEach(domain -> assertThat(traces(domain)).anyMatch(place -> place.endsWith("log")));
    assertThat(await(erasure(owner).report()).getDomainsMap())
        .isEqualTo(Map.of(A, READY, B, READY, C, READY));

    assertThat(await(erasure(owner).erase()).getErasure().getBy()).isEqualTo(owner);

    assertThat(read(owner)).isEqualTo("not_found");
    awaitErased();
    assertThat(closings(bob)).containsExactly(Closed.Cause.REMOVED);
    for (String address : List.of(ALICE, ANN, BOB, CAROL)) {
      assertThat(read(address)).isEqualTo("not_found");
      assertThat(
              await(
                      new Inbox(nodeOf(address).domain(), address)
                          .list(new InboxQuery("", null, "", 9)))
                  .conversations())
          .isEmpty();
    }
    assertThat(await(erasure(owner).erase()).getDomainsMap().values()).containsOnly(ERASED);
    assertThat(answer(erasure(BOB).report())).isEqualTo("not_found");
    assertSettled();
  }

  @Test
  void nobodyButAnOwnerCan() {
    federation.enrol("stranger@b.test");
    assertThat(answer(erasure(ANN).erase())).isEqualTo("forbidden");
    assertThat(answer(erasure(BOB).erase())).isEqualTo("forbidden");
    assertThat(answer(erasure("stranger@b.test").erase())).isEqualTo("not_found");
    assertThatThrownBy(() -> operate(B, records -> records.erase(PAD)))
        .hasMessageContaining("the operator of a.test");

    federation.runFor(ofMinutes(2));
    assertThat(List.of(A, B, C)).allMatch(this::keeps);
    assertThat(read(BOB)).isEqualTo("ok");
  }

  @Test
  void aSuccessorKeepsThePresentTextAndFiles() {
    String digest = upload(BOB);
    String stale = succeed("stale");
    save(new Op.SetAttribute("title", "written meanwhile"));
    federation.runFor(ofSeconds(10));
    assertThat(answer(erasure(CAROL).eraseFor(stale))).isEqualTo("changed");
    assertThat(answer(erasure(CAROL).eraseFor(C + "/none"))).isEqualTo("bad_request");
    assertThat(keeps(A)).isTrue();

    String successor = succeed("fresh");
    while (answer(erasure(CAROL).eraseFor(successor)).equals("unavailable")) {
      federation.runFor(ofSeconds(1));
    }

    federation.runFor(ofMinutes(1));
    assertThat(listed().values()).containsOnly(ERASED);
    assertThat(answer(new FileAccess(nodeOf(BOB).domain(), BOB, successor).find(digest, 0)))
        .isEqualTo("ok");
  }

  @Test
  void repeatsBringNothingBack() {
    var _ = await(erasure(ALICE).erase());
    awaitErased();

    assertThat(answer(post(BOB, "the secret", SECRET))).isEqualTo("not_found");
    assertThat(answer(post(ALICE, "another", SECRET))).isEqualTo("not_found");
    assertThat(answer(write(ALICE, "anew").create(PAD, say(1, SECRET)))).isEqualTo("exists");
    RawClient bob = open(BOB, pad());
    federation.runFor(ofSeconds(30));

    assertThat(bob.received(message -> message.getClosed().getErased())).hasSize(1);
    assertThat(read(BOB)).isEqualTo("not_found");
    awaitErased();
  }

  @Test
  void aMemberThatReturnsWithEditsErasesThemToo() {
    OpenConversation bob = federation.user(BOB).open(PAD);
    federation.await("it is open", bob::isEditable);
    federation.linkDown(B);
    User.type(bob, SECRET);
    var _ = await(erasure(ALICE).erase());
    awaitStates(PENDING, PENDING, ERASED);

    federation.heal(B);

    awaitErased();
    assertSettled();
  }

  @ParameterizedTest
  @ValueSource(strings = {BOB, PAD, LegalHolds.EVERYTHING})
  void aHoldKeepsItFromUsersUntilItIsReleased(String subject) {
    hold(B, subject);
    assertThat(states()).isEqualTo(Map.of(A, READY, B, MAY_KEEP, C, READY));

    var _ = await(erasure(ALICE).erase());

    awaitStates(ERASED, KEPT, ERASED);
    assertThat(keeps(B)).isTrue();
    assertThat(read(BOB)).isEqualTo("not_found");
    assertSettled();
    var _ = operate(B, records -> records.release(subject));
    awaitErased();
  }

  @Test
  void aHoldKeepsRefusedTextFromItsAuthorToo() {
    save(new Op.SetParticipant(BOB, Role.READER));
    assertThat(answer(post(BOB, "refused", SECRET))).isEqualTo("forbidden");
    assertThat(await(new RefusedTexts(nodeOf(BOB).domain(), BOB).list()).texts()).hasSize(1);
    hold(B, BOB);

    var _ = await(erasure(ALICE).erase());
    awaitStates(ERASED, KEPT, ERASED);
    assertThat(await(new RefusedTexts(nodeOf(BOB).domain(), BOB).list()).texts()).isEmpty();
  }

  @Test
  void aHoldOnSomeoneElseKeepsNothing() {
    federation.enrol("ben@b.test");
    hold(B, "ben@b.test");
    var _ = await(erasure(ALICE).erase());
    awaitErased();
  }

  @Test
  void aHostsHoldCoversSomeoneWhoHasLeft() {
    save(new Op.RemoveParticipant(ANN));
    hold(A, ANN);
    var _ = await(erasure(ALICE).erase());

    awaitStates(KEPT, ERASED, ERASED);
    assertThat(keeps(A)).isTrue();
    assertThat(read(ALICE)).isEqualTo("not_found");
    assertThat(answer(post(ALICE, "late", "more"))).isEqualTo("not_found");
  }

  @Test
  void aMemberUnderHoldThatWasAwayGetsAllThatItLacked() {
    String dan = "dan@c.test";
    federation.enrol(dan);
    hold(C, dan);
    federation.linkDown(C);
    save(new Op.SetParticipant(dan, Role.READER));
    String digest = upload(ALICE);
    long version = await(reads(ALICE).document(PAD, Conversation::version));
    var _ = await(erasure(ALICE).erase());
    awaitStates(PENDING, ERASED, PENDING);

    federation.heal(C);

    awaitStates(ERASED, ERASED, KEPT);
    assertThat(federation.domain(C).call(root -> root.inspector().head(PAD)).version())
        .isEqualTo(version);
    assertThat(FileRows.find(federation.domain(C).leader().storage().store(), PAD, digest))
        .isNotNull();
  }

  @Test
  void aFormerMemberErasesToo() {
    save(new Op.RemoveParticipant(BOB));
    save(new Op.SetAttribute("title", "after Bob"));
    federation.enrol("ben@b.test");
    hold(B, "ben@b.test");
    var _ = await(erasure(ALICE).erase());
    awaitErased();
  }

  @Test
  void thereIsNoReceiptWhileANodeIsDown() {
    SimulatedNode down = nodeOf(BOB);
    down.kill();
    var _ = await(erasure(ALICE).erase());
    awaitStates(ERASED, ERASING, ERASED);
    federation.runFor(ofMinutes(5));
    assertThat(listed()).containsEntry(B, ERASING);
    assertThat(operate(B, Records::scrubs).obstacles())
        .contains("node " + down.number() + ", shard 0: it does not answer");

    down.restart();

    awaitErased();
  }

  @Test
  void domainsThatSplitScrubTheParentsToo() {
    for (String name : List.of(A, B)) {
      SimulatedDomain domain = federation.domain(name);
      for (int parent : List.of(0, 1)) {
        assertThat(domain.<Boolean>call(root -> root.operator().halve(parent))).isTrue();
        federation.await("it is split", () -> domain.leader().shards().map().pending() == null);
        federation.runFor(ofSeconds(10));
      }
    }
    hold(A, PAD);

    var _ = await(erasure(CAROL).erase());

    awaitStates(KEPT, ERASED, ERASED);
    var _ = operate(A, records -> records.release(PAD));
    awaitErased();
    assertSettled();
  }

  @ParameterizedTest
  @ValueSource(strings = {A, B})
  void peersEraseWhatARestoreBringsBack(String restored) {
    ByteString backup = backUp(restored);
    var _ = await(erasure(ALICE).erase());
    awaitErased();

    federation.domain(restored).restore(backup, SimulatedDomain.NODES);
    federation.runFor(ofSeconds(20));

    assertThat(keeps(restored)).isFalse();
    awaitErased();
    assertSettled();
  }

  @Test
  void aBackupOfChangesTakesNothingOfItFromAnEarlierOne() throws IOException {
    upload(ALICE);
    federation.runFor(ofSeconds(1));
    typeUpTo(9000);
    federation.runFor(ofMinutes(1));
    assertThat(traces(A)).anyMatch(place -> place.endsWith(Keys.CHECKPOINT.name()));
    SimulatedDomain host = federation.domain(A);
    ByteString before = backUp(A);
    var _ = await(erasure(ALICE).erase());
    awaitErased();
    Moment since = BackupLoader.momentOf(before.newInput());
    ByteString changes = host.call(_ -> host.backUp(host.leader(), since));

    host.restore(List.of(before, changes), SimulatedDomain.NODES);

    assertThat(traces(A)).isEmpty();
    awaitErased();
  }

  @Test
  void norDoesAChainWithABackupFromBetweenTheDropAndTheScrub() throws IOException {
    SimulatedDomain host = federation.domain(A);
    var _ = operate(A, Records::scrub); // The next must wait.
    var _ = await(erasure(ALICE).erase());
    federation.runFor(ofSeconds(20));
    assertThat(listed()).containsEntry(A, ERASING);
    ByteString between = backUp(A);
    awaitErased();
    Moment since = BackupLoader.momentOf(between.newInput());
    ByteString changes = host.call(_ -> host.backUp(host.leader(), since));

    host.restore(List.of(between, changes), SimulatedDomain.NODES);

    assertThat(traces(A)).isEmpty();
  }

  @Test
  void anIdThatIsUsedAgainAfterARestoreIsNotErased() {
    String id = A + "/outage";
    SimulatedDomain host = federation.domain(A);
    ByteString backup = backUp(A);
    var _ = federation.user(ALICE).create("outage", SECRET, List.of(BOB));
    var _ = operate(A, records -> records.erase(id));
    federation.runFor(ofMinutes(1));
    federation.linkDown(B);
    host.restore(backup, SimulatedDomain.NODES);
    federation.runFor(ofSeconds(10));
    host.call(root -> root.operator().overrideRecovery());
    var _ = federation.user(ALICE).create("outage", "another", List.of());
    ErasureRow lost =
        requireNonNull(requireNonNull(nodeOf(BOB).domain().services()).ledger().erasures().of(id));

    var close = ErasureStep.Close.newBuilder().setErasure(lost.getErasure());
    host.call(
        root ->
            root.call(
                services ->
                    services
                        .leadership()
                        .request(Erasures.command(id, ErasureStep.newBuilder().setClose(close)))));
    federation.heal(B);
    federation.runFor(ofMinutes(2));

    assertThat(answer(reads(ALICE).document(id, Conversation::version))).isEqualTo("ok");
  }

  @Test
  void oldDataErasesBeforeARestoredDomainServesAndBringsBackItsHolds() {
    ByteString backup = backUp(B);
    hold(B, BOB);
    var _ = await(erasure(ALICE).erase());
    awaitStates(ERASED, KEPT, ERASED);
    federation.linkDown(B);

    federation.domain(B).restoreOverOldData(backup);

    assertThat(read(BOB)).isNotEqualTo("ok");
    federation.heal(B);
    assertSettled();
    assertThat(read(BOB)).isEqualTo("not_found");
    assertThat(operate(B, Records::holds)).containsOnlyKeys(BOB);
    assertThat(keeps(B)).isTrue();
  }

  @Test
  void aClockThatJumpsAheadMakesNothingExpire() {
    var _ = operate(A, records -> records.setPeriod(Expiry.ALL, 1));
    federation
        .domains()
        .forEach(domain -> domain.nodes().forEach(node -> node.moveClock(ofDays(20).toMillis())));
    federation.runFor(ofMinutes(5));
    assertThat(listed()).isEmpty();
    assertThat(keeps(A)).isTrue();
  }

  @Test
  void aStrangersRepeatShowsNothingOfAnErasure() {
    List<String> strangers = List.of("eve@" + A, "eve@" + B);
    strangers.forEach(federation::enrol);
    assertThat(strangers).map(eve -> answer(post(eve, "key", "x"))).containsOnly("not_found");

    var _ = await(erasure(ALICE).erase());
    awaitErased();

    assertThat(strangers).map(eve -> answer(post(eve, "key", "x"))).containsOnly("not_found");
  }

  @Test
  void whatHasNotChangedForThePeriodIsErased() {
    var _ = federation.user(ALICE).create("busy", "kept", List.of(BOB));
    var _ = operate(A, records -> records.setPeriod(Expiry.ALL, 2));
    pass(ofDays(1));
    assertThat(answer(write(BOB, "news").apply(A + "/busy", new Change.Plain(say(7, "news")))))
        .isEqualTo("ok");
    assertThat(listed()).isEmpty();

    pass(ofDays(1));

    awaitErased();
    List<ErasureList.Item> all = operate(A, records -> records.erasures("", 10, false));
    assertThat(all)
        .singleElement()
        .matches(item -> item.getReport().getErasure().getBy().equals(Erasures.RETENTION));
  }

  @Test
  void anOwnerSetsAPeriodWhichARestoreBeginsAnew() {
    Change twoDays = new Change.Plain(List.of(new Op.SetAttribute(Retention.KEY, "2")));
    assertThat(answer(write(BOB, "no owner").apply(PAD, twoDays))).isEqualTo("forbidden");
    assertThat(answer(write(CAROL, "owner").apply(PAD, twoDays))).isEqualTo("ok");
    OpenConversation lifted = federation.user(ALICE).create("lifted", "kept", List.of(BOB));
    for (String days : List.of("1", "")) {
      lifted.edit(edit -> edit.setAttribute(Retention.KEY, days));
      federation.runFor(ofSeconds(2));
    }
    assertThat(lifted.document().level()).isEqualTo(Levels.SECOND);
    ByteString backup = backUp(A);
    pass(ofDays(1));
    federation.domain(A).restore(backup, SimulatedDomain.NODES);
    pass(ofDays(1));
    assertThat(listed()).isEmpty();

    pass(ofDays(1));
    awaitErased();
    List<ErasureList.Item> all = operate(A, records -> records.erasures("", 10, false));
    assertThat(all).map(ErasureList.Item::getConversation).containsExactly(PAD);
  }

  @Test
  void aHostWaitsSevenDaysForAMemberAndAHoldWithDaysEnds() {
    var _ = operate(C, records -> records.hold(LegalHolds.EVERYTHING, "", 9));
    federation.linkDown(B);
    var _ = await(erasure(ALICE).erase());
    awaitStates(PENDING, PENDING, KEPT);
    pass(ofDays(6));
    assertThat(listed()).containsEntry(A, PENDING);

    pass(ofDays(2));
    awaitStates(ERASED, PENDING, KEPT);

    pass(ofDays(2));
    federation.heal(B);
    awaitErased();
  }

  private String succeed(String name) {
    federation.runFor(ofSeconds(2));
    SimulatedNode node = nodeOf(CAROL);
    var caller = new Write.Caller(CAROL, federation.account(CAROL).token(), name, 60_000);
    var wish = new Successor.Wish(PAD, name, null, null);
    var successor =
        new Successor(node.domain(), node.process(), caller, wish, SuccessorTest.AT_ONCE);
    assertThat(answer(successor.run())).isEqualTo("ok");
    return successor.id();
  }
}
