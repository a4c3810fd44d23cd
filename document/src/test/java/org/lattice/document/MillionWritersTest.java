package org.lattice.document;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.lattice.document.Host.ALICE;
import static org.lattice.document.Host.BOB;
import static org.lattice.document.Host.ROOT;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Random;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Rebases in a conversation that has had about 2^20 writers. */
final class MillionWritersTest {
  private static final Op RETITLE = new Op.SetAttribute("title", "status");
  private static final String TEXT = "0123456789".repeat(400);

  private static ByteString fewer = ByteString.EMPTY;
  private static ByteString crowded = ByteString.EMPTY;

  @BeforeAll
  static void crowd() throws Exception {
    Conversation conversation = Host.withText(TEXT).conversation;
    addWriters(conversation, (1 << 20) - 1);
    fewer = conversation.save();
    addWriters(conversation, 1 << 20);
    crowded = conversation.save();
  }

  @Test
  void aWarmDocumentRebasesAsOneThatWasJustLoaded() throws Exception {
    Conversation warm = Conversation.load(crowded);
    Random random = new Random(1);
    for (int round = 1; round <= 2; round++) {
      Conversation loaded = Conversation.load(warm.save());
      long base = warm.version();
      ByteString baseHash = warm.hash();
      StringBuilder typed = new StringBuilder(warm.text(ROOT));
      loaded.replay(warm.order(delta(warm, Host.edit(Host.insert(0, "b"))), 0));
      ByteString link = ByteString.EMPTY;
      for (int number = 1; number <= 200; number++) {
        int at = 1 + random.nextInt(typed.length());
        typed.insert(at, "a");
        List<Op> ops = List.of(Host.edit(Host.insert(at, "a")));
        Delta offline =
            Delta.of(new WriterId(ALICE, 100 + round), number, base, baseHash, link, ops);
        link = offline.link();
        loaded.replay(warm.order(offline, 0));
      }

      assertThat(warm.text(ROOT)).isEqualTo("b" + typed);
    }
  }

  @Test
  void aMisplacedEditIsReplayedOnlyIfExcused() throws Exception {
    Conversation document = Conversation.load(crowded);
    Entry misplaced =
        entry(
            document,
            Host.edit(Host.insert(1, "x"), new Step.Delete(0, 2)),
            Host.edit(Host.insert(2, "x"), new Step.Delete(1, 1), new Step.Delete(1, 1)));

    assertRefused(Refusal.BAD_ENTRY, () -> document.replay(misplaced));
    document.replay(misplaced, () -> true);

    assertThat(document.text(ROOT)).startsWith("01x246789");
  }

  @Test
  void nothingButAPlaceIsExcused() throws Exception {
    Conversation document = Conversation.load(crowded);
    Op typed = Host.edit(Host.insert(1, "x"), new Step.Delete(0, 2));
    for (Op recorded :
        List.of(
            Host.edit(Host.insert(1, "y"), new Step.Delete(0, 2)),
            Host.edit(Host.insert(1, "x"), new Step.Delete(0, 3)),
            Host.edit(Host.insert(1, "x")),
            new Op.RemoveParticipant(BOB))) {
      Entry forged = entry(document, typed, recorded);
      assertRefused(Refusal.BAD_ENTRY, () -> document.replay(forged, () -> true));
    }
    Op pastTheEnd = Host.edit(Host.insert(TEXT.length(), "x"), new Step.Delete(0, 2));
    Entry forged = entry(document, typed, pastTheEnd);
    assertRefused(Refusal.DOES_NOT_FIT, () -> document.replay(forged, () -> true));
  }

  @Test
  void withFewerWritersNothingIsExcused() throws Exception {
    Conversation document = Conversation.load(fewer);
    Entry misplaced =
        entry(document, Host.edit(Host.insert(1, "x")), Host.edit(Host.insert(2, "x")));

    assertRefused(Refusal.BAD_ENTRY, () -> document.replay(misplaced, () -> true));
  }

  private static Entry entry(Conversation document, Op typed, Op recorded) throws Refusal {
    return Entry.of(delta(document, typed), List.of(recorded), document.keyTimeMillis());
  }

  private static void addWriters(Conversation conversation, int count) throws Refusal {
    while (conversation.writers.count() < count) {
      var _ = conversation.order(delta(conversation, RETITLE), 0);
    }
  }

  private static Delta delta(Conversation document, Op op) {
    WriterId writer = new WriterId(BOB, 1000 + document.version());
    return Delta.of(writer, 1, document.version(), document.hash(), ByteString.EMPTY, List.of(op));
  }

  private static void assertRefused(String code, ThrowingCallable call) {
    assertThatExceptionOfType(Refusal.class).isThrownBy(call).returns(code, Refusal::code);
  }
}
