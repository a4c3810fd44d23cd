package org.lattice.domain.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.document.WriterId;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Denial;
import org.lattice.domain.proto.LedgerProto.Order;
import org.lattice.domain.proto.LedgerProto.Round;
import org.lattice.domain.setup.Settings;
import org.lattice.platform.Store;
import org.lattice.platform.simulated.MemoryStore;
import org.lattice.protocol.proto.FederationProto.Refusal;
import org.lattice.trust.testing.TestFederation;

class RoleSearchTest {
  private static final String PAD = "a.test/pad";
  private static final String ALICE = "alice@a.test";
  private static final String CAROL = "carol@a.test";
  private static final String BOB = "bob@b.test";
  private static final Command CREATE = order(ALICE, 1, new Op.SetParticipant(ALICE, Role.OWNER));
  private static final Command INVITE = order(ALICE, 2, new Op.SetParticipant(BOB, Role.EDITOR));
  private static final Command REMOVE = order(ALICE, 3, new Op.RemoveParticipant(BOB));

  private final MemoryStore store = MemoryStore.opened();

  @BeforeEach
  void addAlice() {
    store.write(new Store.Batch().put(Keys.ACCOUNT.of("alice"), Keys.NOTHING));
  }

  /** The first release refused no invitation for the lack of an account. */
  @ParameterizedTest
  @CsvSource({"1, true", "2, false"})
  void aLoggedInvitationIsJudgedByTheRulesOfItsFormat(int format, boolean removed) {
    Store old =
        after(
            format,
            CREATE,
            INVITE,
            order(ALICE, 3, new Op.SetParticipant(CAROL, Role.EDITOR)),
            order(CAROL, 4, new Op.RemoveParticipant(BOB)));

    assertThat(found(store, old)).isEqualTo(removed ? List.of(BOB + " ") : List.of());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 5000})
  void aRemovalOnAnotherBranchCountsWhateverItsDate(long backupsMillis) {
    Command.Builder title = order(ALICE, 9, new Op.SetAttribute("title", "Ours")).toBuilder();
    title.getOrderBuilder().setTimeMs(backupsMillis);

    assertThat(found(after(3, CREATE, INVITE, title.build()), after(3, CREATE, INVITE, REMOVE)))
        .containsExactly(BOB + " ");
  }

  @Test
  void aRemovalThatTheBackupHasIsNotRepeated() {
    Command again = order(ALICE, 4, new Op.SetParticipant(BOB, Role.EDITOR));

    assertThat(found(after(3, CREATE, INVITE, REMOVE, again), after(3, CREATE, INVITE, REMOVE)))
        .isEmpty();
  }

  @Test
  void aLaterInvitationInTheSameHistoryPrevails() {
    Command again = order(ALICE, 4, new Op.SetParticipant(BOB, Role.READER));

    assertThat(found(after(3, CREATE, INVITE), after(3, CREATE, INVITE, REMOVE, again)))
        .containsExactly(BOB + " READER");
  }

  /** Writer 5's invitation is in the old history too, and may have been sent again. */
  @ParameterizedTest
  @CsvSource({
    "true, 7, 5000, false",
    "false, 7, 5000, true",
    "true, 5, 5000, true",
    "true, 7, 1000, true"
  })
  void onlyANewInvitationInALaterEpochUndoesARemoval(
      boolean earlier, long writer, long millis, boolean removed) {
    Op editor = new Op.SetParticipant(BOB, Role.EDITOR);
    Store old = after(3, CREATE, INVITE, order(ALICE, 5, editor), REMOVE);
    Command.Builder again = order(ALICE, writer, editor).toBuilder();
    again.getOrderBuilder().setTimeMs(millis);
    Store backup =
        after(3, CREATE, INVITE, order(ALICE, 6, new Op.RemoveParticipant(BOB)), again.build());

    assertThat(found(backup, old, earlier)).isEqualTo(removed ? List.of(BOB + " ") : List.of());
  }

  /** Such a delta is logged so that its text is kept. */
  @Test
  void aRemovalThatWasDeniedIsNotRepeated() {
    var refusal = Refusal.newBuilder().setAuthor(ALICE).setWriter(3).setNumber(1);
    var denial = Denial.newBuilder().setRefusal(refusal);
    Command deny = Command.newBuilder().setConversation(PAD).setDenial(denial).build();

    assertThat(found(after(3, CREATE, INVITE), after(3, CREATE, INVITE, deny, REMOVE))).isEmpty();
  }

  @Test
  void theOldStoreIsNotAltered() {
    Store old = after(3, CREATE);

    assertThat(old.get(Keys.CONVERSATION.of(PAD))).isNotNull();
    assertThat(store.get(Keys.CONVERSATION.of(PAD))).isNull();
  }

  private Store after(int format, Command... log) {
    var entries =
        new Replayed.Log(
            0,
            log.length,
            visitor -> {
              for (int i = 0; i < log.length; i++) {
                Round round = Round.newBuilder().setFormat(format).addCommands(log[i]).build();
                visitor.accept(round.toByteString(), i + 1);
              }
            });
    Settings settings = Settings.of("a.test", 0, List.of());
    Replayed replayed =
        Replayed.of(settings, new TestFederation(1).keyring("a.test"), store, entries);
    assertThat(replayed.isWhole()).isTrue();
    return replayed.store();
  }

  private static List<String> found(Store backup, Store old) {
    return found(backup, old, false);
  }

  private static List<String> found(Store backup, Store old, boolean earlier) {
    List<String> found = new ArrayList<>();
    RoleSearch.run(
        "a.test",
        backup,
        old,
        earlier,
        _ -> true,
        one -> found.add(one.getLast().getAddress() + " " + one.getLast().getRole()));
    return found;
  }

  private static Command order(String author, long writer, Op op) {
    Delta delta =
        Delta.of(
            new WriterId(author, writer),
            1,
            0,
            Conversation.firstHash(PAD),
            ByteString.EMPTY,
            List.of(op));
    return Command.newBuilder()
        .setConversation(PAD)
        .setOrder(Order.newBuilder().setDelta(delta.bytes()).setTimeMs(1000))
        .build();
  }
}
