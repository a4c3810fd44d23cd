package org.lattice.domain.host;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Delta;
import org.lattice.document.Levels;
import org.lattice.document.Names;
import org.lattice.document.WriterId;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.DomainLevels;
import org.lattice.domain.ledger.Erasures;
import org.lattice.domain.ledger.LeaderTerm;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Refusals;
import org.lattice.domain.ledger.SignerGate;
import org.lattice.domain.ledger.Timekeeper;
import org.lattice.domain.link.PeerChannel;
import org.lattice.domain.link.PeerChannels;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.schedule.Allowance;
import org.lattice.domain.schedule.Batcher;
import org.lattice.protocol.Leaves;
import org.lattice.protocol.Segment;
import org.lattice.protocol.proto.FederationProto.Refusal;
import org.lattice.protocol.proto.FederationProto.Submission;
import org.lattice.protocol.proto.FederationProto.SubmittedDelta;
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
  private final PeerChannels links;
  private final Intake intake;
  private final Creations creations;
  private final Map<String, Allowance> allowances = new HashMap<>();
  private final Set<Refusal> unsent = new LinkedHashSet<>();
  private final Batcher refusalSender;

  public Reception(
      LeaderTerm term,
      SignerGate signerGate,
      Timekeeper time,
      PeerChannels links,
      Publisher publisher,
      BooleanSupplier takesEdits) {
    this.term = term;
    this.signerGate = signerGate;
    this.links = links;
    this.intake = new Intake(term, time, links, publisher, takesEdits);
    this.creations = new Creations(term.ledger(), intake);
    this.refusalSender = new Batcher(term.loop(), 0, this::sendRefusals);
  }

  /** A delta from one of this domain's users, whom their node has authenticated. */
  public void submit(ConversationCopy copy, Delta delta) {
    if (copy.isErased()) {
      return; // Its node refuses it.
    }
    if (term.ledger().refusals().covering(copy, delta) != null) {
      intake.keep(copy, delta);
    } else if (delta.creates()) {
      var _ = term.loop().attempt(() -> creations.submit(copy, delta)); // Or it comes again.
    } else {
      intake.offer(copy, delta);
    }
  }

  /** Deltas from a peer. */
  public void submit(PeerChannel link, ReceivedSubmission received) {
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
      String id = submission.getDeltas(i).getConversation();
      if (!term.ledger().holds(id)) {
        continue; // Its own shard is given the submission too.
      }
      ConversationCopy copy = term.ledger().conversation(id);
      Delta delta = deltas.get(i);
      if (Levels.toRead(delta.ops()) > DomainLevels.own(term.ledger().format())) {
        link.blame("submitted a delta of a later rule level");
        continue;
      }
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
      if (copy.isErased()) {
        // Its text may be the erased one, and must not reach the log again.
        term.rounds()
            .add(
                Command.newBuilder()
                    .setConversation(id)
                    .setRefusal(Erasures.refusal(copy, delta))
                    .build());
        continue;
      }
      boolean backlog =
          i + 1 < count
              && deltas.get(i + 1).writer().equals(delta.writer())
              && submission.getDeltas(i + 1).getConversation().equals(id);
      SubmittedDelta sent = submission.getDeltas(i);
      WriterId follows =
          sent.hasFollows() ? new WriterId(delta.writer().author(), sent.getFollows()) : null;
      boolean taken =
          intake.offer(copy, delta, proofs.get(i), backlog, follows, sent.getGroupsList()) != null;
      if (taken && sent.getAsks() && !backlog) {
        sendReceipt(link, copy, delta.writer());
      }
    }
  }

  private void sendReceipt(PeerChannel link, ConversationCopy copy, WriterId writer) {
    link.out()
        .addReceiptsBuilder()
        .setConversation(copy.id())
        .setAuthor(writer.author())
        .setWriter(writer.id())
        .setNumber(term.ledger().documents().of(copy).lastNumber(writer));
  }

  @Override
  public void appended(ConversationCopy copy, Segment segment) {
    if (segment.after() == 0) {
      creations.created(copy);
    }
    intake.appended(copy, segment);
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
  private boolean isRepeat(PeerChannel link, Submission submission, List<Delta> deltas) {

    for (int i = deltas.size() - 1; i >= 0; i--) {
      Delta delta = deltas.get(i);
      String id = submission.getDeltas(i).getConversation();
      Intake.WriterQueue queue = intake.find(link.peer(), id, delta.writer());
      boolean known = queue != null && delta.number() <= queue.received();
      if ((!known || submission.getDeltas(i).getAsks()) && term.ledger().holds(id)) {
        return false;
      }
    }

    return true;
  }

  /** Null if the submission must be dropped. An honest peer repeats it. */
  public static @Nullable Signer signerOf(
      Submission submission, PeerChannel link, SignerGate signerGate) {
    Signer signer = signerGate.find(submission.getSigner());
    if (signer == null) {
      link.out().addSignerRequests(submission.getSigner());
      return null;
    }
    if (!signerGate.takesDeltas(signer, submission)) {
      link.blame("signed deltas with an expired or revoked key");
      return null;
    }
    // A replaced key may be revoked, and the list not be here yet. The repeat is signed anew.
    Signer inUse = link.keyInUse();
    return inUse != null && !inUse.equals(signer) && signerGate.trust().replaces(inUse, signer)
        ? null
        : signer;
  }

  /** A proof for each delta, or none if the peer's signature does not hold. */
  private List<Proof> authenticate(PeerChannel link, ReceivedSubmission received) {
    Submission submission = received.submission;
    Signer signer = signerOf(submission, link, signerGate);
    if (signer == null) {
      return List.of();
    }
    List<Proof> proofs = received.proofs(term.ledger().signers().signatures());
    if (proofs.isEmpty()) {
      link.blame("submitted deltas that it had not signed");
    }
    return proofs;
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

  private Allowance allowance(PeerChannel link) {
    return allowances.computeIfAbsent(
        link.peer(),
        _ ->
            new Allowance(DOMAIN_DELTAS_PER_SECOND, DOMAIN_DELTAS_PER_SECOND, term.loop().nanos()));
  }
}
