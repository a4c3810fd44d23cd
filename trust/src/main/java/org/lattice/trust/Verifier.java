package org.lattice.trust;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import org.lattice.trust.proto.TrustProto.Proof;

/**
 * Checks proofs, and remembers recently verified roots so that a batch costs one signature check.
 * Whether the signer is trusted is {@link Trust}'s question. Thread-safe.
 */
public final class Verifier {
  private static final int REMEMBERED_ROOTS = 4096;

  private static volatile @Nullable AtomicReferenceArray<@Nullable Verified> ofProcess;

  /** Indexed by the root's first bytes; a collision only costs another check. */
  private final AtomicReferenceArray<@Nullable Verified> verified =
      ofProcess != null ? ofProcess : new AtomicReferenceArray<>(REMEMBERED_ROOTS);

  private final AtomicLong signatureChecks = new AtomicLong();

  /** Later verifiers remember for each other, since one batch reaches many of a node's shards. */
  public static void shareWithinProcess() {
    ofProcess = new AtomicReferenceArray<>(REMEMBERED_ROOTS);
  }

  public boolean verify(Signer signer, ByteString leaf, Proof proof) {
    if (!proof.getSigner().equals(signer.id())) {
      return false;
    }
    byte[] root = MerkleTree.climb(leaf, proof);
    if (root == null) {
      return false;
    }
    int slot = slot(root);
    Verified known = verified.get(slot);
    if (known != null && known.matches(signer, root, proof.getSignature())) {
      return true;
    }
    signatureChecks.incrementAndGet();
    if (!signer.signed(MerkleTree.signedMessage(signer.id(), root), proof.getSignature())) {
      return false;
    }
    verified.set(slot, new Verified(signer, root, proof.getSignature()));
    return true;
  }

  /** Spares the check of a signature that this process has just made, when it comes back. */
  void remember(Signer signer, byte[] root, ByteString signature) {
    verified.set(slot(root), new Verified(signer, root, signature));
  }

  private static int slot(byte[] root) {
    return (root[0] << Byte.SIZE | (root[1] & 0xff)) & (REMEMBERED_ROOTS - 1);
  }

  /** How many proofs needed an Ed25519 check. */
  public long signatureChecks() {
    return signatureChecks.get();
  }

  /** Includes the signature: a proof that passes here is stored, and others will check it. */
  private static final class Verified {
    private final Signer signer;
    private final byte[] root;
    private final ByteString signature;

    Verified(Signer signer, byte[] root, ByteString signature) {
      this.signer = signer;
      this.root = root;
      // A copy, in case the signature is a view of a large frame.
      this.signature = ByteString.copyFrom(signature.asReadOnlyByteBuffer());
    }

    boolean matches(Signer otherSigner, byte[] otherRoot, ByteString otherSignature) {
      return Arrays.equals(root, otherRoot)
          && signer.equals(otherSigner)
          && signature.equals(otherSignature);
    }
  }
}
