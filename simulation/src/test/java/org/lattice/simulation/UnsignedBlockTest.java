package org.lattice.simulation;

import static java.time.Duration.ofMinutes;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;
import org.lattice.document.Role;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.ConversationRow;
import org.lattice.platform.Store;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Version;

/** Release 0.3.0 could cut an author's signature off a block whose start it kept. */
class UnsignedBlockTest extends ShardStory {
  @Test
  void aFollowerGivesTheSignatureBackSoThatANewcomerCanFollow() {
    OpenConversation alice = start(idIn(RIGHT, 0), BOB);
    awaitSaved(alice);
    OpenConversation bob = federation.user(BOB).open(alice.id());
    User.type(bob, "kept");
    awaitSaved(bob);
    converge();
    for (SimulatedNode node : sharded.nodes()) {
      dropSignatures(requireNonNull(node.domainOf(alice.id()).services()).ledger(), alice.id());
    }
    ByteString backup = sharded.call(_ -> sharded.backUp(sharded.leader()));
    sharded.restore(backup, SimulatedDomain.NODES);
    federation.runFor(ofMinutes(1));

    federation.enrol(CAROL);
    alice.edit(editor -> editor.setParticipant(CAROL, Role.EDITOR));
    awaitSaved(alice);

    assertThat(User.text(federation.user(CAROL).open(alice.id()))).contains("kept");
    assertThat(new Sharing(federation, alice.id()).rows(ALICE, Keys.HOLE)).isZero();
  }

  private static void dropSignatures(Ledger ledger, String id) {
    ledger.cache().flushAll();
    Store.Batch batch = new Store.Batch();
    ledger
        .store()
        .scan(
            Keys.BLOCK.of(id),
            Keys.end(Keys.BLOCK.of(id)),
            (key, row) -> {
              Segment block = Stored.segment(Stored.wrap(row));
              List<Version> bare =
                  block.versions().stream()
                      .map(one -> new Version(one.number(), one.entry(), one.hash(), null))
                      .toList();
              var unsigned = new Segment(id, block.outline().afterHash(), bare, block.head());
              batch.put(key, unsigned.bytes().toByteArray());
              return true;
            });
    byte[] key = Keys.CONVERSATION.of(id);
    var row = Stored.parse(ConversationRow.parser(), requireNonNull(ledger.store().get(key)));
    ledger.store().write(batch.put(key, row.toBuilder().setRetreatIndex(1).build().toByteArray()));
  }
}
