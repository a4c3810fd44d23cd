package org.lattice.domain.recovery;

import static java.util.Objects.requireNonNull;

import java.util.HashSet;
import java.util.Set;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.LeaderTerm;
import org.lattice.domain.ledger.Seam;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.ledger.Timekeeper;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Cut;
import org.lattice.domain.proto.LedgerProto.Stop;

/**
 * Moves hosted conversations onto a later branch. That takes two log entries, a cut and then a
 * {@link Seam}, between which the history does not verify. So the second is stored before the first
 * is logged, and any leader finishes the move, whatever has become of the follower.
 */
final class Cuts {
  private final LeaderTerm term;
  private final Timekeeper time;
  private final Set<String> underWay = new HashSet<>();

  Cuts(LeaderTerm term, Timekeeper time) {
    this.term = term;
    this.time = time;
    for (String id : Stored.names(term.ledger().store(), Keys.SEAM.of())) {
      byte[] row = requireNonNull(term.ledger().store().get(Keys.SEAM.of(id)));
      finish(Stored.parse(Command.parser(), row), () -> {});
    }
  }

  boolean isIdle() {
    return underWay.isEmpty();
  }

  boolean isUnderWay(String conversation) {
    return underWay.contains(conversation);
  }

  /** The branch must part from the copy. */
  void move(ConversationCopy copy, Branch branch, Runnable done) {
    String id = copy.id();
    Command seam = branch.crossing(term.ledger().domain(), time);
    Cut.Builder cut =
        Cut.newBuilder()
            .setGoodVersion(branch.partsAfter(copy))
            .setBadVersion(copy.version())
            .setBadHash(copy.hash());
    underWay.add(id);
    term.rounds().add(Stored.write(Stored.put(Keys.SEAM.of(id), seam.toByteString())));
    term.rounds()
        .add(
            Command.newBuilder().setConversation(id).setStop(Stop.newBuilder().setCut(cut)).build(),
            () -> finish(seam, done));
  }

  private void finish(Command seam, Runnable done) {
    String id = seam.getConversation();
    underWay.add(id);
    term.rounds().add(seam);
    term.rounds()
        .add(
            Stored.write(Stored.delete(Keys.SEAM.of(id))),
            () -> {
              underWay.remove(id);
              done.run();
            });
  }
}
