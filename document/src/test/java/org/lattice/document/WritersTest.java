package org.lattice.document;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.lattice.document.Host.ALICE;
import static org.lattice.document.Host.BOB;
import static org.lattice.document.Host.ROOT;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Conversations with very many writers. */
final class WritersTest {
  private static final Op RETITLE = new Op.SetAttribute("title", "status");

  private final Host host = Host.withText("hello");

  WritersTest() throws Exception {}

  @Test
  void aPackedWriterGoesOnWhereItStopped() throws Exception {
    Editor bob = host.open(BOB);
    Delta once = host.delta(BOB, RETITLE);
    host.order(once);
    for (int round = 0; round < 4; round++) {
      bob.type(round, Integer.toString(round));
      bob.sync();
      for (int i = 0; i < 5000; i++) {
        host.submit(ALICE, RETITLE);
      }
      if (round % 2 == 1) {
        host.restart();
      }
    }

    assertThat(host.text()).isEqualTo("0123hello");
    assertThat(host.conversation.content()).isEqualTo(host.follower.content());
    assertThat(host.conversation.lastVersion(once.writer())).isEqualTo(3);
    assertRefused(Refusal.BAD_SEQUENCE, once);
  }

  @Test
  void aSaveHoldsAnAddressOnceHoweverManyWritersItHas() throws Exception {
    String bot = "b".repeat(60) + "@a.example";
    host.submit(ALICE, new Op.SetParticipant(bot, Role.EDITOR));
    for (int i = 0; i < 5000; i++) {
      host.submit(i % 100 == 0 ? BOB : bot, RETITLE);
    }
    ByteString saved = host.conversation.save();

    assertThat(saved.size()).isLessThan(5000 * bot.length() / 2);
    assertThat(Conversation.load(saved).writers.countOf(bot)).isEqualTo(4950);
    assertThat(Conversation.load(saved).save()).isEqualTo(saved);
  }

  @Test
  void aSaveHasTheWritersAsTheyWereWhenItBegan() throws Exception {
    Editor packed = host.open(BOB);
    packed.type(0, "a");
    packed.sync();
    for (int i = 0; i < 5000; i++) {
      host.submit(ALICE, RETITLE);
    }
    Editor recent = host.open(BOB);
    recent.type(0, "b");
    recent.sync();
    ByteString atOnce = host.conversation.startSave(false).encode();
    Save slow = host.conversation.startSave(false);

    for (Editor editor : List.of(packed, recent)) {
      editor.type(0, "c");
      editor.sync();
    }
    for (int i = 0; i < 5000; i++) {
      host.submit(ALICE, RETITLE);
    }

    assertThat(slow.encode()).isEqualTo(atOnce);
  }

  @Test
  void anAuthorPastTheLimitStopsNobodyElseAndCanStillTidyUp() throws Exception {
    host.submit(ALICE, new Op.SetParticipant("carol@c.example", Role.EDITOR));
    while (host.conversation.writers.countOf(ALICE) < Limits.WRITERS_PER_AUTHOR) {
      order(ALICE, RETITLE);
    }
    assertThat(host.conversation.weight()).isLessThan(60L * Limits.WRITERS_PER_AUTHOR);
    assertRefused(Refusal.TOO_LARGE, host.delta(ALICE, RETITLE));
    assertRefused(Refusal.TOO_LARGE, host.delta(ALICE, new Op.RemoveParticipant("no@a.example")));

    Conversation reloaded = Conversation.load(host.conversation.save());
    Delta stale = host.deltaAt(2, BOB, Host.edit(Host.insert(5, "!")));
    reloaded.replay(host.conversation.order(stale, 0));
    assertThat(reloaded.content()).isEqualTo(host.conversation.content());
    order(ALICE, Host.edit(new Step.Delete(0, 1)));
    assertRefused(Refusal.TOO_LARGE, host.delta(ALICE, Host.edit(new Step.Delete(0, 1))));
    order(ALICE, Host.edit(new Step.Delete(1, 5)), new Op.DeleteMessage(ROOT));
    order(ALICE, new Op.RemoveParticipant("carol@c.example"));
    order(ALICE, new Op.SetParticipant(BOB, Role.OWNER));
    order(ALICE, new Op.RemoveParticipant(ALICE));

    assertThat(host.text()).isEmpty();
    assertThat(host.conversation.participants()).containsOnlyKeys(BOB);
  }

  /** Without the follower and the history, which would fill the heap. */
  private void order(String author, Op... ops) throws Refusal {
    var _ = host.conversation.order(host.delta(author, ops), 0);
  }

  private void assertRefused(String code, Delta delta) {
    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(() -> host.conversation.order(delta, 0))
        .returns(code, Refusal::code);
  }
}
