package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;
import org.lattice.client.SaveState;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Op;
import org.lattice.document.WriterId;
import org.lattice.domain.budget.Budget;
import org.lattice.protocol.proto.ClientProto.ClientMessage;
import org.lattice.protocol.proto.ClientProto.Open;
import org.lattice.protocol.proto.ClientProto.ServerMessage;

/** Eve's own conversations nearly fill her share of a small heap. She has no part in Alice's. */
class StrangersDeltaTest {
  private static final String EVE = "eve@a.test";
  private static final Budget BUDGET = new Budget(48 << 20);

  private final Federation federation =
      new Federation(
          1,
          new Federation.Options(
              settings -> settings.withBudget(BUDGET), Federation.Options.PRODUCTION.replica()),
          List.of("a.test"));
  private final RawClient eve = new RawClient(federation, EVE);

  @BeforeEach
  void fillHerShare() {
    create("alice@a.test", "large", 6);
    for (int i = 0; i < 4; i++) {
      Open.Builder open = Open.newBuilder().setConversation(create(EVE, "own" + i, 2));
      eve.request(ClientMessage.newBuilder().setOpen(open));
      federation.runFor(ofSeconds(1));
    }
  }

  @Test
  void aDeltaToANameThatDoesNotExistIsRefused() {
    expectRefusal("a.test/nothing");
  }

  @Test
  void soIsOneToALargeConversationOfOthers() {
    expectRefusal("a.test/large");
  }

  private void expectRefusal(String id) {
    List<Op> ops = List.of(new Op.AddMessage(7, 0));
    // On version 1, so that it does not create the name.
    ByteString base = Conversation.firstHash(id);
    eve.submit(id, Delta.of(new WriterId(EVE, 1), 1, 1, base, ByteString.EMPTY, ops));
    federation.runFor(ofSeconds(5));
    assertThat(eve.received(ServerMessage::hasDeferred)).isEmpty();
    assertThat(eve.received(ServerMessage::hasRefused)).hasSize(1);
  }

  private String create(String author, String name, int pastes) {
    User user = federation.user(author);
    OpenConversation pad = user.create(name, ">", List.of());
    for (int i = 0; i < pastes; i++) {
      User.type(pad, "x".repeat(240_000));
      federation.await("it is saved", () -> pad.saveState() == SaveState.SAVED);
    }
    user.client().disconnect();
    federation.runFor(ofSeconds(1));
    return pad.id();
  }
}
