package org.lattice.domain.follow;

import static org.lattice.domain.schedule.Nanos.MILLI;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.lattice.domain.ledger.Book;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Office;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.link.Link;
import org.lattice.domain.link.Links;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.schedule.Alarm;
import org.lattice.protocol.Segment;
import org.lattice.protocol.proto.FederationProto.ListRequest;
import org.lattice.protocol.proto.FederationProto.Packet;

/**
 * After a restore from backup, gets this domain's newer history back from its followers. They hold
 * it under our own signatures, so they can withhold it but not change it. No conversation takes
 * edits until every trusted domain has reported, so no version is given out twice.
 */
public final class Recovery implements Ledger.Listener {
  private static final long LOOK_NANOS = 100 * MILLI;
  private static final int LIST_WHILE_LACKS_BELOW = 4096;

  private final Office office;
  private final Links links;
  private final Holding holding;
  private final Alarm look;
  private final Map<String, Witness> witnesses = new LinkedHashMap<>();
  private boolean active;

  /** One follower's report: its list, page by page, and the history that the list shows we lack. */
  private final class Witness {
    final Fetcher fetcher;
    final Question question;
    String after = "";
    boolean listed;
    boolean logged;

    Witness(Link link) {
      fetcher = new Fetcher(office, link, office.ledger().domain(), holding, _ -> {});
      question = new Question(office.loop(), link);
    }

    void askForMore() {
      if (!listed && !question.isOpen() && fetcher.missing() < LIST_WHILE_LACKS_BELOW) {
        question.ask(ListRequest.newBuilder().setRecoverAfter(after));
      }
    }
  }

  public Recovery(Office office, Links links, Holding holding) {
    this.office = office;
    this.links = links;
    this.holding = holding;
    this.look = new Alarm(office.loop(), this::look);
    this.active = office.ledger().isRecovering();
    if (active) {
      look.after(0);
    }
  }

  /** Any domain may have joined any conversation since the backup, so each waits for them all. */
  public boolean takesEdits() {
    return !active;
  }

  public List<String> unreported() {
    return active ? office.ledger().unreported() : List.of();
  }

  public void receive(Link link, Packet packet) {
    Witness witness = witnesses.get(link.peer());
    if (witness == null) {
      return;
    }
    if (packet.hasListing() && witness.question.answeredBy(packet.getListing())) {
      for (var head : packet.getListing().getHeadsList()) {
        if (witness.fetcher.announced(head, false)) {
          witness.after = head.getConversation();
        }
      }
      witness.listed = !packet.getListing().getMore();
      witness.askForMore();
    }
    packet.getHistoriesList().forEach(witness.fetcher::history);
    if (packet.getSignerInfosCount() > 0) {
      witness.fetcher.signersArrived();
    }
  }

  public void back(Link link) {
    Witness witness = witnesses.get(link.peer());
    if (witness != null) {
      witness.question.askAgain();
      witness.fetcher.back();
    }
  }

  @Override
  public void appended(Book book, Segment segment) {
    if (book.hosted()) {
      witnesses.values().forEach(witness -> witness.fetcher.appended(book));
    }
  }

  @Override
  public void misfit(Book book) {
    if (book.hosted()) {
      witnesses.values().forEach(witness -> witness.fetcher.misfit(book));
    }
  }

  /** The recovery ends when its row goes, whether we or an operator deleted it. */
  @Override
  public void applied(Command command) {
    if (active && !office.ledger().isRecovering()) {
      active = false;
      witnesses.values().forEach(this::dismiss);
      witnesses.clear();
    }
  }

  private void look() {
    if (!active) {
      return;
    }
    List<String> unreported = unreported();
    for (String peer : unreported) {
      Witness witness = witnesses.computeIfAbsent(peer, _ -> new Witness(links.to(peer)));
      witness.askForMore();
      if (witness.listed && witness.fetcher.missing() == 0 && !witness.logged) {
        witness.logged = true;
        office.rounds().add(Stored.write(Stored.put(Keys.RECOVERY.of(peer), ByteString.EMPTY)));
      }
    }
    if (unreported.isEmpty()) {
      office.rounds().add(Stored.write(Stored.delete(Keys.RECOVERY.of())));
    } else {
      look.after(LOOK_NANOS);
    }
  }

  private void dismiss(Witness witness) {
    witness.question.withdraw();
    witness.fetcher.reset();
  }
}
