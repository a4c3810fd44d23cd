package org.lattice.trust;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.trust.crypto.Hashes;
import org.lattice.trust.proto.TrustProto.Proof;

/**
 * The tree of RFC 6962 over a batch. Leaves and inner nodes hash under different prefixes, so
 * neither can pass for the other, and a node without a sibling moves up unchanged.
 */
public final class MerkleTree {
  private static final byte LEAF = 0;
  private static final byte NODE = 1;
  private static final int MAX_DEPTH = 31;
  private static final byte[] CONTEXT = "lattice batch 1\0".getBytes(US_ASCII);

  /** From the hashed leaves up to the root. */
  private final List<byte[][]> levels = new ArrayList<>();

  MerkleTree(List<ByteString> leaves) {
    MessageDigest digest = Hashes.sha256();
    byte[][] level = new byte[leaves.size()][];
    int next = 0;
    for (ByteString leaf : leaves) {
      checkArgument(leaf.size() == Hashes.BYTES, "a leaf has %s bytes, not 32", leaf.size());
      level[next++] = hashLeaf(digest, leaf);
    }
    levels.add(level);
    while (level.length > 1) {
      byte[][] above = new byte[(level.length + 1) / 2][];
      for (int i = 0; i < level.length; i += 2) {
        above[i / 2] = i + 1 < level.length ? hashNode(digest, level[i], level[i + 1]) : level[i];
      }
      levels.add(above);
      level = above;
    }
  }

  /** Rebuilds what {@link Keyring#sign} returned for these leaves. */
  public static List<Proof> proofs(
      List<ByteString> leaves, ByteString signerId, ByteString signature) {
    return new MerkleTree(leaves).proofs(signerId, signature);
  }

  List<Proof> proofs(ByteString signerId, ByteString signature) {
    int count = levels.getFirst().length;
    List<Proof> proofs = new ArrayList<>(count);
    for (int leaf = 0; leaf < count; leaf++) {
      proofs.add(path(leaf).setSigner(signerId).setSignature(signature).build());
    }
    return proofs;
  }

  private Proof.Builder path(int leaf) {
    byte[] siblings = new byte[(levels.size() - 1) * Hashes.BYTES];
    int depth = 0;
    int turns = 0;
    int index = leaf;
    for (byte[][] level : levels) {
      if ((index ^ 1) < level.length) {
        System.arraycopy(level[index ^ 1], 0, siblings, depth * Hashes.BYTES, Hashes.BYTES);
        turns |= (index & 1) << depth;
        depth++;
      }
      index /= 2;
    }
    return Proof.newBuilder()
        .setTurns(turns)
        .setSiblings(UnsafeByteOperations.unsafeWrap(siblings, 0, depth * Hashes.BYTES));
  }

  byte[] root() {
    return levels.getLast()[0];
  }

  /** The root that the proof leads to from the leaf; null if either is malformed. */
  static byte @Nullable [] climb(MessageDigest digest, ByteString leaf, Proof proof) {
    ByteString siblings = proof.getSiblings();
    int depth = siblings.size() / Hashes.BYTES;
    if (leaf.size() != Hashes.BYTES
        || siblings.size() % Hashes.BYTES != 0
        || depth > MAX_DEPTH
        || proof.getTurns() >>> depth != 0) {
      return null;
    }
    byte[] hash = hashLeaf(digest, leaf);
    for (int i = 0; i < depth; i++) {
      byte[] sibling = siblings.substring(i * Hashes.BYTES, (i + 1) * Hashes.BYTES).toByteArray();
      boolean onLeft = (proof.getTurns() >>> i & 1) != 0;
      hash = onLeft ? hashNode(digest, sibling, hash) : hashNode(digest, hash, sibling);
    }
    return hash;
  }

  static byte[] signedMessage(ByteString signerId, byte[] root) {
    return Bytes.concat(CONTEXT, signerId.toByteArray(), root);
  }

  private static byte[] hashLeaf(MessageDigest digest, ByteString leaf) {
    digest.update(LEAF);
    return digest.digest(leaf.toByteArray());
  }

  private static byte[] hashNode(MessageDigest digest, byte[] left, byte[] right) {
    digest.update(NODE);
    digest.update(left);
    return digest.digest(right);
  }
}
