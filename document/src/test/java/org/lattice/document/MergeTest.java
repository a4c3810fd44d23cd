package org.lattice.document;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.document.Host.ALICE;
import static org.lattice.document.Host.BOB;
import static org.lattice.document.Host.ROOT;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What two people see after editing at once. The host orders Alice's deltas first. */
final class MergeTest {
  private static final Attributes BOLD = Attributes.of("bold", "1");

  private final Host host = Host.withText("");
  private final Editor alice = host.open(ALICE);
  private final Editor bob = host.open(BOB);

  MergeTest() throws Exception {}

  private void start(String text) throws Exception {
    alice.type(0, text);
    assertEveryoneSees(text);
  }

  private void assertEveryoneSees(String text) throws Exception {
    alice.deliverAll();
    bob.sync();
    alice.receiveAll();
    host.restart();
    assertThat(host.text()).isEqualTo(text);
    assertThat(List.of(alice.local.contentHash(), bob.local.contentHash()))
        .containsOnly(host.conversation.contentHash());
  }

  @Test
  void inOneGapTheLaterDeltaGoesLeft() throws Exception {
    start("[]");
    alice.type(1, "first");
    bob.type(1, "second");
    assertEveryoneSees("[secondfirst]");
  }

  @Test
  void wordsTypedAtOnceDoNotInterleave() throws Exception {
    for (int i = 0; i < 3; i++) {
      alice.type(i, "cat".substring(i, i + 1));
      bob.type(i, "dog".substring(i, i + 1));
      alice.deliver();
      bob.deliver();
    }
    assertEveryoneSees("dogcat");
  }

  @Test
  void aDeleteSparesWhatItsWriterDidNotSee() throws Exception {
    start("abcd");
    alice.type(2, "new");
    bob.erase(0, 4);
    assertEveryoneSees("new");
    assertThat(host.history.getLast().ops())
        .containsExactly(Host.edit(new Step.Delete(0, 2), new Step.Delete(3, 2)));
  }

  @Test
  void textDeletedTwiceGoesOnce() throws Exception {
    start("abcdef");
    alice.erase(1, 3);
    bob.erase(2, 3);
    assertEveryoneSees("af");
  }

  @Test
  void deletingAMessageKeepsConcurrentTypingAndReplies() throws Exception {
    start("old");
    alice.type(3, "new");
    alice.send(alice.local.addMessage(2, ROOT));
    bob.send(bob.local.deleteMessage(ROOT));
    assertEveryoneSees("new");
    assertThat(host.conversation.messages())
        .extracting(MessageInfo::deleted)
        .containsExactly(true, false);
  }

  @Test
  void theLaterFormatWinsForOneAttributeOfOneItem() throws Exception {
    start("abc");
    alice.send(alice.local.format(ROOT, 0, 2, Attributes.of(Map.of("bold", "1", "link", "x"))));
    bob.format(1, 2, "link", "y");
    assertEveryoneSees("abc");
    assertThat(bob.local.spans(ROOT))
        .containsExactly(
            new Span("a", BOLD.with(Attributes.of("link", "x"))),
            new Span("b", BOLD.with(Attributes.of("link", "y"))),
            new Span("c", Attributes.of("link", "y")));
  }

  @Test
  void aFormatMasksOthersOnlyUntilItsOwnVersionArrives() throws Exception {
    start("a");
    alice.format(0, 1, "link", "before");
    alice.deliver();
    bob.format(0, 1, "link", "own");
    bob.deliver();
    alice.format(0, 1, "link", "after");
    alice.deliver();

    for (String expected : List.of("own", "own", "after")) {
      bob.receive();
      assertThat(bob.local.attributesAt(ROOT, 0).get("link")).isEqualTo(expected);
    }
  }

  @Test
  void ownMessagesTakeTheHostsOrderAndTime() throws Exception {
    bob.send(bob.local.addMessage(20, ROOT));
    alice.send(alice.local.addMessage(10, ROOT));
    alice.deliver();
    bob.receive();
    assertThat(bob.local.messages()).extracting(MessageInfo::id).containsExactly(ROOT, 10L, 20L);
    assertThat(requireNonNull(bob.local.message(20)).timeMillis()).isZero();

    assertEveryoneSees("");
    assertThat(bob.local.message(20))
        .isEqualTo(new MessageInfo(20, ROOT, BOB, host.conversation.keyTimeMillis(), false));
  }

  @Test
  void emojiNextToEmojiCountAsOneItemForEachCodePoint() throws Exception {
    String flag = "🇯🇵";
    String family = "👨\u200D👩\u200D👧";
    start("😀😁" + flag + family + "!");
    assertThat(bob.local.length(ROOT)).isEqualTo(10);

    alice.type(1, "😂"); // All three faces share their first UTF-16 unit.
    bob.erase(0, 1);
    bob.format(0, 8, "bold", "1");

    assertEveryoneSees("😂😁" + flag + family + "!");
    assertThat(host.conversation.spans(ROOT))
        .containsExactly(
            new Span("😂", Attributes.NONE),
            new Span("😁" + flag + family, BOLD),
            new Span("!", Attributes.NONE));
  }
}
