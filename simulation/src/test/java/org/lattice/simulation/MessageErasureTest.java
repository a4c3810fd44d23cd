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
import static org.lattice.protocol.proto.ErasureProto.ErasureState.PENDING;
import static org.lattice.protocol.proto.ErasureProto.ErasureState.READY;
import static org.lattice.simulation.User.FIRST_MESSAGE;

import com.google.common.base.Splitter;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;
import org.lattice.document.Attachment;
import org.lattice.document.Attributes;
import org.lattice.document.Blanks;
import org.lattice.document.Controls;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Document;
import org.lattice.document.Levels;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.document.Span;
import org.lattice.document.WriterId;
import org.lattice.domain.backup.BackupLoader;
import org.lattice.domain.inbox.InboxQuery;
import org.lattice.domain.ledger.FileRows;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.program.Change;
import org.lattice.domain.program.FileAccess;
import org.lattice.domain.program.Inbox;
import org.lattice.domain.proto.BackupProto.Moment;
import org.lattice.protocol.BadHistoryException;
import org.lattice.protocol.Version;
import org.lattice.protocol.export.ExportAudit;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ClientProto.ServerMessage;
import org.lattice.protocol.proto.ClientProto.Status;
import org.lattice.protocol.proto.ErasureProto.ErasureReport;
import org.lattice.protocol.proto.ErasureProto.MessageChoice;
import org.lattice.protocol.proto.ErasureProto.MessageCounts;

/** Bob has pasted the secret, and typed it again key by key while others wrote. */
final class MessageErasureTest extends ErasureStory {
  private static final long TYPED = 7;
  private static final String D = "d.test";

  private final OpenConversation bob = federation.user(BOB).open(PAD);
  private final OpenConversation carol = federation.user(CAROL).open(PAD);
  private final long pasted = write(BOB, "the secret").messageId();

  MessageErasureTest() {
    super(D);
    federation.await("they are open", () -> bob.isEditable() && carol.isEditable());
    User.type(bob, "before ");
    bob.edit(edit -> edit.addMessage(TYPED, 0));
    for (String key : Splitter.fixedLength(1).split(SECRET)) {
      bob.edit(edit -> edit.insert(TYPED, bob.document().length(TYPED), key));
      User.type(carol, "c");
      federation.runFor(Duration.ofMillis(150));
    }
    bob.edit(edit -> edit.delete(TYPED, 0, SECRET.length()).insert(TYPED, 0, "reworded"));
    federation.runFor(ofSeconds(3));
  }

  @Override
  boolean erasesMessages() {
    return true;
  }

  @ParameterizedTest
  @ValueSource(strings = {ALICE, BOB, CAROL})
  void aMessageGoesWithItsWordingsAndFiles(String by) throws Exception {
    String digest = upload(BOB);
    federation.runFor(ofMinutes(10));
    long before = alice.version();
    List<Version> original = history(A);
    String others = User.text(alice);
    assertThat(List.of(A, B, C)).allMatch(domain -> traces(domain).toString().contains("BLOCK"));
    assertThat(await(erasure(by).messages(ids(pasted, TYPED, 9), false)).getDomainsMap().values())
        .containsOnly(READY);

    assertThat(erase(by, ids(pasted, TYPED, 9)).getMessages().getErased()).isEqualTo(3);
    assertThat(answer(reads(ALICE).at(PAD, before, SuccessorTest.AT_ONCE)))
        .isEqualTo("history_hidden");
    assertThat(answer(file(ALICE, digest))).isEqualTo("not_found");
    awaitErased();

    assertEveryoneGoesOn();
    assertThat(answer(file(CAROL, digest))).isEqualTo("not_found");
    for (String address : List.of(ALICE, BOB, CAROL)) {
      Document then = await(reads(address).at(PAD, before, SuccessorTest.AT_ONCE)).document();
      assertThat(then.text(FIRST_MESSAGE)).isEqualTo(others);
      assertThat(then.text(TYPED)).isEqualTo("********");
    }
    for (String domain : List.of(A, B, C)) {
      assertThat(status(domain).getHostsWordThrough()).isZero();
      assertThat(history(domain))
          .map(Version::hash)
          .isEqualTo(history(A).stream().map(Version::hash).toList());
      for (SimulatedNode node : federation.domain(domain).nodes()) {
        ExportAudit audit = Audits.of(federation, node, PAD, federation.trust().keyring(D));
        assertThat(audit.document().content()).isEqualTo(alice.document().content());
        assertThat(audit.onHostsWord().contains(before)).isTrue();
        assertThat(audit.onHostsWord().contains(alice.version())).isFalse();
      }
      assertNoHashOf(original.subList(2, original.size()), domain);
    }
  }

  @Test
  void nobodyButAnOwnerErasesWhatOthersWroteOrWhatIsOld() {
    federation.enrol("stranger@b.test");
    assertThat(tryErasing(ANN, ids(TYPED))).isEqualTo("forbidden");
    assertThat(tryErasing(ANN, by(BOB))).isEqualTo("forbidden");
    assertThat(tryErasing(ANN, MessageChoice.newBuilder().setDeleted(true).build()))
        .isEqualTo("forbidden");
    assertThat(tryErasing(BOB, ids(TYPED, FIRST_MESSAGE))).isEqualTo("forbidden");
    assertThat(tryErasing(BOB, ids(TYPED, 999))).isEqualTo("no_message");
    assertThat(tryErasing("stranger@b.test", ids(TYPED))).isEqualTo("not_found");
    assertThatThrownBy(() -> operate(C, records -> records.eraseMessages(PAD, by(BOB), true)))
        .hasMessageContaining("the operator of a.test");
    carol.edit(edit -> edit.insert(TYPED, 0, "mine: "));
    federation.runFor(ofSeconds(2));
    assertThat(tryErasing(BOB, ids(TYPED))).isEqualTo("forbidden");
    save(Controls.lock(TYPED, true));
    pass(ofDays(1));
    assertThat(tryErasing(BOB, ids(pasted))).isEqualTo("forbidden");
    assertThat(listed()).isEmpty();
    assertThat(alice.document().text(pasted)).isEqualTo(SECRET);

    MessageCounts counts =
        operate(B, records -> records.eraseMessages(PAD, by(BOB), true)).getMessages();
    assertThat(List.of(counts.getErased(), counts.getBarred())).containsExactly(1, 1);
    assertThat(erase(CAROL, by(BOB)).getMessages().getErased()).isEqualTo(2);
    awaitErased();
  }

  @Test
  void aWipeStaysInThePlaybackAndAnothersFileStays() {
    String digest = upload(CAROL);
    long intact = await(reads(CAROL).document(PAD, Conversation::version));
    String text = User.text(carol);
    federation.runFor(ofSeconds(2));
    bob.edit(
        edit ->
            edit.deleteMessage(FIRST_MESSAGE)
                .deleteMessage(9)
                .insert(TYPED, 0, Attachment.ITEM, Attributes.of("file", digest)));
    federation.runFor(ofSeconds(2));
    erase(BOB, by(BOB));
    federation.await("all have erased", ofMinutes(5), this::isOver);

    assertThat(
            await(reads(CAROL).at(PAD, intact, SuccessorTest.AT_ONCE))
                .document()
                .text(FIRST_MESSAGE))
        .isEqualTo(text);
    assertThat(await(reads(CAROL).changes(PAD, intact, 1)).versions().getFirst().writer().author())
        .isEqualTo(BOB);
    assertThat(answer(file(ALICE, digest))).isEqualTo("ok");
  }

  @Test
  void deletedMessagesAreErasedOneAfterAnother() {
    bob.edit(edit -> edit.deleteMessage(TYPED));
    federation.runFor(ofSeconds(2));
    MessageChoice deleted = MessageChoice.newBuilder().setDeleted(true).build();
    assertThat(erase(ALICE, deleted).getMessages().getErased()).isEqualTo(1);
    assertThat(alice.document().text(pasted)).isEqualTo(SECRET);
    federation.runFor(ofMinutes(3));
    assertThat(answer(post(CAROL, "later", "x" + SECRET))).isEqualTo("ok");
    erase(CAROL, by(CAROL));
    erase(BOB, ids(pasted));
    awaitErased();
    assertEveryoneGoesOn();
  }

  @Test
  void aRepeatedPostBringsNothingBack() {
    erase(ALICE, by(BOB));
    assertThat(answer(post(BOB, "the secret", SECRET))).isEqualTo("ok");
    awaitErased();
    long version = alice.version();

    assertThat(answer(post(BOB, "the secret", SECRET))).isEqualTo("ok");
    assertThat(erase(ALICE, by(BOB)).getDomainsMap().values()).containsOnly(ERASED);
    federation.runFor(ofSeconds(30));
    assertThat(alice.version()).isEqualTo(version);
    awaitErased();
  }

  @Test
  void aMemberReturnsFromWithinTheSpanAfterTheHostHasStoppedWaiting() {
    // The host takes what Carol types, and her server does not hear of it.
    User.type(carol, "[saved unseen]");
    long version = alice.version();
    federation.await("the host has it", () -> alice.version() > version);
    federation.linkDown(C);
    carol.edit(edit -> edit.insert(FIRST_MESSAGE, 0, "[held]").insert(TYPED, 8, "[late]"));
    typeUpTo(alice.version() + 3000);
    erase(ALICE, by(BOB));
    awaitStates(PENDING, ERASED, PENDING);
    pass(ofDays(7));
    awaitStates(ERASED, ERASED, PENDING);

    federation.heal(C);
    awaitErased();
    assertEveryoneGoesOn();
    assertThat(User.text(alice)).containsOnlyOnce("[saved unseen]").containsOnlyOnce("[held]");
    assertThat(alice.document().text(TYPED)).isEqualTo("[late]");
    assertThat(carol.status().getHostsWordThrough()).isPositive();
    assertThat(bob.status().getHostsWordThrough()).isZero();
  }

  @Test
  void aDeviceThatWasOfflineResumesWithoutTheTextWhileAHoldKeepsIt() {
    hold(C, PAD);
    long version = carol.version();
    ByteString hash = carol.hash();
    bob.edit(edit -> edit.insert(TYPED, 0, SECRET));
    federation.runFor(ofSeconds(2));
    erase(ALICE, by(BOB));
    awaitStates(ERASED, ERASED, KEPT);

    String token = federation.account(CAROL).token();
    RawClient device = new RawClient(federation, CAROL, nodeOf(CAROL), token, Levels.SECOND);
    device.request(ClientMessage.newBuilder().setOpen(pad().setVersion(version).setHash(hash)));
    federation.runFor(ofSeconds(2));
    assertThat(closings(device)).isEmpty();
    assertThat(device.received(ServerMessage::hasUpdate))
        .anyMatch(message -> message.getUpdate().toString().contains("*".repeat(SECRET.length())))
        .noneMatch(message -> message.getUpdate().toString().contains(SECRET));
    assertThat(answer(reads(CAROL).changes(PAD, 0, 100))).isEqualTo("history_hidden");
    assertThat(answer(reads(CAROL).export(PAD, 0))).isEqualTo("history_hidden");
    assertThat(answer(write(CAROL, "old base").apply(PAD, insertAt(version, 0)))).isEqualTo("ok");
    assertEveryoneGoesOn();

    var _ = operate(C, records -> records.release(PAD));
    awaitErased();
    assertThat(answer(reads(CAROL).changes(PAD, 0, 100))).isEqualTo("ok");
    assertThat(answer(write(CAROL, "old base").apply(PAD, insertAt(version, 0)))).isEqualTo("ok");
  }

  @Test
  void aMemberUnderHoldThatWasAwayGetsTheTextAndTheFile() throws Exception {
    hold(C, CAROL);
    federation.linkDown(C);
    String digest = upload(BOB);
    erase(ALICE, by(BOB));
    awaitStates(PENDING, ERASED, PENDING);
    federation.heal(C);
    awaitStates(ERASED, ERASED, KEPT);

    assertThat(FileRows.find(federation.domain(C).leader().storage().store(), PAD, digest))
        .isNotNull();
    // Nobody else knows this base's hash any longer.
    assertThat(answer(write(BOB, "blank base").apply(PAD, insertAt(10, 0)))).isEqualTo("ok");
    assertEveryoneGoesOn();
    assertThat(audit(C).onHostsWord().asRanges()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewDomainIsToldWhatRestsOnTheHostsWord(boolean hostHolds) throws Exception {
    String dan = "dan@" + D;
    federation.enrol(dan);
    if (hostHolds) {
      hold(A, PAD);
    }
    ByteString backup = backUp(A);
    erase(ALICE, by(BOB));
    awaitStates(hostHolds ? KEPT : ERASED, ERASED, ERASED);
    save(new Op.SetParticipant(dan, Role.EDITOR));
    federation.runFor(ofMinutes(3));

    OpenConversation newcomer = federation.user(dan).open(PAD);
    federation.await("it is open", newcomer::isEditable);
    assertThat(newcomer.document().content()).isEqualTo(alice.document().content());
    assertThat(status(D).getHostsWordThrough() > 0).isEqualTo(!hostHolds);
    assertThat(listed()).containsEntry(D, ERASED);
    assertThat(traces(D)).isEmpty();
    assertThat(audit(D).document().hash()).isEqualTo(alice.hash());

    federation.domain(A).restore(backup, SimulatedDomain.NODES);
    federation.runFor(ofMinutes(1));
    assertThat(listed()).containsEntry(D, ERASED);
  }

  @Test
  void aHostThatIsRestoredFromAfterItsErasureListsALaterDomain() {
    erase(ALICE, by(BOB));
    awaitErased();
    ByteString backup = backUp(A);
    federation.enrol("dan@" + D);
    federation.linkDown(D);
    save(new Op.SetParticipant("dan@" + D, Role.EDITOR));
    assertThat(listed()).containsEntry(D, PENDING);
    federation.heal(D);
    federation.runFor(ofMinutes(3));
    assertThat(listed()).containsEntry(D, ERASED);

    federation.domain(A).restore(backup, SimulatedDomain.NODES);
    federation.runFor(ofMinutes(1));
    assertThat(listed()).containsEntry(D, ERASED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFormerMemberErasesAgainAfterItsRestore(boolean hadLeft) {
    ByteString earlier = backUp(B);
    save(new Op.RemoveParticipant(BOB));
    federation.runFor(ofSeconds(5));
    ByteString backup = hadLeft ? backUp(B) : earlier;
    erase(ALICE, by(BOB));
    awaitErased();

    federation.domain(B).restore(backup, SimulatedDomain.NODES);
    federation.runFor(ofSeconds(20));
    awaitErased();
    assertSettled();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMemberThatIsRestoredFromBeforeItCameErasesWhatAHostsHoldSendsAgain(boolean whole) {
    String dan = "dan@" + D;
    federation.enrol(dan);
    ByteString backup = backUp(D);
    save(new Op.SetParticipant(dan, Role.EDITOR));
    save(new Op.RemoveParticipant(dan));
    hold(A, PAD);
    var _ = await(whole ? erasure(ALICE).erase() : erasure(ALICE).messages(by(BOB), true));
    federation.runFor(ofMinutes(3));
    assertThat(traces(D)).isEmpty();

    federation.domain(D).restore(backup, SimulatedDomain.NODES);
    federation.runFor(ofMinutes(3));
    assertThat(traces(D)).isEmpty();
  }

  @Test
  void aLongSpanIsMadeBlankInParts() throws Exception {
    for (int chart = 0; chart < 3000; chart += 20) {
      int first = chart;
      alice.edit(
          edit ->
              IntStream.range(0, 20)
                  .forEach(i -> edit.setAttribute("chart" + i, noise(first + i))));
      federation.runFor(Duration.ofMillis(500));
    }

    erase(ALICE, by(BOB));

    awaitErased();
    assertEveryoneGoesOn();
    for (String domain : List.of(A, B, C)) {
      assertThat(audit(domain).document().content()).isEqualTo(alice.document().content());
    }
  }

  /** About 8 KB that do not compress. */
  private static String noise(int seed) {
    return new Random(seed)
        .ints(8000, ' ', '~')
        .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
        .toString();
  }

  @Test
  void aFileThatIsErasedOnItsWayIsNotKept() {
    Sharing pad = new Sharing(federation, PAD);
    String digest = pad.upload(ALICE, Sharing.noise(8 << 20));
    Span file = new Span("\uFFFC", Attributes.of("file", digest));
    var _ =
        await(write(ALICE, "file").apply(PAD, new Change.Plain(Change.post(9, 0, List.of(file)))));
    hold(A, PAD);
    federation.await("it crosses", () -> pad.rows(CAROL, Keys.FILE_CHUNK) > 0);

    erase(ALICE, ids(pasted, TYPED, 9));
    awaitStates(KEPT, ERASED, ERASED);
    federation.runFor(ofMinutes(3));

    assertThat(pad.rows(CAROL, Keys.FILE) + pad.rows(CAROL, Keys.FILE_CHUNK)).isZero();
  }

  /** The erasures come ever later, so that some fetch ends while its drop is being logged. */
  @Test
  void aFileThatArrivesAsItIsErasedIsNotKept() {
    Sharing pad = new Sharing(federation, PAD);
    hold(A, PAD);
    federation.domain(C).nodes().forEach(node -> node.storage().setSyncTime(Duration.ofMillis(40)));
    for (int round = 0; round < 20; round++) {
      String digest = pad.upload(ALICE, Sharing.noise(100 + round));
      Span file = new Span("\uFFFC", Attributes.of("file", digest));
      Change post = new Change.Plain(Change.post(100 + round, 0, List.of(file)));
      var _ = await(write(ALICE, "file" + round).apply(PAD, post));
      federation.runFor(Duration.ofMillis(10L * round));
      erase(ALICE, ids(100 + round));
      federation.runFor(ofSeconds(5));

      assertThat(pad.rows(CAROL, Keys.FILE)).as("files after round " + round).isZero();
    }
  }

  @Test
  void aFormerMemberAnswersOpensWhileItScrubs() {
    save(new Op.RemoveParticipant(BOB));
    federation.runFor(ofSeconds(5));
    erase(ALICE, by(BOB));

    User again = federation.user(BOB);
    long end = federation.scheduler().nanos() + ofSeconds(30).toNanos();
    while (federation.scheduler().nanos() < end) {
      federation.await("Bob is turned away", again.open(PAD)::isClosed);
    }
    assertThat(listed()).containsEntry(B, ERASED);
  }

  @Test
  void aFormerMemberErasesAndCanReturn() throws Exception {
    save(new Op.RemoveParticipant(BOB));
    User.type(carol, "after Bob");
    federation.runFor(ofMinutes(1));
    hold(A, PAD);
    assertThat(
            operate(B, records -> records.eraseMessages(PAD, by(BOB), true))
                .getMessages()
                .getErased())
        .isEqualTo(2);
    awaitStates(KEPT, ERASED, ERASED);
    assertThat(audit(B).document().text(pasted)).isEqualTo("*".repeat(SECRET.length()));

    save(new Op.SetParticipant(BOB, Role.EDITOR));
    federation.runFor(ofSeconds(10));
    var _ = operate(A, records -> records.release(PAD));
    awaitErased();
    assertThat(audit(B).document().content()).isEqualTo(alice.document().content());
    assertSettled();
  }

  @Test
  void aNodeThatIsDownThroughASplitDelaysTheReceipt() {
    SimulatedNode down = nodeOf(BOB);
    for (String name : List.of(A, B)) {
      SimulatedDomain domain = federation.domain(name);
      assertThat(domain.<Boolean>call(root -> root.operator().halve(0))).isTrue();
      federation.await("it is split", () -> domain.leader().shards().map().pending() == null);
      federation.runFor(ofSeconds(10));
    }
    erase(CAROL, by(BOB));
    down.kill();
    federation.runFor(ofMinutes(5));
    awaitStates(ERASED, ERASING, ERASED);

    down.restart();
    awaitErased();
    assertEveryoneGoesOn();
  }

  @ParameterizedTest
  @ValueSource(strings = {A, B})
  void peersEraseWhatARestoreBringsBack(String restored) throws Exception {
    ByteString backup = backUp(restored);
    typeUpTo(alice.version() + 700);
    erase(ALICE, by(BOB));
    awaitErased();
    User.type(carol, "afterwards");
    federation.runFor(ofSeconds(2));
    ByteString content = alice.document().content();

    federation.domain(restored).restore(backup, SimulatedDomain.NODES);
    federation.runFor(ofSeconds(20));
    assertThat(keeps(restored)).isFalse();
    awaitErased();
    assertThat(audit(restored).document().content()).isEqualTo(content);
    assertEveryoneGoesOn();
  }

  @ParameterizedTest
  @ValueSource(strings = {ALICE, BOB})
  void nobodyReadsWhatOldDataShowsAsErasedWhileThePeersAreAway(String reader) {
    String domain = Names.domainOf(reader);
    ByteString backup = backUp(domain);
    erase(ALICE, by(BOB));
    awaitErased();
    federation.linkDown(domain);

    federation.domain(domain).restoreOverOldData(backup);
    String token = federation.account(reader).token();
    var device = new RawClient(federation, reader, nodeOf(reader), token, Levels.NEWEST);
    device.request(ClientMessage.newBuilder().setOpen(pad()));
    federation.runFor(ofSeconds(30));
    assertThat(read(reader)).isEqualTo("unavailable");
    assertThat(device.received(message -> message.hasSnapshot() || message.hasClosed())).isEmpty();
    InboxQuery search = new InboxQuery("hunter2", null, "", 9);
    assertThat(await(new Inbox(nodeOf(reader).domain(), reader).list(search)).conversations())
        .isEmpty();

    federation.heal(domain);
    federation.runFor(ofMinutes(1)); // Until then its host has only its earlier receipt.
    awaitErased();
    assertEveryoneGoesOn();
  }

  @Test
  void oldDataErasesWhatNoPeerKnowsOf() {
    String id = A + "/alone";
    var _ = federation.user(ALICE).create("alone", SECRET, List.of());
    federation.runFor(ofSeconds(2));
    ByteString backup = backUp(A);
    var _ = operate(A, records -> records.eraseMessages(id, ids(FIRST_MESSAGE), true));
    federation.runFor(ofSeconds(30));

    federation.domain(A).restoreOverOldData(backup);
    federation.runFor(ofSeconds(30));
    String text = await(reads(ALICE).document(id, document -> document.text(FIRST_MESSAGE)));
    assertThat(text).isEmpty();
  }

  @Test
  void aBackupOfChangesTakesNoneOfItFromAnEarlierOne() throws IOException {
    upload(BOB);
    typeUpTo(9000);
    federation.runFor(ofMinutes(1));
    assertThat(traces(A)).anyMatch(place -> place.endsWith(Keys.CHECKPOINT.name()));
    SimulatedDomain host = federation.domain(A);
    ByteString before = backUp(A);
    erase(ALICE, by(BOB));
    awaitErased();

    Moment since = BackupLoader.momentOf(before.newInput());
    ByteString changes = host.call(_ -> host.backUp(host.leader(), since));
    host.restore(List.of(before, changes), SimulatedDomain.NODES);
    assertThat(traces(A)).isEmpty();
    assertEveryoneGoesOn();
  }

  @Test
  void aBlankDeltaFromAClientIsRefused() {
    long base = alice.version();
    erase(ALICE, by(BOB));
    RawClient client = open(ANN, pad());
    client.submit(
        PAD,
        Delta.of(new WriterId(ANN, 5), 1, base, Blanks.NO_HASH, ByteString.EMPTY, say(55, "x")));
    federation.runFor(ofSeconds(2));
    assertThat(client.received(ServerMessage::hasRefused)).hasSize(1);
    assertEveryoneGoesOn();
  }

  private boolean isOver() {
    return Stream.of(A, B, C)
            .map(domain -> federation.domain(domain).leader().domain().services())
            .allMatch(
                services -> requireNonNull(services).ledger().conversation(PAD).hiddenBefore() == 0)
        && alice.document().level() > 1;
  }

  private void assertEveryoneGoesOn() {
    List<OpenConversation> all = List.of(alice, bob, carol);
    federation.await("they can type", () -> all.stream().allMatch(OpenConversation::isEditable));
    String mark = "<" + federation.scheduler().nanos() + ">";
    all.forEach(open -> User.type(open, mark));
    assertSettled();
    assertThat(all).map(open -> open.document().content()).containsOnly(alice.document().content());
    assertThat(Splitter.on(mark).splitToList(User.text(alice))).hasSize(4);
  }

  /** Neither the history's hashes nor the links of deltas, of which each confirms a keystroke. */
  private void assertNoHashOf(List<Version> erased, String domain) {
    // A writer's next delta names its last.
    Map<WriterId, Version> last = new HashMap<>();
    erased.forEach(version -> last.put(version.writer(), version));
    for (SimulatedNode node : federation.domain(domain).nodes()) {
      List<ByteString> all = new ArrayList<>();
      node.storage()
          .store()
          .scan(
              new byte[] {1},
              new byte[] {-1},
              (key, row) -> all.add(ByteString.copyFrom(Bytes.concat(key, row))));
      history(domain).forEach(version -> all.add(version.entry().bytes().concat(version.hash())));
      byte[] stored = ByteString.copyFrom(all).toByteArray();
      for (Version version : erased) {
        assertThat(Bytes.indexOf(stored, version.hash().substring(0, 8).toByteArray()))
            .as("%s at %s", version.number(), node)
            .isNegative();
        if (!last.containsValue(version)) {
          assertThat(Bytes.indexOf(stored, version.entry().delta().link().toByteArray()))
              .isNegative();
        }
      }
    }
  }

  private ErasureReport erase(String address, MessageChoice choice) {
    ErasureReport report = await(erasure(address).messages(choice, true));
    federation.runFor(Duration.ofMillis(200));
    return report;
  }

  private String tryErasing(String address, MessageChoice choice) {
    return answer(erasure(address).messages(choice, true));
  }

  private CompletableFuture<?> file(String address, String digest) {
    return new FileAccess(nodeOf(address).domain(), address, PAD).find(digest, 0);
  }

  private Status status(String domain) {
    return federation
        .domain(domain)
        .call(
            root ->
                root.read(
                    services -> services.copies().status(services.ledger().conversation(PAD))));
  }

  private List<Version> history(String domain) {
    List<Version> all = new ArrayList<>();
    for (boolean more = true; more; ) {
      more =
          all.addAll(
              federation
                  .domain(domain)
                  .call(root -> root.inspector().history(PAD, all.size(), 1000)));
    }
    return all;
  }

  private ExportAudit audit(String domain) throws IOException, BadHistoryException {
    return Audits.of(
        federation, federation.domain(domain).leader(), PAD, federation.trust().keyring(D));
  }

  private static MessageChoice ids(long... messages) {
    return MessageChoice.newBuilder().addAllIds(Longs.asList(messages)).build();
  }

  private static MessageChoice by(String author) {
    return MessageChoice.newBuilder().setAuthor(author).build();
  }
}
