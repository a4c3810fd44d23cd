package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.type;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;
import org.lattice.document.Conversation;
import org.lattice.domain.inbox.InboxQuery;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.program.Inbox;
import org.lattice.domain.program.Outcome;
import org.lattice.domain.program.Write;
import org.lattice.domain.service.Services;
import org.lattice.platform.Store;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ClientProto.Closed;
import org.lattice.protocol.proto.ClientProto.Open;
import org.lattice.protocol.proto.ClientProto.ServerMessage;

/** A stored document that does not load stands for any bug in the work on one conversation. */
class FailedStepTest extends CallStory {
  private static final String OTHER = "a.test/other";
  private static final InboxQuery QUERY = new InboxQuery("", null, "", 10);

  private final OpenConversation other = federation.user(ALICE).create("other", ">", List.of(BOB));

  @Test
  void aReaderThatThrowsFailsOnlyItsCall() {
    SimulatedNode node = nodeOf(BOB);
    List<RuntimeException> faults = node.process().surviveFaults();

    assertFails(
        node.domain()
            .read(
                _ -> {
                  throw new ArithmeticException();
                }));

    assertThat(faults).singleElement().isInstanceOf(ArithmeticException.class);
    assertThat(answer(reads(BOB).document(PAD, Conversation::version))).isEqualTo("ok");
  }

  @Test
  void aCallsLaterStepFailsOnlyThatCall() {
    spoilPad(B);

    assertFails(reads(BOB).document(PAD, Conversation::version));

    assertThat(answer(reads(BOB).document(OTHER, Conversation::version))).isEqualTo("ok");
  }

  @Test
  void aListingFailsOnlyItsCall() {
    spoilPad(B);

    assertFails(new Inbox(nodeOf(BOB).domain(), BOB).list(QUERY));

    assertThat(answer(reads(BOB).document(OTHER, Conversation::version))).isEqualTo("ok");
  }

  @Test
  void aConversationThatCannotBeShownIsClosedAndItsConnectionGoesOn() {
    spoilPad(B);

    RawClient bob = open(BOB, pad());
    bob.request(ClientMessage.newBuilder().setOpen(Open.newBuilder().setConversation(OTHER)));
    federation.runFor(ofSeconds(5));

    assertThat(closings(bob)).containsExactly(Closed.Cause.TOO_MANY);
    assertThat(bob.received(ServerMessage::hasSnapshot)).hasSize(1);
    assertThat(bob.isClosed()).isFalse();
  }

  @Test
  void checksInTheBackgroundGoOnToOtherConversations() {
    List<RuntimeException> faults = spoilPad(B);

    OpenConversation again = federation.user(ALICE).open(PAD);
    federation.await("it is open", () -> again.version() > 0);
    for (int i = 0; i < 3000; i++) {
      type(again, "x");
      type(other, "x");
      federation.runFor(ofMillis(20));
    }
    federation.runFor(ofSeconds(30));

    assertThat(faults).isNotEmpty();
    assertThat(services(nodeOf(BOB)).ledger().conversation(OTHER).unchecked()).isLessThan(2048);
  }

  @Test
  void aHostThatCannotLoadOneConversationTakesAPeersEditsToAnother() {
    List<RuntimeException> faults = spoilPad(A);

    var stuck = post(BOB, "stuck", "waits");
    federation.await("the host has tried it", () -> !faults.isEmpty());
    Write write = write(BOB, "other");

    assertThat(await(write.apply(OTHER, message(write, 0, "hi"))))
        .isInstanceOf(Outcome.Saved.class);
    assertThat(await(stuck)).isInstanceOf(Outcome.Held.class);
  }

  @Test
  void aPeersPacketThatThrowsEndsOnlyItsConnection() {
    List<RuntimeException> faults = spoilPad(A);
    Store store = services(federation.domain(A).leader()).ledger().store();
    byte[] key = Keys.CONVERSATION.of(PAD);
    byte[] row = requireNonNull(store.get(key));
    store.write(new Store.Batch().put(key, new byte[] {-1}));

    var _ = post(BOB, "stuck", "waits");
    federation.await("the host has tried it", () -> !faults.isEmpty());
    store.write(new Store.Batch().put(key, row));
    Write write = write(BOB, "other");

    assertThat(await(write.apply(OTHER, message(write, 0, "hi"))))
        .isInstanceOf(Outcome.Saved.class);
  }

  /** Returns the faults that the domain's leader survives. */
  private List<RuntimeException> spoilPad(String domain) {
    RawClient bob = open(BOB, pad());
    typeUpTo(200);
    federation.runFor(ofSeconds(3));
    bob.request(ClientMessage.newBuilder().setClose(PAD));
    alice.close();
    for (SimulatedNode node : federation.domain(domain).nodes()) {
      await(node.domain().inspector().read(PAD, Conversation::version));
    }
    federation.runFor(ofMinutes(3));
    for (SimulatedNode node : federation.domain(domain).nodes()) {
      Store store = services(node).ledger().store();
      assertThat(store.get(Keys.DOCUMENT.of(PAD))).isNotNull();
      store.write(new Store.Batch().put(Keys.DOCUMENT.of(PAD), new byte[] {99}));
      node.process().surviveFaults();
    }
    return federation.domain(domain).leader().process().surviveFaults();
  }

  private static Services services(SimulatedNode node) {
    return requireNonNull(node.domain().services());
  }

  private void assertFails(CompletableFuture<?> call) {
    federation.await("the call is answered", call::isDone);
    assertThat(call.exceptionNow()).isInstanceOf(IllegalStateException.class);
  }
}
