package org.lattice.simulation.field;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.FIRST_MESSAGE;
import static org.lattice.simulation.User.text;
import static org.lattice.simulation.User.type;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;
import org.lattice.client.Unsaved;
import org.lattice.document.Attributes;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Limits;
import org.lattice.document.Op;
import org.lattice.document.Refusal;
import org.lattice.document.Step;
import org.lattice.document.WriterId;
import org.lattice.simulation.Story;
import org.lattice.simulation.User;

/** Field case 9, for writers on the host and on a follower. */
class MisfitTest extends Story {
  private final OpenConversation alice = startPad(BOB);

  @ParameterizedTest
  @ValueSource(strings = {ALICE, BOB})
  void eachIsRefusedWithAReasonAndLeavesNoTrace(String address) {
    User user = federation.user(address);
    OpenConversation open = user.open(PAD);
    ByteString hash = open.hash();
    Op valid = insertAt(1);

    assertThat(refusal(user, 1, hash, insertAt(2))).isEqualTo(Refusal.DOES_NOT_FIT);
    assertThat(refusal(user, 2, hash, valid)).isEqualTo(Refusal.BAD_BASE);
    assertThat(refusal(user, Limits.VERSIONS, hash, valid)).isEqualTo(Refusal.BAD_BASE);
    assertThat(refusal(user, 1, Conversation.firstHash(PAD), valid)).isEqualTo(Refusal.BAD_BASE);
    assertThat(refusal(user, 1, hash, valid, new Op.DeleteMessage(7)))
        .isEqualTo(Refusal.NO_MESSAGE);
    assertThat(refusal(user, 1, hash, new Op.AddMessage(FIRST_MESSAGE, 0)))
        .isEqualTo(Refusal.DUPLICATE_MESSAGE);

    assertThat(checker.history(PAD).head()).isEqualTo(1);
    assertThat(text(federation.user(address).open(PAD))).isEqualTo(">");
    type(open, "fine");
    awaitText(alice, ">fine");
  }

  @ParameterizedTest
  @ValueSource(strings = {ALICE, BOB})
  void aRefusalStandsOnceTheDeltaWouldFit(String address) {
    User user = federation.user(address);
    OpenConversation open = user.open(PAD);
    Unsaved early = delta(user, 1, open.hash(), new Op.DeleteMessage(7));
    assertThat(answer(user, early).refusals).containsExactly(Refusal.NO_MESSAGE);
    open.edit(edit -> edit.addMessage(7, 0));
    awaitSaved(open);
    powerCycle(A, ofSeconds(1));

    assertThat(answer(federation.user(address), early).refusals)
        .containsExactly(Refusal.NO_MESSAGE);
  }

  private String refusal(User user, long base, ByteString hash, Op... ops) {
    return String.join(",", answer(user, delta(user, base, hash, ops)).refusals);
  }

  private Told answer(User user, Unsaved unsaved) {
    Told told = new Told();
    user.client().resend(unsaved, told);
    federation.await("an answer", () -> told.saved + told.refusals.size() > 0);
    return told;
  }

  private static Unsaved delta(User user, long base, ByteString hash, Op... ops) {
    WriterId writer = new WriterId(user.address(), user.client().newId());
    return new Unsaved(
        PAD, List.of(Delta.of(writer, 1, base, hash, ByteString.EMPTY, List.of(ops))));
  }

  private static Op insertAt(int position) {
    return new Op.Edit(FIRST_MESSAGE, List.of(new Step.Insert(position, "!", Attributes.NONE)));
  }
}
