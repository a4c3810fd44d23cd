package org.lattice.domain.ledger;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.lattice.platform.Loop;
import org.lattice.platform.simulated.MemoryStore;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.protocol.Leaves;
import org.lattice.trust.MerkleTree;
import org.lattice.trust.proto.TrustProto.Proof;
import org.lattice.trust.testing.TestFederation;

class SigningTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final Loop loop = scheduler.newProcess("node");
  private final Signers signers =
      new Signers(MemoryStore.opened(), new TestFederation(1).keyring("a.test"), () -> 0);
  private final Signing signing = new Signing(loop, signers);

  private final class Statement implements Signing.Batch {
    final ByteString leaf = Leaves.head("a.test/pad", loop.random().nextLong(), ByteString.EMPTY);
    @Nullable Proof proof;

    @Override
    public MerkleTree tree() {
      return new MerkleTree(List.of(leaf));
    }

    @Override
    public void signed(MerkleTree tree, Proof stem) {
      proof = tree.proofs(stem).getFirst();
      assertThat(signers.signatures().signed("a.test", leaf, proof)).isTrue();
    }

    ByteString signature() {
      return requireNonNull(proof).getSignature();
    }
  }

  @Test
  void oneTurnsStatementsShareASignature() {
    Statement first = add();
    Statement second = add();
    scheduler.runFor(Duration.ofMillis(1));

    assertThat(first.signature()).isEqualTo(second.signature());
  }

  @Test
  void aStatementDoesNotWaitForOthersBecauseOneWasJustSigned() {
    Statement first = add();
    scheduler.runFor(Duration.ofNanos(100_000));
    Statement second = add();
    scheduler.runFor(Duration.ofNanos(100_000));

    assertThat(second.signature()).isNotEqualTo(first.signature());
  }

  private Statement add() {
    Statement statement = new Statement();
    signing.now(statement);
    return statement;
  }
}
