package org.lattice.domain.follow;

import static org.lattice.domain.schedule.Nanos.MILLI;

import com.google.protobuf.ByteString;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.lattice.document.Blanks;
import org.lattice.document.Names;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Documents;
import org.lattice.domain.ledger.LeaderTerm;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Need;
import org.lattice.domain.ledger.SignerGate;
import org.lattice.domain.link.PeerChannel;
import org.lattice.domain.schedule.BackgroundWork;
import org.lattice.platform.Alarm;
import org.lattice.protocol.Segment;
import org.lattice.protocol.proto.FederationProto.SignedHead;

/**
 * Keeps hosts honest. A few times a second it takes a followed conversation that has changed,
 * checks it in full, and shows its signed head to other members. A host that gave them different
 * histories has then signed the evidence.
 */
public final class Comparisons implements Ledger.Listener {
  private static final long GAP_NANOS = 500 * MILLI;
  private static final int MOST_WAITING = 4096;
  private static final int MEMBERS_ASKED = 2;
  private static final int MOST_HEAD_BYTES = 2048;
  private static final int FAVOURS_PER_HEAD = 8;

  private final LeaderTerm term;
  private final SignerGate signerGate;
  private final BackgroundWork background;
  private final Function<String, PeerChannel> fellows;
  private final Predicate<String> confirmed;
  private final Forks forks;
  private final Alarm alarm;
  private final LinkedHashSet<String> changed = new LinkedHashSet<>();
  private boolean checking;

  public Comparisons(
      LeaderTerm term,
      SignerGate signerGate,
      BackgroundWork background,
      Function<String, PeerChannel> fellows,
      Predicate<String> confirmed) {
    this.confirmed = confirmed;
    this.term = term;
    this.signerGate = signerGate;
    this.background = background;
    this.fellows = fellows;
    this.forks = new Forks(term, signerGate, background);
    this.alarm = new Alarm(term.loop(), this::next);
  }

  @Override
  public void appended(ConversationCopy copy, Segment segment) {
    if (!copy.hosted() && changed.size() < MOST_WAITING && changed.add(copy.id()) && !checking) {
      alarm.within(GAP_NANOS);
    }
  }

  public void receive(PeerChannel link, SignedHead theirs) {
    if (theirs.getSerializedSize() > MOST_HEAD_BYTES
        || !Names.isConversation(theirs.getConversation())
        || !term.ledger().holds(theirs.getConversation())
        || !link.grants(FAVOURS_PER_HEAD)) {
      return;
    }
    ByteString signer = theirs.getProof().getSigner();
    if (signerGate.find(signer) != null) {
      compare(link, theirs);
    } else {
      // A host could otherwise hide a fork by signing each branch with a key of its own.
      link.out().addSignerRequests(signer);
      term.loop().schedule(2 * link.timeoutNanos(), () -> compare(link, theirs));
    }
  }

  private void compare(PeerChannel link, SignedHead theirs) {
    ConversationCopy copy = term.ledger().conversation(theirs.getConversation());
    long version = theirs.getVersion();
    if (!copy.hosted()
        && !copy.forked()
        && !copy.isBorrowed()
        && version > 0
        && version <= copy.version()
        && !Blanks.agree(term.ledger().histories().hashAt(copy, version), theirs.getHash())) {
      // A copy that its host has not confirmed may be a branch that a restore gave up. Its head
      // would stop those who have what the host has now.
      boolean answers = copy.stop() == null && confirmed.test(copy.id());
      forks.examine(
          copy,
          new Forks.Conflict(theirs, version, theirs.getHash()),
          forked -> {
            if (answers) {
              link.out().addComparisons(headAfter(forked, version - 1));
            }
          });
    }
  }

  private void next() {
    String conversation = changed.removeFirst();
    checking = true;
    term.ledger().readAhead().with(Need.document(conversation), () -> startCheck(conversation));
  }

  private void startCheck(String conversation) {
    background.add(() -> check(term.ledger().conversation(conversation)), this::checked);
  }

  private boolean check(ConversationCopy copy) {
    if (!term.ledger().documents().mayAdvance(copy, () -> startCheck(copy.id()))) {
      return false;
    }
    try {
      if (term.ledger().documents().advance(copy)) {
        return true;
      }
      show(copy);
    } catch (Documents.FailedCheck failure) {
      term.rounds().add(failure.remedy());
    }
    return checked();
  }

  private boolean checked() {
    checking = false;
    if (!changed.isEmpty()) {
      alarm.within(GAP_NANOS);
    }
    return false;
  }

  private void show(ConversationCopy copy) {
    List<String> others =
        term.ledger().documents().of(copy).domains().stream()
            .filter(domain -> !domain.equals(copy.host()) && !domain.equals(term.ledger().domain()))
            .filter(term.ledger()::trusts)
            .sorted()
            .toList();
    // A stand-in proves nothing, and release 0.5.0 would take it for the proof of a fork.
    if (others.isEmpty() || copy.isBorrowed() || Blanks.isStandIn(copy.hash())) {
      return;
    }
    int start = term.loop().random().nextInt(others.size());
    for (int i = 0; i < Math.min(MEMBERS_ASKED, others.size()); i++) {
      PeerChannel link = fellows.apply(others.get((start + i) % others.size()));
      if (link.isConnected()) {
        link.out().addComparisons(headAfter(copy, copy.version() - 1));
      } else if (!link.isLost()) {
        changed.add(copy.id()); // The link is still being opened.
      }
    }
  }

  private SignedHead headAfter(ConversationCopy copy, long version) {
    return Screening.head(term.ledger().histories().after(copy, version));
  }
}
