package org.lattice.domain.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.document.Delta;
import org.lattice.document.Entry;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.document.WriterId;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Cut;
import org.lattice.domain.proto.LedgerProto.LeadersHead;
import org.lattice.domain.proto.LedgerProto.Order;
import org.lattice.domain.proto.LedgerProto.Stop;
import org.lattice.platform.Store;

/** Log entries in a domain that has been restored. */
class RestoredLedgerTest extends LedgerStory {
  private static final String ID = "a.test/pad";
  private static final String ANN = "ann@a.test";

  @Test
  void aHeadThatWasReadBeforeARecoveryCutItsBranchMakesNobodyDiverge() {
    Ledger host = restored("a.test");
    ConversationCopy copy = host.conversation(ID);
    for (int i = 0; i < 3; i++) {
      apply(host, 1, command().setOrder(Order.newBuilder().setDelta(next(copy).bytes())));
    }
    LeadersHead.Builder head =
        LeadersHead.newBuilder()
            .setVersion(3)
            .setHash(copy.hash())
            .setAppliedIndex(host.appliedIndex());
    Cut.Builder cut = Cut.newBuilder().setGoodVersion(1).setBadVersion(3).setBadHash(copy.hash());

    apply(host, 3, command().setStop(Stop.newBuilder().setCut(cut)));
    apply(host, 3, command().setLeadersHead(head));

    assertThat(copy.version()).isEqualTo(1);
    assertThat(host.divergences().conversations()).isEmpty();
    apply(host, 3, command().setLeadersHead(head.setAppliedIndex(host.appliedIndex())));
    assertThat(host.divergences().conversations()).containsExactly(ID);
  }

  @Test
  void versionsThatTheSecondReleaseFollowedKeepTheirBareNumbers() throws Exception {
    Ledger follower = restored("b.test");
    ConversationCopy copy = follower.conversation(ID);

    for (int format : List.of(2, 2, 3)) {
      Delta delta = next(copy);
      append(follower, format, copy, Entry.of(delta, delta.ops(), NOW));
    }

    assertThat(follower.cache().restores().firstAmbiguous(copy)).isEqualTo(3);
  }

  private Ledger restored(String domain) {
    store.write(new Store.Batch().put(Keys.RESTORED.of(), Keys.NOTHING));
    Ledger ledger = ledger(domain);
    ledger.open(0);
    return ledger;
  }

  private static Command.Builder command() {
    return Command.newBuilder().setConversation(ID);
  }

  private static Delta next(ConversationCopy copy) {
    WriterId writer = new WriterId(ANN, copy.version() + 1);
    List<Op> ops = List.of(new Op.SetParticipant(ANN, Role.OWNER));
    return Delta.of(writer, 1, copy.version(), copy.hash(), ByteString.EMPTY, ops);
  }
}
