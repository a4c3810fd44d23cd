package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.document.Conversation;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.program.Change;
import org.lattice.domain.program.Outcome;
import org.lattice.protocol.proto.ClientProto.Closed;
import org.lattice.protocol.proto.ClientProto.ServerMessage;

/** Bob leaves while the host is away. His server holds that, and shuts him out at once. */
class HeldDepartureTest extends CallStory {
  @Test
  void heStaysOutWhileTheDocumentCatchesUpWithTheCopy() {
    assertThat(read()).isEqualTo("ok");
    leave();
    typeUpTo(3000);
    federation.heal(B);

    Ledger ledger = requireNonNull(nodeOf(BOB).domain().services()).ledger();
    ConversationCopy copy = ledger.conversation(PAD);
    federation.await("the copy has his departure", () -> copy.outbox().isEmpty());
    Conversation document = ledger.documents().of(copy);

    assertThat(document.role(BOB)).isNotNull();
    assertThat(ledger.access().admits(copy, document, BOB)).isFalse();
    assertThat(answer(post(BOB, "k", "late"))).isEqualTo("not_found");
  }

  @Test
  void aDepartureFromABackupDeniesNothingUntilTheHostIsHeard() {
    leave();
    ByteString backup = backUp(B);
    federation.heal(B);
    federation.await("he has left", () -> alice.document().role(BOB) == null);
    save(new Op.SetParticipant(BOB, Role.EDITOR));
    federation.runFor(ofSeconds(3));
    Outcome first = await(post(BOB, "k", "back"));
    federation.linkDown(B);
    federation.domain(B).restore(backup, 3);

    assertThat(answer(post(BOB, "k", "back"))).isEqualTo("unavailable");
    assertThat(read()).isEqualTo("unavailable");
    RawClient bob = open(BOB, pad());
    federation.runFor(ofSeconds(3));

    federation.heal(B);
    federation.runFor(ofSeconds(20));
    assertThat(await(post(BOB, "k", "back"))).isEqualTo(first);
    assertThat(closings(bob)).isEmpty();
    assertThat(bob.received(ServerMessage::hasSnapshot)).hasSize(1);
  }

  @Test
  void onceItIsHeardADepartureCountsAtOnceAgain() {
    federation.domain(B).restore(backUp(B), 3);
    federation.runFor(ofSeconds(20));
    leave();

    assertThat(answer(post(BOB, "k", "late"))).isEqualTo("not_found");
    RawClient bob = open(BOB, pad());
    federation.runFor(ofSeconds(1));
    assertThat(closings(bob)).containsExactly(Closed.Cause.NOT_FOUND);
  }

  private void leave() {
    federation.linkDown(B);
    Change departure = new Change.Plain(List.of(new Op.RemoveParticipant(BOB)));
    assertThat(await(write(BOB, "leave").apply(PAD, departure))).isInstanceOf(Outcome.Held.class);
  }

  private String read() {
    return answer(reads(BOB).document(PAD, Conversation::version));
  }
}
