package org.lattice.domain.ledger;

import java.util.ArrayList;
import java.util.List;
import org.lattice.domain.schedule.Batcher;
import org.lattice.platform.Loop;
import org.lattice.trust.MerkleTree;
import org.lattice.trust.proto.TrustProto.Proof;

/**
 * The leader's live signatures. One covers all that a turn of the loop has made: new heads, and the
 * deltas for all hosts. Nothing waits for a later turn. See journal/signing-at-once.md.
 */
public final class Signing {
  private final Signers signers;
  private final Batcher batcher;
  private List<Batch> waiting = new ArrayList<>();

  /** Statements that go out together. It may grow until it is asked for its tree. */
  public interface Batch {
    /** Of at least one leaf. */
    MerkleTree tree();

    /** {@code stem} leads from the root of the leaves' tree to the signature. */
    void signed(MerkleTree tree, Proof stem);
  }

  public Signing(Loop loop, Signers signers) {
    this.signers = signers;
    this.batcher = new Batcher(loop, 0, this::sign);
  }

  /** Signs at the end of this turn. */
  public void now(Batch batch) {
    waiting.add(batch);
    batcher.request();
  }

  private void sign() {
    List<Batch> batches = waiting;
    waiting = new ArrayList<>();
    List<MerkleTree> trees = new ArrayList<>(batches.size());
    for (Batch batch : batches) {
      trees.add(batch.tree());
    }
    List<Proof> stems = signers.signTogether(trees);
    for (int i = 0; i < batches.size(); i++) {
      batches.get(i).signed(trees.get(i), stems.get(i));
    }
  }
}
