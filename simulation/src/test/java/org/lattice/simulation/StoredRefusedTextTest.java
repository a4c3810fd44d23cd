package org.lattice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;
import org.lattice.document.Attributes;
import org.lattice.document.Delta;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.document.Step;
import org.lattice.document.WriterId;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.program.RefusedTexts;
import org.lattice.domain.proto.LedgerProto.KeptRow;

class StoredRefusedTextTest extends Story {
  @Test
  void rowsThatHoldTextAndNoDeltaAreListedWhole() {
    store(1, "kept ");
    store(2, "text");

    assertThat(federation.domain(B).call(domain -> new RefusedTexts(domain, BOB).list()).texts())
        .extracting(RefusedTexts.Text::text)
        .containsExactly("kept text");
  }

  @Test
  void oneWritersTextOfSeveralPagesIsReadAndDiscardedInParts() {
    StringBuilder typed = new StringBuilder();
    for (int number = 1; number <= 40; number++) {
      String text = "%04d ".formatted(number).repeat(50_000);
      Op insert = new Op.Edit(1, List.of(new Step.Insert(typed.length(), text, Attributes.NONE)));
      ByteString hash = ByteString.copyFrom(new byte[32]);
      ByteString previous = number == 1 ? ByteString.EMPTY : hash.substring(16);
      Delta delta = Delta.of(new WriterId(BOB, 7), number, 1, hash, previous, List.of(insert));
      store(7, number, KeptRow.newBuilder().setDelta(delta.bytes()));
      typed.append(text);
    }
    store(6, 1, KeptRow.newBuilder().setText("before "));
    store(8, 1, KeptRow.newBuilder().setText("after"));

    StringBuilder read = new StringBuilder();
    for (boolean more = true; more; ) {
      var page = federation.domain(B).call(domain -> new RefusedTexts(domain, BOB).list());
      assertThat(page.texts().stream().mapToInt(text -> text.text().length()).sum())
          .isBetween(1, 4_500_000);
      for (RefusedTexts.Text text : page.texts()) {
        read.append(text.text());
        federation.domain(B).call(domain -> new RefusedTexts(domain, BOB).discard(text.id()));
      }
      more = page.more();
    }

    assertThat(read.toString().equals("before " + typed + "after")).isTrue();
    assertThat(federation.domain(B).call(domain -> new RefusedTexts(domain, BOB).list()).texts())
        .isEmpty();
  }

  @Test
  void aRefusedDeltaThatOnlySetsALinkKeepsItsAddress() {
    OpenConversation alice = startPad(BOB);
    awaitSaved(alice);
    OpenConversation bob = federation.user(BOB).open(PAD);
    awaitText(bob, ">");
    federation.linkDown(A);
    alice.edit(edit -> edit.setParticipant(BOB, Role.READER));
    bob.edit(
        edit -> edit.format(User.FIRST_MESSAGE, 0, 1, Attributes.of("link", "https://x.test")));
    federation.runFor(Duration.ofSeconds(2));
    federation.heal(A);
    converge();

    assertThat(federation.domain(B).call(domain -> new RefusedTexts(domain, BOB).list()).texts())
        .extracting(RefusedTexts.Text::text)
        .containsExactly("https://x.test");
  }

  private void store(long number, String text) {
    store(7, number, KeptRow.newBuilder().setText(text));
  }

  private void store(long writer, long number, KeptRow.Builder row) {
    ByteString value = row.setConversation(PAD).setWriter(writer).build().toByteString();
    var write = Stored.write(Stored.put(Keys.KEPT.of(BOB, PAD, writer, number), value));
    federation.domain(B).call(domain -> domain.call(live -> live.leadership().request(write)));
  }
}
