package org.lattice.domain.host;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.lattice.document.Delta;
import org.lattice.document.Names;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.LeaderTerm;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Refusals;
import org.lattice.domain.ledger.SignerGate;
import org.lattice.domain.ledger.Timekeeper;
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

  private final LeaderTerm term;
  private final SignerGate signerGate;
  private final Links links;
  private final Intake intake;
  private final Creations creations;
  private final Map<String, Allowance> allowances = new HashMap<>();
  private final Set<Refusal> unsent = new LinkedHashSet<>();
  private final Batcher refusalSender;

  public Reception(
      LeaderTerm term,
      SignerGate signerGate,
      Timekeeper time,
      Links links,
      Publisher publisher,
      BooleanSupplier takesEdits) {
    this.term = term;
    this.signerGate = signerGate;
    this.links = links;
    this.intake = new Intake(term, time, links.paced(), publisher, takesEdits);
    this.creations = new Creations(term.ledger(), term.rounds(), intake);
    this.refusalSender = new Batcher(term.loop(), 0, this::sendRefusals);
  }

  /** A delta from one of this domain's users, whom their node has authenticated. */
  public void submit(ConversationCopy copy, Delta delta) {
    if (term.ledger().refusals().covering(copy, delta) != null) {
      intake.keep(copy, delta);
    } else if (delta.creates()) {
      var _ = term.loop().attempt(() -> creations.submit(copy, delta)); // Or it comes again.
    } else {
      intake.offer(copy, delta, null, false);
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
    if (!allowance(link).take(count, term.loop().nanos())) {
      link.blame("submits more than " + DOMAIN_DELTAS_PER_SECOND + " deltas a second");
      return;
    }
    List<Delta> deltas = received.deltas;
    if (isRepeat(link, submission, deltas)) {
      return;
    }
    List<Proof> proofs = authenticate(link, received);

    for (int i = 0; i < proofs.size(); i++) {
      ConversationCopy copy = term.ledger().conversation(submission.getDeltas(i).getConversation());
      Delta delta = deltas.get(i);
      // Each refusal is stored for good, so a domain that never took part gets few.
      if (!copy.members().domains().contains(link.peer()) && !link.grants(OUTSIDER_FAVOURS)) {
        link.blame("keeps submitting to conversations in which it has no part");
        continue;
      }
      Refusal refusal = term.ledger().refusals().covering(copy, delta);
      if (refusal != null) {
        send(refusal);
        continue;
      }
      boolean backlog = i + 1 < count && deltas.get(i + 1).writer().equals(delta.writer());
      intake.offer(copy, delta, proofs.get(i), backlog);
    }
  }

  @Override
  public void appended(ConversationCopy copy, Segment segment) {
    if (segment.after() == 0) {
      creations.created(copy);
    }
  }

  @Override
  public void refused(ConversationCopy copy, Refusal refusal) {
    if (copy.hosted()) {
      intake.refused(copy, Refusals.writer(refusal));
      creations.refused(copy, Refusals.writer(refusal));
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
      Intake.WriterQueue queue =
          intake.find(link.peer(), submission.getDeltas(i).getConversation(), delta.writer());
      if (queue == null || delta.number() > queue.received()) {
        return false;
      }
    }

    return true;
  }

  /** A proof for each delta, or none if the peer's signature does not hold. */
  private List<Proof> authenticate(Link link, ReceivedSubmission received) {
    Submission submission = received.submission;
    Signer signer = signerGate.find(submission.getSigner());
    if (signer == null) {
      link.out().addSignerRequests(submission.getSigner());
      return List.of();
    }
    if (!signerGate.takesDeltas(signer, submission)) {
      return reject(link, "signed deltas with an expired or revoked key");
    }
    Signer inUse = link.keyInUse();
    if (inUse != null && !inUse.equals(signer) && signerGate.trust().replaces(inUse, signer)) {
      // That key may be revoked, and the list may not be here yet. The peer signs its repeat anew.
      return List.of();
    }
    List<Proof> proofs = received.proofs(term.ledger().signers().signatures());
    return proofs.isEmpty() ? reject(link, "submitted deltas that it had not signed") : proofs;
  }

  private void send(Refusal refusal) {
    if (!Names.domainOf(refusal.getAuthor()).equals(term.ledger().domain())) {
      unsent.add(refusal);
      refusalSender.request();
    }
  }

  private void sendRefusals() {
    List<Refusal> refusals = List.copyOf(unsent);
    unsent.clear();
    List<Proof> proofs =
        term.ledger().signers().sign(refusals.stream().map(Leaves::refusal).toList());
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
            new Allowance(DOMAIN_DELTAS_PER_SECOND, DOMAIN_DELTAS_PER_SECOND, term.loop().nanos()));
  }

  private static <T> List<T> reject(Link link, String error) {
    link.blame(error);
    return List.of();
  }
}
