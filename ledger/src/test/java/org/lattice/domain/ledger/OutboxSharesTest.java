package org.lattice.domain.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.document.Delta;
import org.lattice.document.Op;
import org.lattice.document.WriterId;
import org.lattice.domain.budget.Budget;
import org.lattice.domain.budget.Commons;
import org.lattice.platform.simulated.Scheduler;

class OutboxSharesTest {
  private final Commons commons = new Commons();
  private final Scheduler scheduler = new Scheduler(1);

  @Test
  void anAccountHasOneShareOfAllTheNodesOutboxes() {
    OutboxShares first = newShard();
    OutboxShares second = newShard();

    long held = fill(first, "b.test", "ann@a.test") + fill(second, "c.test", "ann@a.test");

    // It is new in each conversation, which allows half as much again.
    assertThat(held).isBetween(48L << 20, 49L << 20);
    assertThat(fill(second, "c.test", "ben@a.test")).isGreaterThan(24L << 20);
  }

  private OutboxShares newShard() {
    long bytes = Budget.USUAL.outbox().totalBytes();
    return new OutboxShares(
        Budget.USUAL, commons.join("outbox", bytes, scheduler.newProcess("shard")));
  }

  private static long fill(OutboxShares shares, String host, String author) {
    ConversationCopy copy = new ConversationCopy(host + "/pad", "a.test", shares);
    Delta delta =
        Delta.of(
            new WriterId(author, 1),
            1,
            copy.version(),
            copy.hash(),
            ByteString.EMPTY,
            List.of(new Op.DeleteMessage(1)));
    long bytes = 0;
    for (; shares.refusal(copy, delta) == null; bytes += OutboxShares.weight(delta)) {
      shares.added(host, delta);
    }
    return bytes;
  }
}
