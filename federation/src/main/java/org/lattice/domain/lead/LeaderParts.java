package org.lattice.domain.lead;

import java.util.function.Consumer;
import org.lattice.domain.follow.Bundles;
import org.lattice.domain.follow.FetchParts;
import org.lattice.domain.follow.WaitingHistory;
import org.lattice.domain.host.Publisher;
import org.lattice.domain.inner.Arrivals;
import org.lattice.domain.inner.HomeLink;
import org.lattice.domain.ledger.LeaderTerm;
import org.lattice.domain.ledger.SignerGate;
import org.lattice.domain.ledger.Signing;
import org.lattice.domain.ledger.Timekeeper;
import org.lattice.domain.proto.LedgerProto.Note;
import org.lattice.domain.schedule.BackgroundWork;
import org.lattice.domain.shard.Neighbours;
import org.lattice.platform.Worker;

/**
 * What a leader's work with other domains runs on.
 *
 * @param nodes takes a note for every node, this one included
 */
record LeaderParts(
    LeaderTerm term,
    SignerGate signerGate,
    Signing signing,
    Timekeeper time,
    BackgroundWork background,
    Worker aside,
    Publisher.Term publishing,
    Arrivals arrivals,
    Consumer<Note.Builder> nodes) {
  HomeLink homeLink(Neighbours neighbours, HomeLink.User user) {
    return new HomeLink(term, time, neighbours, publishing, user);
  }

  /** In place of the leader before. */
  Arrivals listen(Neighbours neighbours) {
    neighbours.inner().listen(arrivals);
    return arrivals;
  }

  /** A leader calls it once. */
  FetchParts fetching() {
    return new FetchParts(
        new WaitingHistory(term), new Bundles.Room(), signerGate, time, background);
  }
}
