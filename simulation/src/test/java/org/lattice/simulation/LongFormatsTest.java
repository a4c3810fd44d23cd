package org.lattice.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.type;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;
import org.lattice.client.SaveState;
import org.lattice.document.Attributes;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Round;

/** A format of a long message is a few bytes to send, and as much work as a large paste. */
class LongFormatsTest {
  private static final int PASTE = 240_000;

  private final Federation federation = Federation.of(1, "a.test");

  @Test
  void longFormatsThatArriveTogetherAreLoggedOneInARound() {
    OpenConversation pad = federation.user("alice@a.test").create("pad", ">", List.of());
    for (int i = 0; i < 3; i++) {
      type(pad, "x".repeat(PASTE));
    }
    federation.await("the text is saved", () -> pad.saveState() == SaveState.SAVED);
    List<Long> ordersByRound = new ArrayList<>();
    requireNonNull(federation.domain("a.test").leader().domain().services())
        .ledger()
        .listen(
            new Ledger.Listener() {
              @Override
              public void applying(Round round) {
                ordersByRound.add(
                    round.getCommandsList().stream().filter(Command::hasOrder).count());
              }
            });

    long message = pad.document().messageId(0);
    for (int i = 0; i < 8; i++) {
      Attributes colour = Attributes.of("colour", Integer.toString(i));
      pad.edit(editor -> editor.format(message, 0, 3 * PASTE, colour));
    }
    federation.await("the formats are saved", () -> pad.saveState() == SaveState.SAVED);

    assertThat(ordersByRound).contains(1L).allMatch(orders -> orders <= 1);
  }
}
