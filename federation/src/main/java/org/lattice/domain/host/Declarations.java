package org.lattice.domain.host;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.lattice.document.Levels;
import org.lattice.domain.ledger.DomainLevels;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.LeaderTerm;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.link.PeerChannel;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Row;

/** Logs the rule levels that peers declare, so that every node decides a wish alike. */
public final class Declarations implements Ledger.Listener {
  private static final int ROWS_PER_PAGE = 256;

  private final LeaderTerm term;
  private final Ledger ledger;

  /** By peer, the last in this term. */
  private final Map<String, Integer> heard = new HashMap<>();

  public Declarations(LeaderTerm term) {
    this.term = term;
    this.ledger = term.ledger();
  }

  /** A packet has come. */
  public void heard(PeerChannel link) {
    int level = Math.min(link.level(), Levels.NEWEST);
    Integer before = heard.put(link.peer(), level);
    if (before == null || before != level) {
      log(link.peer(), level, before == null);
    }
  }

  @Override
  public void applied(Command command) {
    if (command.getRaisedFormat() != 0) {
      term.loop().execute(() -> heard.forEach((peer, level) -> log(peer, level, false)));
    }
  }

  /** {@code first} says that no other level of the peer can be on its way into the log. */
  private void log(String peer, int level, boolean first) {
    if (DomainLevels.own(ledger.format()) == Levels.FIRST) {
      return;
    }
    if (first && DomainLevels.of(ledger.store(), peer) == level) {
      reviewInvited(peer);
    } else {
      term.rounds()
          .add(Stored.write(DomainLevels.declared(peer, level)), () -> reviewInvited(peer));
    }
  }

  /** Of those who were invited before their domain's level was known. */
  private void reviewInvited(String peer) {
    byte[] prefix = Keys.AWAITS_LEVEL.of(peer);
    List<Row> rows = new ArrayList<>();
    ledger
        .store()
        .scan(
            prefix,
            Keys.end(prefix),
            (key, _) -> {
              String conversation = Keys.name(key, prefix.length);
              String address = Keys.name(key, Keys.AWAITS_LEVEL.of(peer, conversation).length);
              byte[] review = Keys.REVIEW.of(ledger.appliedIndex(), conversation, address);
              rows.add(Stored.put(review, ByteString.EMPTY));
              rows.add(Stored.delete(key));
              return rows.size() < ROWS_PER_PAGE;
            });
    if (!rows.isEmpty()) {
      term.rounds().add(Stored.write(rows), () -> reviewInvited(peer));
    }
  }
}
