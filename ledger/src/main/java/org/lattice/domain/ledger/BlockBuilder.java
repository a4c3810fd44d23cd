package org.lattice.domain.ledger;

import com.google.common.collect.Streams;
import java.util.List;
import java.util.function.Consumer;
import org.lattice.domain.schedule.ScopedLoop;
import org.lattice.platform.Worker;
import org.lattice.protocol.Segment;

/**
 * Joins, compresses and checks the tails of copies that are about to be written, away from the
 * loop. The copies go on changing meanwhile, and any may be written without waiting for it.
 */
final class BlockBuilder {
  private final ScopedLoop loop;
  private final Worker aside;
  private final JoinChecks checks;
  private boolean busy;

  BlockBuilder(ScopedLoop loop, Worker aside, JoinChecks checks) {
    this.checks = checks;
    this.loop = loop;
    this.aside = aside;
  }

  boolean isBusy() {
    return busy;
  }

  /** Afterwards, each tail that has not been written since holds its blocks. */
  void build(List<ConversationCopy> copies, Consumer<List<ConversationCopy>> done) {
    List<Tail.Joining> joinings = copies.stream().map(copy -> copy.tail.startJoining()).toList();
    List<Consumer<Segment>> ahead = copies.stream().map(checks::ahead).toList();
    busy = true;
    aside.submit(
        () -> Streams.forEachPair(joinings.stream(), ahead.stream(), Tail.Joining::join),
        loop.guard(
            () -> {
              busy = false;
              joinings.forEach(Tail.Joining::finish);
              done.accept(copies);
            }),
        failure -> {
          throw failure;
        });
  }
}
