package org.lattice.domain.host;

import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Delta;
import org.lattice.document.MalformedException;
import org.lattice.document.Names;
import org.lattice.domain.ledger.Need;
import org.lattice.protocol.Leaves;
import org.lattice.protocol.Signatures;
import org.lattice.protocol.proto.FederationProto.Submission;
import org.lattice.protocol.proto.FederationProto.SubmittedDelta;
import org.lattice.trust.MerkleTree;
import org.lattice.trust.proto.TrustProto.Proof;

/** A peer's submission, after the work that any thread can do. */
public final class ReceivedSubmission {
  private static final int MOST_DELTAS = 1024;
  private static final int MOST_STEM_BYTES = 20 * 32;

  final Submission submission;
  final List<Delta> deltas = new ArrayList<>();

  /** Why all of it must be dropped, if it must. */
  final @Nullable String problem;

  private final String peer;
  private List<Proof> proofs = List.of();
  private boolean signed;

  private ReceivedSubmission(Submission submission, String peer, String host) {
    this.submission = submission;
    this.peer = peer;
    this.problem = read(host);
  }

  /** With {@code signatures}, it also checks its signature. */
  public static ReceivedSubmission parse(
      Submission submission, String peer, String host, @Nullable Signatures signatures) {
    ReceivedSubmission received = new ReceivedSubmission(submission, peer, host);
    if (received.problem == null && signatures != null) {
      var _ = received.proofs(signatures);
    }
    return received;
  }

  /** {@code signed} if the home has checked its signature. Siblings take each other's word. */
  public static ReceivedSubmission fromHome(
      Submission submission, String peer, String host, boolean signed) {
    ReceivedSubmission received = new ReceivedSubmission(submission, peer, host);
    received.signed = signed;
    return received;
  }

  /** Whether its signature has been found to hold. Whether that key counts is another question. */
  public boolean isSigned() {
    return signed;
  }

  /** What ordering its deltas will read. */
  public Stream<Need> needs() {
    return Streams.zip(
        submission.getDeltasList().stream(),
        deltas.stream(),
        (sent, delta) -> Need.documentFor(sent.getConversation(), delta.writer().author()));
  }

  /** A proof for each delta, or none if the peer's signature does not hold. */
  List<Proof> proofs(Signatures signatures) {
    if (proofs.isEmpty()) {
      List<ByteString> leaves = new ArrayList<>(deltas.size());
      for (int i = 0; i < deltas.size(); i++) {
        leaves.add(Leaves.delta(submission.getDeltas(i).getConversation(), deltas.get(i)));
      }
      Proof stem =
          Proof.newBuilder()
              .setSigner(submission.getSigner())
              .setSignature(submission.getSignature())
              .setTurns(submission.getTurns())
              .setSiblings(submission.getSiblings())
              .build();
      List<Proof> all = new MerkleTree(leaves).proofs(stem);
      // The first leaf lies deepest, so if its proof holds they all do.
      signed = signed || signatures.signed(peer, leaves.getFirst(), all.getFirst());
      proofs = signed ? all : List.of();
    }
    return proofs;
  }

  private @Nullable String read(String host) {
    int count = submission.getDeltasCount();
    if (count == 0 || count > MOST_DELTAS) {
      return "submitted " + count + " deltas under one signature";
    }
    if (submission.getSiblings().size() > MOST_STEM_BYTES) {
      return "submitted deltas with an oversized signature";
    }
    for (SubmittedDelta submitted : submission.getDeltasList()) {
      String conversation = submitted.getConversation();
      if (!Names.isConversation(conversation) || !Names.hostOf(conversation).equals(host)) {
        return "submitted to a conversation that we do not host";
      }
      Delta delta;
      try {
        delta = Delta.parse(submitted.getDelta());
      } catch (MalformedException e) {
        return "submitted a malformed delta to " + conversation;
      }
      if (!Names.domainOf(delta.writer().author()).equals(peer)) {
        return "submitted a delta as " + delta.writer().author();
      }
      deltas.add(delta);
    }
    return null;
  }
}
