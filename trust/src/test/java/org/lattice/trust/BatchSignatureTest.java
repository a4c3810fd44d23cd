package org.lattice.trust;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.security.Signature;
import java.util.List;
import java.util.stream.IntStream;
import org.bouncycastle.jce.provider.BouncyCastleProvider;
import org.junit.jupiter.api.Test;
import org.lattice.trust.crypto.Ed25519;
import org.lattice.trust.pki.KeyPairs;
import org.lattice.trust.proto.TrustProto.Proof;
import org.lattice.trust.testing.TestFederation;

class BatchSignatureTest {
  private final TestFederation federation = new TestFederation(1);
  private final Keyring keyring = federation.keyring("a.example");
  private final Signer signer = keyring.own();
  private final Verifier verifier = new Verifier();

  @Test
  void everyLeafOfEveryShapeVerifiesAtOneCheckABatch() {
    for (int size = 0; size <= 70; size++) {
      List<ByteString> leaves = leaves(size);
      List<Proof> proofs = keyring.sign(leaves);
      assertThat(proofs).hasSize(size);
      for (int i = 0; i < size; i++) {
        assertThat(verifier.verify(signer, leaves.get(i), proofs.get(i))).isTrue();
      }
      assertThat(verifier.signatureChecks()).isEqualTo(size);
    }
  }

  @Test
  void theJdkVerifiesTheDocumentedMessageOverTheRfc6962Root() throws Exception {
    for (int size : new int[] {1, 2, 5, 7, 33}) {
      Signature jdk = Signature.getInstance("Ed25519", "SunEC");
      jdk.initVerify(signer.certificate().getPublicKey());
      jdk.update("lattice batch 1\0".getBytes(StandardCharsets.US_ASCII));
      jdk.update(signer.id().toByteArray());
      jdk.update(rfc6962(leaves(size)));
      assertThat(jdk.verify(keyring.sign(leaves(size)).getFirst().getSignature().toByteArray()))
          .isTrue();
    }
  }

  @Test
  void theProviderForOtherPlatformsSignsIdentically() throws Exception {
    var keys = KeyPairs.ed25519(new byte[32]);
    byte[] message = {1, 2, 3};
    byte[] signed = new Ed25519.Signing(keys.getPrivate()).sign(message);
    Signature portable = Signature.getInstance("Ed25519", new BouncyCastleProvider());
    portable.initSign(keys.getPrivate());
    portable.update(message);
    assertThat(portable.sign()).isEqualTo(signed);
  }

  @Test
  void treesShareOneSignature() {
    List<List<ByteString>> batches = List.of(leaves(11), leaves(1), leaves(4));
    List<MerkleTree> trees = batches.stream().map(MerkleTree::new).toList();
    List<Proof> stems = keyring.currentKey().signTogether(trees, verifier);

    var checker = new Verifier();
    for (int tree = 0; tree < trees.size(); tree++) {
      List<Proof> proofs = trees.get(tree).proofs(stems.get(tree));
      for (int leaf = 0; leaf < proofs.size(); leaf++) {
        assertThat(checker.verify(signer, batches.get(tree).get(leaf), proofs.get(leaf))).isTrue();
      }
    }
    assertThat(checker.signatureChecks()).isEqualTo(1);
    Proof misplaced = trees.getFirst().proofs(stems.getLast()).getFirst();
    assertThat(checker.verify(signer, leaves(1).getFirst(), misplaced)).isFalse();
  }

  @Test
  void ownSignaturesNeedNoCheck() {
    List<ByteString> leaves = leaves(3);
    var tree = new MerkleTree(leaves);
    Proof stem = keyring.currentKey().signTogether(List.of(tree), verifier).getFirst();
    Proof proof = tree.proofs(stem).getFirst();

    assertThat(verifier.verify(signer, leaves.getFirst(), proof)).isTrue();
    assertThat(verifier.signatureChecks()).isZero();
    assertThat(verifier.verify(signer, leaves.getLast(), proof)).isFalse();
  }

  /** A host checks a submission's first proof, and stores them all. */
  @Test
  void strayTurnsInAStemCannotSpoilOnlyTheShallowLeaves() {
    var tree = new MerkleTree(leaves(5));
    Proof stem = keyring.currentKey().signTogether(List.of(tree), verifier).getFirst();
    List<Proof> proofs = tree.proofs(stem.toBuilder().setTurns(1 << 30).build());

    assertThat(proofs).isEqualTo(tree.proofs(stem));
  }

  @Test
  void noChangedProofPassesEvenOnceItsRootIsRemembered() {
    List<ByteString> leaves = leaves(6);
    ByteString leaf = leaves.get(2);
    Proof proof = keyring.sign(leaves).get(2);
    assertThat(verifier.verify(signer, leaf, proof)).isTrue();

    ByteString otherSignature = keyring.sign(leaves(1)).getFirst().getSignature();
    List<Proof.Builder> changed =
        List.of(
            proof.toBuilder().setSignature(otherSignature),
            proof.toBuilder().setSignature(proof.getSignature().substring(1)),
            proof.toBuilder().clearSignature(),
            proof.toBuilder().clearSigner(),
            proof.toBuilder().setTurns(proof.getTurns() ^ 1),
            proof.toBuilder().setTurns(proof.getTurns() | 1 << 20),
            proof.toBuilder().setSiblings(proof.getSiblings().substring(32)),
            proof.toBuilder().setSiblings(proof.getSiblings().concat(leaf.substring(31))),
            proof.toBuilder().setSiblings(ByteString.copyFrom(new byte[32 * 40])));
    assertThat(changed).noneMatch(bad -> verifier.verify(signer, leaf, bad.build()));
    assertThat(verifier.verify(signer, leaves.get(3), proof)).isFalse();

    Signer other = federation.keyring("b.example").own();
    assertThat(verifier.verify(other, leaf, proof)).isFalse();
    assertThat(verifier.verify(other, leaf, proof.toBuilder().setSigner(other.id()).build()))
        .isFalse();
    assertThat(new Verifier().verify(signer, leaf, proof)).as("after failures").isTrue();
  }

  @Test
  void anInnerNodeIsNotALeaf() {
    List<ByteString> leaves = leaves(4);
    Proof proof = keyring.sign(leaves).getFirst();
    ByteString inner = ByteString.copyFrom(rfc6962(leaves.subList(0, 2)));
    Proof upper = proof.toBuilder().setSiblings(proof.getSiblings().substring(32)).build();
    assertThat(verifier.verify(signer, inner, upper)).isFalse();
  }

  @Test
  void aLeafHas32Bytes() {
    assertThatIllegalArgumentException().isThrownBy(() -> keyring.sign(List.of(ByteString.EMPTY)));
  }

  @Test
  void historyOutlivesItsKeysAtItsOwnTime() throws Exception {
    Signer retired = federation.expire("a.example", 5_000);
    Proof proof = keyring.sign(leaves(1)).getFirst();
    Signer revoked = federation.rotate("a.example");
    federation.revoke(revoked, 9_000);
    federation.rotate("a.example");

    Keyring newcomer = federation.keyring("new.example");
    assertThat(verifier.verify(newcomer.admit(retired.info()), leaves(1).getFirst(), proof))
        .isTrue();
    assertThat(newcomer.vouches(retired, 5_000)).isTrue();
    assertThat(newcomer.vouches(retired, 5_001)).isFalse();
    assertThat(newcomer.vouches(revoked, 8_999)).isTrue();
    assertThat(newcomer.vouches(revoked, 9_000)).isFalse();
    assertThat(newcomer.vouches(federation.untrusted("a.example").own(), 0)).isFalse();
  }

  private static List<ByteString> leaves(int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> ByteString.copyFrom(Hashing.sha256().hashInt(i).asBytes()))
        .toList();
  }

  private static byte[] rfc6962(List<ByteString> leaves) {
    int split = Integer.highestOneBit(leaves.size() - 1);
    byte[] input =
        leaves.size() == 1
            ? Bytes.concat(new byte[] {0}, leaves.getFirst().toByteArray())
            : Bytes.concat(
                new byte[] {1},
                rfc6962(leaves.subList(0, split)),
                rfc6962(leaves.subList(split, leaves.size())));
    return Hashing.sha256().hashBytes(input).asBytes();
  }
}
