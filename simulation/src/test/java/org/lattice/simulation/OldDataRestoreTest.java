package org.lattice.simulation;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.protocol.proto.ErasureProto.ErasureState.ERASED;
import static org.lattice.protocol.proto.ErasureProto.ErasureState.KEPT;

import com.google.protobuf.ByteString;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;
import org.lattice.document.Attributes;
import org.lattice.document.Controls;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Group;
import org.lattice.document.HistoryChoice;
import org.lattice.document.LevelWish;
import org.lattice.document.Levels;
import org.lattice.document.Op;
import org.lattice.document.Restriction;
import org.lattice.document.Role;
import org.lattice.document.Span;
import org.lattice.document.WriterId;
import org.lattice.domain.account.Doubts;
import org.lattice.domain.admin.PublishedGroups;
import org.lattice.domain.program.Change;
import org.lattice.domain.program.FileAccess;
import org.lattice.domain.program.Outcome;
import org.lattice.domain.program.Write;
import org.lattice.domain.proto.FilesProto.FileRow;
import org.lattice.platform.simulated.SimulatedStorage;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ErasureProto.ErasureState;
import org.lattice.protocol.proto.ErasureProto.MessageChoice;

/** A restore takes from old data what came after its backup. No other domain has {@link #OWN}. */
final class OldDataRestoreTest extends ErasureStory {
  private static final String OWN = A + "/own";
  private static final String SAM = "sam@a.test";
  private static final String LATER = "written after the backup";

  private final SimulatedDomain host = federation.domain(A);
  private final OpenConversation own = federation.user(ALICE).create("own", "first", List.of());

  OldDataRestoreTest() {
    federation.enrol(SAM);
    federation.runFor(ofSeconds(2));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void textAndFilesComeBackAsTheyWere(int splitsBeforeTheBackup) {
    for (int shard = 0; shard < splitsBeforeTheBackup; shard++) {
      halve(shard);
    }
    ByteString backup = backUp(A);
    for (int shard = splitsBeforeTheBackup; shard < 2; shard++) {
      halve(shard);
    }
    for (int key = 0; key < 3000; key++) {
      User.type(own, "x");
      federation.runFor(ofMillis(10));
    }
    ByteString bytes = ByteString.copyFromUtf8("a file ".repeat(40_000));
    String digest = attach(bytes);
    OpenConversation created = federation.user(ALICE).create("created", LATER, List.of(ANN));
    federation.await("it is saved", () -> created.version() > 0);
    List<ByteString> heads = List.of(head(OWN), head(created.id()));

    restore(backup);

    assertThat(List.of(head(OWN), head(created.id()))).isEqualTo(heads);
    assertThat(download(digest)).isEqualTo(bytes);
    assertThat(doubts()).isEmpty();
    change(new Op.SetParticipant(BOB, Role.READER));
    assertSettled();
    assertThat(User.text(federation.user(BOB).open(OWN))).isEqualTo(User.text(own));
  }

  /** One that is left out has another history than the old data, like one of a late node. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatAnOwnerNarrowedStaysSo(boolean leftOut) {
    change(new LevelWish(Levels.SECOND, false).op());
    change(new Op.SetParticipant(Group.all(A), Role.EDITOR));
    change(HistoryChoice.SHARED.by(ALICE));
    own.edit(edit -> edit.delete(User.FIRST_MESSAGE, 0, 2));
    federation.runFor(ofSeconds(1));
    ByteString backup = backUp(A);
    change(new Op.SetParticipant(ANN, Role.READER));
    change(Controls.restrict(Restriction.INVITE, true));
    change(Controls.lock(User.FIRST_MESSAGE, true));
    change(HistoryChoice.HIDDEN.by(ALICE));
    change(say(7, LATER));
    federation.user(ALICE).process().kill();

    host.restoreOverOldData(backup, leftOut ? Set.of(OWN) : Set.of());
    federation.runFor(ofSeconds(30));

    assertThat(text(A, OWN).contains(LATER)).isEqualTo(!leftOut);
    assertThat(answer(write(ANN, "post").apply(OWN, new Change.Plain(say(8, "?")))))
        .isEqualTo("forbidden");
    assertThat(await(host.leader().domain().inspector().read(OWN, Conversation::attributes)))
        .containsKeys(Restriction.INVITE.key(), Controls.lock(User.FIRST_MESSAGE, true).key());
    change(new Op.SetParticipant(BOB, Role.READER));
    federation.runFor(ofSeconds(5));
    assertThat(answer(reads(BOB).at(OWN, 1, SuccessorTest.AT_ONCE))).isEqualTo("history_hidden");
    assertThat(doubts()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatAHoldKeptStaysUntilItIsReleased(boolean leftOut) {
    hold(A, SAM);
    ByteString backup = backUp(A);
    change(new Op.SetParticipant(SAM, Role.EDITOR));
    change(say(7, LATER));
    var _ = operate(A, records -> records.erase(OWN));

    host.restoreOverOldData(backup, leftOut ? Set.of(OWN) : Set.of());
    federation.runFor(ofMinutes(3));

    assertThat(stateOfOwn()).isEqualTo(KEPT);
    assertThat(text(A, OWN)).contains("first");
    assertThat(text(A, OWN).contains(LATER)).isEqualTo(!leftOut);
    var _ = operate(A, records -> records.release(SAM));
    federation.runFor(ofMinutes(3));
    assertThat(stateOfOwn()).isEqualTo(ERASED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMemberGetsBackWhatOnlyItHadKept(boolean whole) {
    hold(B, BOB);
    ByteString backup = backUp(B);
    assertThat(answer(post(BOB, "later", LATER))).isEqualTo("ok");
    var bobs = MessageChoice.newBuilder().setAuthor(BOB).build();
    var _ = await(whole ? erasure(ALICE).erase() : erasure(ALICE).messages(bobs, true));
    federation.runFor(ofMinutes(3));
    assertThat(text(A, PAD)).doesNotContain(LATER);

    federation.domain(B).restoreOverOldData(backup);
    assertSettled();

    assertThat(text(B, PAD)).contains(SECRET, LATER);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false"})
  void aHoldDoesNotKeepWhatHadBeenDroppedBeforeIt(boolean whole, boolean leftOut) {
    change(say(7, SECRET));
    ByteString backup = backUp(A);
    var message = MessageChoice.newBuilder().addIds(7).build();
    var _ = operate(A, all -> whole ? all.erase(OWN) : all.eraseMessages(OWN, message, true));
    federation.runFor(ofMinutes(3));
    hold(A, ALICE);

    host.restoreOverOldData(backup, leftOut ? Set.of(OWN) : Set.of());
    federation.runFor(ofMinutes(3));

    assertThat(text(A, OWN)).doesNotContain(SECRET);
  }

  @Test
  void aMemberThatCameAfterTheBackupIsToldOfTheErasure() {
    ByteString backup = backUp(A);
    change(new Op.SetParticipant(BOB, Role.EDITOR));
    federation.runFor(ofSeconds(5));
    federation.linkDown(B);
    var _ = operate(A, records -> records.erase(OWN));
    pass(ofDays(8));
    assertThat(stateOfOwn()).isEqualTo(ERASED);

    host.restoreOverOldData(backup);
    federation.heal(B);
    federation.runFor(ofMinutes(3));

    assertThat(answer(reads(BOB).document(OWN, Conversation::version))).isEqualTo("not_found");
  }

  @Test
  void aRecoveryEndsBesideAMemberThatKeepsWhatIsErased() {
    hold(B, BOB);
    ByteString backup = backUp(A);
    typeUpTo(alice.version() + 3000);
    var _ = await(erasure(ALICE).erase());
    awaitStates(ERASED, KEPT, ERASED);
    federation.linkDown(C);

    host.restore(backup, SimulatedDomain.NODES);
    federation.runFor(ofSeconds(20));
    federation.heal(C);
    federation.runFor(ofSeconds(30));

    change(say(7, LATER));
  }

  /** The only old disk is that of a leader whose last entries were never committed. */
  @Test
  void aFollowersHistoryReplacesWhatAnOldLeaderAloneHadLogged() {
    ByteString backup = backUp(A);
    SimulatedNode deposed = host.leader();
    RawClient client = new RawClient(federation, ANN);
    client.request(ClientMessage.newBuilder().setOpen(pad()));
    federation.runFor(ofSeconds(2));
    long base = alice.version();
    ByteString hash = head(PAD);
    host.network().isolate(deposed.number());
    client.submit(
        PAD, Delta.of(new WriterId(ANN, 5), 1, base, hash, ByteString.EMPTY, say(55, "lost")));
    federation.runFor(ofMillis(100));
    deposed.kill();
    host.network().heal();
    federation.runFor(ofSeconds(5));
    assertThat(answer(post(BOB, "later", LATER))).isEqualTo("ok");
    federation.linkDown(A);
    for (SimulatedNode node : host.nodes()) {
      if (!node.equals(deposed)) {
        node.restart(new SimulatedStorage(federation.scheduler()));
      }
    }

    restore(backup);
    assertThat(text(A, PAD)).contains("lost");
    federation.heal(A);
    assertSettled();

    assertThat(text(A, PAD)).contains(LATER).doesNotContain("lost");
    assertThat(answer(post(ALICE, "on", "on"))).isEqualTo("ok");
  }

  /** Bob's domain has left, and ends on blank versions. Nothing else shows the erasure. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHostGoesOnFromAFormerMembersBlankHistoryAndErasesAgain(boolean wroteAfterTheBackup) {
    change(say(7, SECRET));
    change(new Op.SetParticipant(BOB, Role.EDITOR));
    ByteString backup = wroteAfterTheBackup ? backUp(A) : null;
    change(say(8, LATER));
    change(say(9, SECRET + " again"));
    change(new Op.RemoveParticipant(BOB));
    backup = backup != null ? backup : backUp(A);
    for (int message = 10; message < 20; message++) {
      change(say(message, "after he left"));
    }
    var secrets = MessageChoice.newBuilder().addIds(7).addIds(9).build();
    var _ = operate(A, records -> records.eraseMessages(OWN, secrets, true));
    federation.runFor(ofMinutes(3));
    federation.user(ALICE).process().kill();

    host.restore(backup, SimulatedDomain.NODES);
    federation.runFor(ofSeconds(30));
    change(new Op.SetParticipant(CAROL, Role.EDITOR));
    assertSettled();

    OpenConversation carol = federation.user(CAROL).open(OWN);
    assertThat(List.of(7, 8, 9)).map(carol.document()::text).containsExactly("", LATER, "");
    federation.runFor(ofMinutes(3));
    assertThat(
            operate(A, records -> records.erasures("", 10, true))
                .getFirst()
                .getReport()
                .getDomainsMap())
        .containsOnlyKeys(A, B, C)
        .allSatisfy((_, state) -> assertThat(state).isEqualTo(ERASED));
    assertThat(text(A, OWN)).doesNotContain(SECRET);
  }

  @Test
  void whatTheOperatorDecidedAboutAGroupStays() {
    ByteString backup = backUp(A);
    var _ = host.call(root -> new PublishedGroups(root).withdraw(Group.OPEN));
    var _ = host.call(root -> new PublishedGroups(root).publish(Group.ALL, null, List.of(ANN)));
    var before = groups();

    restore(backup);

    assertThat(groups()).isEqualTo(before);
  }

  @Test
  void aMembersGroupStaysLetInThoughItsInvitersWereNarrowedSince() {
    federation.enrol("bea@b.test");
    SimulatedDomain member = federation.domain(B);
    ByteString backup = backUp(B);
    var _ = member.call(root -> new PublishedGroups(root).publish(Group.ALL, null, List.of(A)));
    change(new LevelWish(Levels.SECOND, false).op());
    change(new Op.SetParticipant(Group.all(B), Role.EDITOR));
    federation.runFor(ofSeconds(5));
    var _ = member.call(root -> new PublishedGroups(root).publish(Group.ALL, null, List.of(B)));

    member.restoreOverOldData(backup);
    assertSettled();

    assertThat(answer(reads("bea@b.test").document(OWN, Conversation::version))).isEqualTo("ok");
  }

  private List<PublishedGroups.Published> groups() {
    return host.call(root -> new PublishedGroups(root).all());
  }

  private void restore(ByteString backup) {
    host.restoreOverOldData(backup);
    federation.runFor(ofSeconds(30));
  }

  private void halve(int shard) {
    assertThat(host.<Boolean>call(root -> root.operator().halve(shard))).isTrue();
    federation.await("it is split", () -> host.leader().shards().map().pending() == null);
    federation.runFor(ofSeconds(10));
  }

  private void change(Op op) {
    change(List.of(op));
  }

  private void change(List<Op> ops) {
    String key = "at " + federation.scheduler().nanos();
    SimulatedNode node = nodeOf(ALICE);
    var caller = new Write.Caller(ALICE, federation.account(ALICE).token(), key, 60_000);
    var write = new Write(node.domainOf(OWN), node.process(), caller);
    assertThat(await(write.apply(OWN, new Change.Plain(ops)))).isInstanceOf(Outcome.Saved.class);
  }

  private FileAccess files() {
    return new FileAccess(nodeOf(ALICE).domainOf(OWN), ALICE, OWN);
  }

  private String attach(ByteString bytes) {
    Iterator<ByteString> pieces = List.of(bytes, ByteString.EMPTY).iterator();
    String digest = await(files().add("a.txt", 0, () -> completedFuture(pieces.next()))).digest();
    change(Change.post(9, 0, List.of(new Span("\uFFFC", Attributes.of("file", digest)))));
    return digest;
  }

  private ByteString download(String digest) {
    FileRow file = await(files().find(digest, 0));
    ByteString bytes = ByteString.EMPTY;
    while (bytes.size() < file.getSize()) {
      bytes = bytes.concat(await(files().read(file, bytes.size())));
    }
    return bytes;
  }

  private ByteString head(String id) {
    return await(host.leader().domainOf(id).inspector().read(id, Conversation::hash));
  }

  /** All that the domain's operator can read in its history. */
  private String text(String domain, String id) {
    var versions =
        await(federation.domain(domain).leader().domainOf(id).inspector().history(id, 0, 10_000));
    return versions.stream().map(one -> one.entry().ops()).toList().toString();
  }

  private ErasureState stateOfOwn() {
    return operate(A, records -> records.erasures("", 10, false))
        .getFirst()
        .getReport()
        .getDomainsOrThrow(A);
  }

  private List<Doubts.Doubt> doubts() {
    return host.call(root -> root.accounts().doubts("", 100));
  }
}
