package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.document.WriterId;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.program.Change;
import org.lattice.domain.program.Outcome;
import org.lattice.domain.program.Write;
import org.lattice.platform.Store;
import org.lattice.protocol.proto.ClientProto.Closed;
import org.lattice.protocol.proto.ClientProto.ServerMessage;

/** One who does not take part learns nothing of a conversation, and one who is removed no more. */
class OutsidersTest extends CallStory {
  private static final String NOTHING = "a.test/nothing";

  @ParameterizedTest
  @ValueSource(strings = {"eve@a.test", "eve@b.test"})
  void anOpenIsAnsweredAlikeWhateverVersionItNames(String eve) {
    typeUpTo(5);
    List<RawClient> tries =
        List.of(
            open(eve, pad().setVersion(5)),
            open(eve, pad().setVersion(6)),
            open(eve, pad().setConversation(NOTHING).setVersion(5)));
    federation.runFor(ofSeconds(5));
    assertThat(tries)
        .allSatisfy(one -> assertThat(closings(one)).containsExactly(Closed.Cause.NOT_FOUND));
  }

  @Test
  void aStrangerIsNotToldHowFarACopyHasCaughtUp() {
    federation.account("eve@b.test");
    federation.linkDown(B);
    RawClient eve = open("eve@b.test", pad());
    RawClient bob = open(BOB, pad());
    typeUpTo(20_000);
    setRelay(35, 0.5);
    federation.heal(B);
    federation.await("eve is answered", () -> !closings(eve).isEmpty());

    assertThat(bob.received(message -> message.getStatus().getTarget() > 0)).isNotEmpty();
    assertThat(eve.received(message -> message.getStatus().getTarget() > 0)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {PAD, NOTHING})
  void aStrangersDeltaThroughAFollowerIsRefusedWhetherOrNotTheNameExists(String conversation) {
    RawClient eve = new RawClient(federation, "eve@b.test");
    WriterId writer = new WriterId("eve@b.test", 1);
    List<Op> ops = List.of(new Op.AddMessage(7, 0));
    eve.submit(
        conversation,
        Delta.of(writer, 1, 0, Conversation.firstHash(conversation), ByteString.EMPTY, ops));
    federation.runFor(ofSeconds(5));

    assertThat(eve.received(ServerMessage::hasDeferred)).isEmpty();
    assertThat(eve.received(ServerMessage::hasRefused))
        .extracting(message -> message.getRefused().getCode())
        .containsExactly("not_participant");
  }

  @ParameterizedTest
  @ValueSource(strings = {ANN, BOB})
  void aRefusedKeyDoesNotLetOneWhoWasRemovedMeasureTheText(String writer) {
    Write first = write(writer, "k");
    Change reply = message(first, 12_345, "x");
    assertThat(answer(first.apply(PAD, reply))).isEqualTo("no_message");
    save(new Op.RemoveParticipant(writer));
    federation.runFor(ofSeconds(1));
    typeUpTo(5);
    federation.runFor(ofSeconds(3));

    assertThat(List.of(insertAt(5, 0), insertAt(5, 99), insertAt(6, 0)))
        .extracting(probe -> answer(write(writer, "k").apply(PAD, probe)))
        .containsOnly("not_found");
    assertThat(answer(write(writer, "k").apply(PAD, reply))).isEqualTo("no_message");
  }

  /** Release 0.2.0 noted the request only in its kept text, which its author could discard. */
  @ParameterizedTest
  @ValueSource(strings = {ANN, BOB})
  void aRefusalOfAnUnknownRequestAnswersEveryOneAlike(String writer) {
    save(new Op.SetParticipant(writer, Role.READER));
    federation.runFor(ofSeconds(3));
    Outcome first = await(write(writer, "k").apply(PAD, insertAt(2, 0)));
    assertThat(first).isInstanceOf(Outcome.Refused.class);
    List.of(Keys.KEPT, Keys.REFUSED_LINK).forEach(table -> empty(table, writer));
    save(new Op.RemoveParticipant(writer));
    federation.runFor(ofSeconds(1));
    typeUpTo(5);
    federation.runFor(ofSeconds(3));

    assertThat(List.of(insertAt(2, 0), insertAt(2, 99), insertAt(5, 0), insertAt(6, 0)))
        .extracting(request -> await(write(writer, "k").apply(PAD, request)))
        .containsOnly(first);
  }

  private void empty(Keys table, String address) {
    for (SimulatedNode node : federation.domain(Names.domainOf(address)).nodes()) {
      Store store = requireNonNull(node.domain().services()).ledger().store();
      Store.Batch batch = new Store.Batch();
      store.scan(
          table.of(),
          Keys.end(table.of()),
          (key, _) -> {
            batch.delete(key);
            return true;
          });
      store.write(batch);
    }
  }

  @Test
  void aReaderWhoResumedAtTheHeadIsSentEverythingUpToTheRemoval() {
    RawClient bob = open(BOB, pad().setVersion(1).setHash(alice.hash()));
    federation.await("bob resumes", () -> !bob.received(ServerMessage::hasResumed).isEmpty());
    federation.linkDown(B);
    typeUpTo(4);
    save(new Op.RemoveParticipant(BOB));
    federation.runFor(ofSeconds(8));
    federation.heal(B);
    federation.await("bob is removed", () -> !closings(bob).isEmpty());

    assertThat(closings(bob)).containsExactly(Closed.Cause.REMOVED);
    assertThat(changes(bob)).isEqualTo(4);
  }

  @Test
  void aReaderWhoIsStillResumingIsSentEverythingUpToTheRemovalAndNoMore() {
    ByteString first = alice.hash();
    typeUpTo(3000);
    RawClient ann = open(ANN, pad().setVersion(1).setHash(first));
    ann.leaveUnread(2 << 20);
    federation.await("ann resumes", () -> !ann.received(ServerMessage::hasResumed).isEmpty());
    save(new Op.RemoveParticipant(ANN));
    federation.runFor(ofSeconds(1));
    typeUpTo(3010);
    ann.leaveUnread(0);
    federation.await("ann is removed", () -> !closings(ann).isEmpty());

    assertThat(changes(ann)).isEqualTo(3000);
  }

  private static int changes(RawClient client) {
    return client.received(ServerMessage::hasUpdate).stream()
        .mapToInt(message -> message.getUpdate().getChangesCount())
        .sum();
  }
}
