package org.lattice.trust;

import com.google.protobuf.ByteString;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.security.interfaces.EdECPrivateKey;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.lattice.platform.LruMap;
import org.lattice.trust.crypto.Ed25519;
import org.lattice.trust.crypto.Hashes;
import org.lattice.trust.crypto.X25519;
import org.lattice.trust.pki.Credential;
import org.lattice.trust.proto.TrustProto.Proof;
import org.lattice.trust.proto.TrustProto.SignerInfo;

/**
 * The private half of a {@link Signer}. The sealing key is derived from the signing key, so an
 * operator keeps one secret, and every node computes the same signer info from it.
 */
public final class OwnKey {
  private static final int MOST_SECRETS = 16_384;

  private final Ed25519.Signing signing;
  private final X25519 sealing;
  private final Signer signer;

  /** By the peer's sealing key. Having one says nothing of whether that key is still trusted. */
  private final Map<ByteString, byte[]> secrets =
      Collections.synchronizedMap(new LruMap<>(MOST_SECRETS));

  public OwnKey(Credential credential) throws GeneralSecurityException {
    signing = new Ed25519.Signing(credential.key());
    sealing = new X25519(Hashes.derive(seed(credential.key()), new byte[1], "lattice sealing 1"));
    SignerInfo.Builder info =
        SignerInfo.newBuilder()
            .setVersion(Signer.VERSION)
            .setSealingKey(ByteString.copyFrom(sealing.publicKey()));
    for (X509Certificate certificate : credential.chain()) {
      info.addCertificates(ByteString.copyFrom(certificate.getEncoded()));
    }
    info.setBinding(ByteString.copyFrom(signing.sign(Signer.bindingMessage(info.build()))));
    try {
      signer = Signer.parse(info.build().toByteString());
    } catch (UntrustedException e) {
      throw new InvalidKeyException(e.getMessage(), e);
    }
  }

  private static byte[] seed(PrivateKey key) throws InvalidKeyException {
    if (key instanceof EdECPrivateKey edwards) {
      return edwards.getBytes().orElseThrow();
    }
    throw new InvalidKeyException("a signing key must be Ed25519");
  }

  public Signer signer() {
    return signer;
  }

  /** One signature, and a proof for each 32-byte leaf. */
  public List<Proof> sign(List<ByteString> leaves) {
    if (leaves.isEmpty()) {
      return List.of();
    }
    var tree = new MerkleTree(leaves);
    return tree.proofs(signRoot(tree));
  }

  /**
   * One signature, and for each tree the stem that {@link MerkleTree#proofs} takes. The verifier
   * need not check it afterwards.
   */
  public List<Proof> signTogether(List<MerkleTree> trees, Verifier own) {
    var top = new MerkleTree(trees.toArray(MerkleTree[]::new));
    Proof signed = signRoot(top);
    own.remember(signer, top.root(), signed.getSignature());
    return top.proofs(signed);
  }

  private Proof signRoot(MerkleTree tree) {
    byte[] signature = signing.sign(MerkleTree.signedMessage(signer.id(), tree.root()));
    return Proof.newBuilder()
        .setSigner(signer.id())
        .setSignature(ByteString.copyFrom(signature))
        .build();
  }

  /** Does now the arithmetic that the first frame to or from that peer would wait for. */
  public void expect(Signer peer) {
    try {
      var _ = sharedSecret(peer);
    } catch (GeneralSecurityException _) {
      // Its first frame is rejected for that.
    }
  }

  /** Kept, so that neither a new leadership nor a forged frame with a new salt costs an X25519. */
  byte[] sharedSecret(Signer peer) throws GeneralSecurityException {
    byte[] secret = secrets.get(peer.sealingKey());
    if (secret == null) {
      secret = sealing.agree(peer.sealingKey().toByteArray());
      secrets.put(ByteString.copyFrom(peer.sealingKey().toByteArray()), secret);
    }
    return secret;
  }
}
