package org.lattice.domain.ledger;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.document.Conversation;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Order;
import org.lattice.domain.proto.LedgerProto.Round;
import org.lattice.domain.schedule.ScopedLoop;
import org.lattice.domain.setup.Settings;
import org.lattice.platform.Store;
import org.lattice.platform.simulated.MemoryStore;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.protocol.testing.ScriptedHistory;
import org.lattice.trust.testing.TestFederation;

class OutdatedDocumentsTest {
  private static final String ID = "a.test/long";
  private static final String ANN = "ann@a.test";

  private final TestFederation trust = new TestFederation(1);
  private final MemoryStore store = MemoryStore.opened();
  private final ScriptedHistory history =
      new ScriptedHistory(ID, trust::keyring, () -> 1234).create(ANN, ">", List.of());

  @Test
  void aLongHostedDocumentIsRebuiltBeforeAnyEditNeedsIt() {
    storeAsAnEarlierRelease();

    Ledger upgraded = ledger();
    upgraded.open(1);

    assertThat(upgraded.conversation(ID).document).isNull();
    assertThat(upgraded.conversation(ID).unchecked()).isZero();
    Conversation stored = Conversation.load(Stored.wrap(storedDocument()));
    assertThat(stored.content()).isEqualTo(history.document().content());
    assertThat(stored.authorships()).isEqualTo(history.document().authorships());
  }

  private void storeAsAnEarlierRelease() {
    Round.Builder round = Round.newBuilder().setFormat(1);
    for (int version = 1; version <= OutdatedDocuments.LONG_VERSIONS; version++) {
      if (version > 1) {
        history.type(ANN, "x");
      }
      Order.Builder order =
          Order.newBuilder().setDelta(history.at(version).entry().delta().bytes()).setTimeMs(1234);
      round.addCommands(Command.newBuilder().setConversation(ID).setOrder(order));
    }
    Ledger earlier = ledger();
    earlier.apply(1, round.build().toByteArray());
    byte[] document = storedDocumentOf(earlier);
    document[0] = 3;
    store.write(new Store.Batch().put(Keys.DOCUMENT.of(ID), document));
  }

  private byte[] storedDocumentOf(Ledger ledger) {
    ledger.cache().putAway(ledger.conversation(ID));
    return storedDocument();
  }

  private byte[] storedDocument() {
    return requireNonNull(store.get(Keys.DOCUMENT.of(ID))).clone();
  }

  private Ledger ledger() {
    return new Ledger(
        Settings.of("a.test", 0, List.of("ws://node0")),
        new ScopedLoop(new Scheduler(1).newProcess("node")),
        (_, _, _) -> {},
        store,
        trust.keyring("a.test"),
        _ -> {});
  }
}
