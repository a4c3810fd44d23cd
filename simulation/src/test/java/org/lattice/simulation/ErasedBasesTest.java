package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.domain.proto.RecordsProto.BlankingRow.Stage.DROPPED;
import static org.lattice.protocol.proto.ErasureProto.ErasureState.ERASED;
import static org.lattice.protocol.proto.ErasureProto.ErasureState.KEPT;
import static org.lattice.simulation.User.FIRST_MESSAGE;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.lattice.document.Attributes;
import org.lattice.document.Controls;
import org.lattice.document.Delta;
import org.lattice.document.Levels;
import org.lattice.document.Op;
import org.lattice.document.Step;
import org.lattice.document.VisibleEdit;
import org.lattice.document.WriterId;
import org.lattice.domain.ledger.Erasures;
import org.lattice.domain.program.Change;
import org.lattice.domain.program.Outcome;
import org.lattice.domain.program.Successor;
import org.lattice.domain.program.Write;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ClientProto.ServerMessage;
import org.lattice.protocol.proto.ClientProto.Update;
import org.lattice.protocol.proto.ErasureProto.MessageChoice;

/** Edits and repeats whose base lies in the span of an erased message, and so has no hash. */
final class ErasedBasesTest extends ErasureStory {
  @Override
  boolean erasesMessages() {
    return true;
  }

  @Test
  void whatIsTypedDuringACatchUpOverTheSpanIsSaved() {
    hold(C, PAD);
    var resume = pad().setVersion(alice.version()).setHash(alice.hash());
    typeUpTo(alice.version() + 5);
    eraseSecret();
    awaitStates(ERASED, ERASED, KEPT);

    String token = federation.account(CAROL).token();
    RawClient device = new RawClient(federation, CAROL, nodeOf(CAROL), token, Levels.SECOND);
    device.request(ClientMessage.newBuilder().setOpen(resume));
    federation.runFor(ofSeconds(2));
    Update first = device.received(ServerMessage::hasUpdate).getFirst().getUpdate();
    long base = first.getVersion();
    Op typed = new Op.Edit(FIRST_MESSAGE, List.of(new Step.Insert(0, "!", Attributes.NONE)));
    var writer = new WriterId(CAROL, 1);
    device.submit(
        PAD, Delta.of(writer, 1, base, first.getHash(), ByteString.EMPTY, List.of(typed)));
    federation.runFor(ofSeconds(3));

    assertThat(device.received(ServerMessage::hasRefused)).isEmpty();
    assertThat(User.text(alice)).startsWith("!");
  }

  @Test
  void aHeldOrRefusedEditGetsItsFirstAnswerAfterTheScrub() {
    long locked = write(ALICE, "rules").messageId();
    assertThat(answer(post(ALICE, "rules", "rules"))).isEqualTo("ok");
    save(Controls.lock(locked, true));
    federation.runFor(ofSeconds(3));
    long base = alice.version();
    Change typing = edit(base, locked, 0, "x");
    Change deleting = edit(base, locked, 1, "");
    assertThat(answer(write(BOB, "typed").apply(PAD, typing))).isEqualTo("forbidden");
    assertThat(answer(write(BOB, "deleted").apply(PAD, deleting))).isEqualTo("forbidden");
    eraseSecret();
    Erasures atB = requireNonNull(nodeOf(BOB).domain().services()).ledger().erasures();
    federation.await(
        "Bob's server may scrub",
        () -> Stream.ofNullable(atB.ofMessages(PAD)).anyMatch(row -> row.getStage() == DROPPED));
    federation.linkDown(B);
    assertThat(await(write(BOB, "held").apply(PAD, insertAt(base, 0))))
        .isInstanceOf(Outcome.Held.class);

    federation.runFor(ofSeconds(150));
    assertThat(traces(B)).isEmpty();

    assertThat(await(write(BOB, "held").apply(PAD, insertAt(base, 0))))
        .isInstanceOf(Outcome.Held.class);
    assertThat(answer(write(BOB, "typed").apply(PAD, typing))).isEqualTo("forbidden");
    assertThat(answer(write(BOB, "deleted").apply(PAD, deleting))).isEqualTo("forbidden");
    assertThat(answer(write(BOB, "held").apply(PAD, insertAt(base, 1)))).isEqualTo("key_reused");
    assertThat(answer(write(BOB, "typed").apply(PAD, edit(base, locked, 0, "y"))))
        .isEqualTo("key_reused");
    federation.heal(B);
    federation.runFor(ofSeconds(60));
    assertThat(User.text(alice)).isEqualTo("?>");
  }

  @Test
  void aSuccessorsRepeatGetsItsFirstAnswerAfterTheScrub() {
    Outcome first = await(carryOn());
    eraseSecret();
    awaitErased();

    assertThat(await(carryOn())).isEqualTo(first);
  }

  private CompletableFuture<Outcome> carryOn() {
    SimulatedNode node = nodeOf(ALICE);
    var caller = new Write.Caller(ALICE, federation.account(ALICE).token(), "key", 60_000);
    var wish = new Successor.Wish(PAD, null, null, null);
    return new Successor(node.domain(), node.process(), caller, wish, SuccessorTest.AT_ONCE).run();
  }

  private static Change edit(long base, long message, int deleted, String text) {
    return new Change.Edit(
        base, message, List.of(new VisibleEdit.Splice(0, deleted, text, Attributes.NONE)));
  }

  private void eraseSecret() {
    var choice = MessageChoice.newBuilder().addIds(write(BOB, "the secret").messageId());
    var _ = await(erasure(ALICE).messages(choice.build(), true));
  }
}
