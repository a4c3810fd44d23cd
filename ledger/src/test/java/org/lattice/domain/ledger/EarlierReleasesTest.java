package org.lattice.domain.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lattice.protocol.testing.ScriptedHistory.MESSAGE;
import static org.lattice.protocol.testing.ScriptedHistory.insert;

import com.google.protobuf.ByteString;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Entry;
import org.lattice.document.Op;
import org.lattice.document.Refusal;
import org.lattice.document.Role;
import org.lattice.document.WriterId;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.ConversationRow;
import org.lattice.domain.proto.LedgerProto.Hold;
import org.lattice.domain.proto.LedgerProto.Order;
import org.lattice.platform.Store;

/** What earlier releases logged and signed in a conversation of a million writers. */
class EarlierReleasesTest extends LedgerStory {
  private static final String ID = "a.test/bot";
  private static final String ANN = "ann@a.test";
  private static final String BOB = "bob@b.test";

  private static ByteString atFirstLimit = ByteString.EMPTY;
  private static ByteString crowded = ByteString.EMPTY;

  @BeforeAll
  static void crowd() throws Refusal {
    Conversation document = Conversation.empty(ID);
    Op[] creation = {
      new Op.SetParticipant(ANN, Role.OWNER), new Op.AddMessage(MESSAGE, 0), insert(0, "hello")
    };
    document.order(delta(document.version(), document.hash(), creation), 1);
    grow(document, 1_000_000);
    atFirstLimit = document.save();
    grow(document, 1 << 20);
    crowded = document.save();
  }

  @Test
  void aWriteThatTheFirstReleaseRefusedIsRefusedByANodeThatCatchesUp() {
    Ledger host = ledger("a.test", atFirstLimit);
    ConversationCopy copy = host.conversation(ID);
    Delta late = delta(copy.version(), copy.hash(), insert(0, "!"));

    apply(host, 1, command().setOrder(Order.newBuilder().setDelta(late.bytes()).setTimeMs(NOW)));

    assertThat(copy.version()).isEqualTo(1_000_000);
    assertThat(host.refusals().covering(copy, late))
        .extracting(refusal -> refusal.getCode())
        .isEqualTo(Refusal.TOO_LARGE);
  }

  @Test
  void theSameWriteIsSavedIfALaterReleaseLoggedIt() {
    Ledger host = ledger("a.test", atFirstLimit);
    ConversationCopy copy = host.conversation(ID);
    Delta late = delta(copy.version(), copy.hash(), insert(0, "!"));

    apply(host, 2, command().setOrder(Order.newBuilder().setDelta(late.bytes()).setKeyTimeMs(NOW)));

    assertThat(copy.version()).isEqualTo(1_000_001);
  }

  /** The hash is what release 0.2.0 makes of these edits, after loading the same document. */
  @Test
  void editsThatTheSecondReleaseLoggedKeepTheirVersions() {
    Ledger host = ledger("a.test", crowded);
    ConversationCopy copy = host.conversation(ID);
    order(host, 2, delta(copy.version(), copy.hash(), insert(0, "x".repeat(4000))));
    typeOfflineUnderSecondRelease(host, 1);
    typeOfflineUnderSecondRelease(host, 2);

    assertThat(HexFormat.of().formatHex(copy.hash().toByteArray()))
        .isEqualTo("f3ece2cf935142640fd4cd8eb5531647e59e19059adfc723fac3dd4a1acbd23e");
  }

  @Test
  void aWriterWhoCarriesOnAfterTheUpgradeIsRebasedRightly() throws Refusal {
    Ledger host = ledger("a.test", crowded);
    ConversationCopy copy = host.conversation(ID);
    order(host, 2, delta(copy.version(), copy.hash(), insert(0, "x".repeat(4000))));
    typeOfflineUnderSecondRelease(host, 1);
    Delta last = typeOfflineUnderSecondRelease(host, 2);
    Conversation loaded = Conversation.load(host.documents().of(copy).save());
    List<Op> ops = List.of(insert(3900, "!"));
    Delta next =
        Delta.of(last.writer(), 101, last.baseVersion(), last.baseHash(), last.link(), ops);

    order(host, Stored.FORMAT, next);

    loaded.order(next, NOW, NOW);
    assertThat(copy.hash()).isEqualTo(loaded.hash());
  }

  @Test
  void aHostLoadsItsOwnMisplacedEdit() throws Exception {
    Ledger host = ledger("a.test", crowded);
    append(host, 1, 2, NOW + 1);
    host.cache().flushOldest();

    Ledger restarted = ledger("a.test");
    assertThat(restarted.documents().of(restarted.conversation(ID)).text(MESSAGE))
        .isEqualTo("he!llo");
  }

  @Test
  void aFollowerTakesAMisplacedEditFromBeforeItWasInStep() throws Exception {
    Ledger follower = ledger("b.test", crowded);

    append(follower, 1, 2, NOW - 1);

    assertThat(shown(follower)).isEqualTo("he!llo");
  }

  @Test
  void aFollowerInStepTakesANewOneOnlyOnItsOperatorsWord() throws Exception {
    Ledger follower = ledger("b.test", crowded);
    append(follower, 0, 0, NOW - 1);
    assertThat(shown(follower)).isEqualTo("!hello");

    append(follower, 1, 2, NOW + 1);
    assertThatThrownBy(() -> shown(follower)).isInstanceOf(Documents.FailedCheck.class);

    apply(follower, Stored.FORMAT, command().setResume(true));
    assertThat(shown(follower)).isEqualTo("!h!ello");
  }

  @Test
  void aFollowerTakesNoBackdatedMoveOfItsOwnUsersEdit() throws Exception {
    Ledger follower = ledger("b.test", crowded);
    ConversationCopy copy = follower.conversation(ID);
    Delta invitation = delta(copy.version(), copy.hash(), new Op.SetParticipant(BOB, Role.EDITOR));
    append(follower, Stored.FORMAT, copy, Entry.of(invitation, invitation.ops(), NOW - 1));
    Delta typed =
        Delta.of(
            new WriterId(BOB, 1),
            1,
            copy.version(),
            copy.hash(),
            ByteString.EMPTY,
            List.of(insert(1, "!")));
    Hold.Builder hold = Hold.newBuilder().setDelta(typed.bytes()).setSeenVersion(copy.version());
    apply(follower, Stored.FORMAT, command().setHold(hold));

    append(follower, Stored.FORMAT, copy, Entry.of(typed, List.of(insert(2, "!")), NOW - 1));

    assertThatThrownBy(() -> shown(follower)).isInstanceOf(Documents.FailedCheck.class);
    apply(follower, Stored.FORMAT, command().setResume(true));
    assertThat(shown(follower)).isEqualTo("he!llo");
  }

  /** A hundred letters on one base, behind another writer's letter. Returns the last. */
  private static Delta typeOfflineUnderSecondRelease(Ledger host, int round) {
    ConversationCopy copy = host.conversation(ID);
    long base = copy.version();
    ByteString baseHash = copy.hash();
    order(host, 2, delta(base, baseHash, insert(0, "b")));
    WriterId offline = new WriterId(ANN, 10_000_000L + round);
    Delta delta = Delta.of(offline, 1, base, baseHash, ByteString.EMPTY, List.of(insert(39, "a")));
    order(host, 2, delta);
    for (int number = 2; number <= 100; number++) {
      List<Op> ops = List.of(insert(number * 39, "a"));
      delta = Delta.of(offline, number, base, baseHash, delta.link(), ops);
      order(host, 2, delta);
    }
    return delta;
  }

  private static void order(Ledger host, int format, Delta delta) {
    Order.Builder order =
        Order.newBuilder().setDelta(delta.bytes()).setTimeMs(NOW).setKeyTimeMs(NOW);
    apply(host, format, command().setOrder(order));
  }

  private static String shown(Ledger ledger) throws Documents.FailedCheck {
    ConversationCopy copy = ledger.conversation(ID);
    while (ledger.documents().advance(copy)) {
      // Checks it all, as a reader would.
    }
    return ledger.documents().of(copy).text(MESSAGE);
  }

  private static void append(Ledger ledger, int typedAt, int savedAt, long timeMillis)
      throws Refusal {
    ConversationCopy copy = ledger.conversation(ID);
    Delta delta = delta(copy.version(), copy.hash(), insert(typedAt, "!"));
    append(ledger, Stored.FORMAT, copy, Entry.of(delta, List.of(insert(savedAt, "!")), timeMillis));
  }

  private static Command.Builder command() {
    return Command.newBuilder().setConversation(ID);
  }

  /** With a store that holds the document, and nothing before it. */
  private Ledger ledger(String domain, ByteString saved) {
    Conversation document = Conversation.load(saved);
    ConversationRow row =
        ConversationRow.newBuilder()
            .setFormat(2)
            .setVersion(document.version())
            .setHash(document.hash())
            .setDocumentVersion(document.version())
            .build();
    store.write(
        new Store.Batch()
            .put(Keys.CONVERSATION.of(ID), row.toByteArray())
            .put(Keys.DOCUMENT.of(ID), saved.toByteArray()));
    return ledger(domain);
  }

  private static void grow(Conversation document, int versions) throws Refusal {
    while (document.version() < versions) {
      document.order(delta(document.version(), document.hash(), new Op.SetAttribute("n", "1")), 1);
    }
  }

  private static Delta delta(long base, ByteString hash, Op... ops) {
    return Delta.of(new WriterId(ANN, base + 1), 1, base, hash, ByteString.EMPTY, List.of(ops));
  }
}
