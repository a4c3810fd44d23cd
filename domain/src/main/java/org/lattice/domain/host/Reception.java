package org.lattice.domain.host;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.lattice.document.Delta;
import org.lattice.document.Names;
import org.lattice.domain.ledger.Book;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Office;
import org.lattice.domain.ledger.Refusals;
import org.lattice.domain.link.Link;
import org.lattice.domain.link.Links;
import org.lattice.domain.schedule.Allowance;
import org.lattice.domain.schedule.Batcher;
import org.lattice.protocol.Leaves;
import org.lattice.protocol.Segment;
import org.lattice.protocol.proto.FederationProto.Refusal;
import org.lattice.protocol.proto.FederationProto.Submission;
import org.lattice.trust.Signer;
import org.lattice.trust.proto.TrustProto.Proof;

/**
 * Takes deltas for hosted conversations: authenticates those from other domains, and tells their
 * senders about refusals. The acknowledgement itself is the pushed entry.
 */
public final class Reception implements Ledger.Listener {

  private static final int OUTSIDER_FAVOURS = 4;
  private static final int DOMAIN_DELTAS_PER_SECOND = 100_000;

  private final Office office;
  private final Links links;
  private final Intake intake;
  private final Creations creations;
  private final Map<String, Allowance> allowances = new HashMap<>();
  private final Set<Refusal> unsent = new LinkedHashSet<>();
  private final Batcher refusalSender;

  public Reception(Office office, Links links, BooleanSupplier takesEdits) {
    this.office = office;
    this.links = links;
    this.intake = new Intake(office, links.paced(), takesEdits);
    this.creations = new Creations(office, intake);
    this.refusalSender = new Batcher(office.loop(), 0, this::sendRefusals);
  }

  /** A delta from one of this domain's users, whom their node has authenticated. */
  public void submit(Book book, Delta delta) {
    if (office.ledger().refusals().covering(book, delta) != null) {
      intake.keep(book, delta);
    } else if (delta.creates()) {
      creations.submit(book, delta);
    } else {
      intake.offer(book, delta, null, false);
    }
  }

  /** Deltas from a peer. */
  public void submit(Link link, ReceivedSubmission received) {
    Submission submission = received.submission;
    int count = submission.getDeltasCount();
    if (received.problem != null) {
      link.blame(received.problem);
      return;
    }
    if (!allowance(link).take(count, office.loop().nanos())) {
      link.blame("submits more than " + DOMAIN_DELTAS_PER_SECOND + " deltas a second");
      return;
    }
    List<Delta> deltas = received.deltas;
    if (isRepeat(link, submission, deltas)) {
      return;
    }
    List<Proof> proofs = authenticate(link, received);

    for (int i = 0; i < proofs.size(); i++) {
      Book book = office.book(submission.getDeltas(i).getConversation());
      Delta delta = deltas.get(i);
      // Each refusal is stored for good, so a domain that never took part gets few.
      if (!book.members().domains().contains(link.peer()) && !link.grants(OUTSIDER_FAVOURS)) {
        link.blame("keeps submitting to conversations in which it has no part");
        continue;
      }
      Refusal refusal = office.ledger().refusals().covering(book, delta);
      if (refusal != null) {
        send(refusal);
        continue;
      }
      boolean backlog = i + 1 < count && deltas.get(i + 1).writer().equals(delta.writer());
      intake.offer(book, delta, proofs.get(i), backlog);
    }
  }

  @Override
  public void appended(Book book, Segment segment) {
    if (segment.after() == 0) {
      creations.created(book);
    }
  }

  @Override
  public void refused(Book book, Refusal refusal) {
    if (book.hosted()) {
      intake.refused(book, Refusals.writer(refusal));
      creations.refused(book, Refusals.writer(refusal));
      send(refusal);
    }
  }

  /**
   * Whether a submission brings nothing new, so that its signature need not be checked. A host that
   * falls behind is sent deltas again, and would otherwise fall further behind for checking it
   * twice.
   */
  private boolean isRepeat(Link link, Submission submission, List<Delta> deltas) {

    for (int i = deltas.size() - 1; i >= 0; i--) {
      Delta delta = deltas.get(i);
      Intake.Lane lane =
          intake.find(link.peer(), submission.getDeltas(i).getConversation(), delta.writer());
      if (lane == null || delta.number() > lane.received()) {
        return false;
      }
    }

    return true;
  }

  /** A proof for each delta, or none if the peer's signature does not hold. */
  private List<Proof> authenticate(Link link, ReceivedSubmission received) {
    Submission submission = received.submission;
    Signer signer = office.admissions().find(submission.getSigner());
    if (signer == null) {
      link.out().addSignerRequests(submission.getSigner());
      return List.of();
    }
    if (!office.admissions().takesDeltas(signer, submission)) {
      return reject(link, "signed deltas with an expired or revoked key");
    }
    List<Proof> proofs = received.proofs(office.ledger().signers().signatures());
    return proofs.isEmpty() ? reject(link, "submitted deltas that it had not signed") : proofs;
  }

  private void send(Refusal refusal) {
    if (!Names.domainOf(refusal.getAuthor()).equals(office.ledger().domain())) {
      unsent.add(refusal);
      refusalSender.request();
    }
  }

  private void sendRefusals() {
    List<Refusal> refusals = List.copyOf(unsent);
    unsent.clear();
    List<Proof> proofs =
        office.ledger().signers().sign(refusals.stream().map(Leaves::refusal).toList());
    for (int i = 0; i < refusals.size(); i++) {
      Refusal refusal = refusals.get(i);
      links
          .to(Names.domainOf(refusal.getAuthor()))
          .out()
          .addRefusals(refusal.toBuilder().setProof(proofs.get(i)));
    }
  }

  private Allowance allowance(Link link) {
    return allowances.computeIfAbsent(
        link.peer(),
        _ ->
            new Allowance(
                DOMAIN_DELTAS_PER_SECOND, DOMAIN_DELTAS_PER_SECOND, office.loop().nanos()));
  }

  private static <T> List<T> reject(Link link, String error) {
    link.blame(error);
    return List.of();
  }
}
