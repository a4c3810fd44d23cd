package org.lattice.domain.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;
import org.lattice.trust.MerkleTree;
import org.lattice.trust.proto.TrustProto.Proof;

/**
 * The leader's live signatures. Each costs every member domain a check on up to three nodes, so
 * under load there is one a round: it covers the round's new heads and the deltas for all hosts.
 */
public final class Signing {
  private final Loop loop;
  private final Signers signers;
  private final LongSupplier roundNanos;
  private final Alarm alarm;
  private List<Batch> waiting = new ArrayList<>();
  private boolean queued;
  private long lastNanos;

  /** Statements that go out together. It may grow until it is asked for its tree. */
  public interface Batch {
    /** Of at least one leaf. */
    MerkleTree tree();

    /** {@code stem} leads from the root of the leaves' tree to the signature. */
    void signed(MerkleTree tree, Proof stem);
  }

  public Signing(Loop loop, Signers signers, LongSupplier roundNanos) {
    this.loop = loop;
    this.signers = signers;
    this.roundNanos = roundNanos;
    this.alarm = new Alarm(loop, this::sign);
    this.lastNanos = loop.nanos() - patienceNanos();
  }

  /** Signs at the end of this turn. */
  public void now(Batch batch) {
    waiting.add(batch);
    queue();
  }

  /** Signs at once after a lull, and otherwise with the next round's heads. */
  public void soon(Batch batch) {
    waiting.add(batch);
    long wait = lastNanos + patienceNanos() - loop.nanos();
    if (wait <= 0) {
      queue();
    } else {
      alarm.within(wait);
    }
  }

  /** A little more than a round, so that a punctual round comes first. */
  private long patienceNanos() {
    return roundNanos.getAsLong() * 5 / 4;
  }

  private void queue() {
    if (!queued) {
      queued = true;
      loop.execute(
          () -> {
            queued = false;
            sign();
          });
    }
  }

  private void sign() {
    alarm.clear();
    List<Batch> batches = waiting;
    if (batches.isEmpty()) {
      return;
    }
    waiting = new ArrayList<>();
    lastNanos = loop.nanos();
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
