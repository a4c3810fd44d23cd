package org.lattice.trust;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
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

  /** Of one or more 32-byte leaves. */
  public MerkleTree(List<ByteString> leaves) {
    MessageDigest digest = Hashes.sha256();
    byte[][] level = new byte[leaves.size()][];
    int next = 0;
    for (ByteString leaf : leaves) {
      checkArgument(leaf.size() == Hashes.BYTES, "a leaf has %s bytes, not 32", leaf.size());
      level[next++] = hashLeaf(digest, leaf);
    }
    grow(digest, level);
  }

  /**
   * A tree in which each leaf has a mark as its first sibling, which its proof so carries. No mark
   * may be a hash whose input anyone could know.
   */
  public MerkleTree(List<ByteString> leaves, UnaryOperator<ByteString> marks) {
    MessageDigest digest = Hashes.sha256();
    byte[][] level = new byte[2 * leaves.size()][];
    int next = 0;
    for (ByteString leaf : leaves) {
      ByteString mark = marks.apply(leaf);
      checkArgument(leaf.size() == Hashes.BYTES && mark.size() == Hashes.BYTES, "not 32 bytes");
      level[next++] = hashLeaf(digest, leaf);
      level[next++] = mark.toByteArray();
    }
    grow(digest, level);
  }

  /** A tree whose lowest nodes are the roots of others. */
  MerkleTree(MerkleTree... subtrees) {
    byte[][] level = new byte[subtrees.length][];
    Arrays.setAll(level, i -> subtrees[i].root());
    grow(Hashes.sha256(), level);
  }

  private void grow(MessageDigest digest, byte[][] lowest) {
    byte[][] level = lowest;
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

  /** A proof for each leaf, given the stem: the signature, and the way to it from this root. */
  public List<Proof> proofs(Proof stem) {
    int count = levels.getFirst().length;
    List<Proof> proofs = new ArrayList<>(count);
    for (int leaf = 0; leaf < count; leaf++) {
      proofs.add(proof(leaf, stem));
    }
    return proofs;
  }

  /** One of the {@link #proofs}. */
  public Proof proof(int leaf, Proof stem) {
    ByteString above = stem.getSiblings();
    byte[] siblings = new byte[(levels.size() - 1) * Hashes.BYTES + above.size()];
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
    above.copyTo(siblings, depth * Hashes.BYTES);
    // Stray high bits would drop out of a deep leaf's proof, and spoil only a shallow one's.
    int turnsAbove =
        stem.getTurns() & ((1 << Math.min(MAX_DEPTH, above.size() / Hashes.BYTES)) - 1);
    return Proof.newBuilder()
        .setSigner(stem.getSigner())
        .setSignature(stem.getSignature())
        .setTurns(turns | turnsAbove << depth)
        .setSiblings(
            UnsafeByteOperations.unsafeWrap(siblings, 0, depth * Hashes.BYTES + above.size()))
        .build();
  }

  public ByteString rootHash() {
    return ByteString.copyFrom(root());
  }

  byte[] root() {
    return levels.getLast()[0];
  }

  /** The root that the proof leads to from the leaf; null if either is malformed. */
  static byte @Nullable [] climb(ByteString leaf, Proof proof) {
    ByteString siblings = proof.getSiblings();
    int depth = siblings.size() / Hashes.BYTES;
    if (leaf.size() != Hashes.BYTES
        || siblings.size() % Hashes.BYTES != 0
        || depth > MAX_DEPTH
        || proof.getTurns() >>> depth != 0) {
      return null;
    }
    MessageDigest digest = Hashes.sha256();
    byte[] hash = hashLeaf(digest, leaf);
    byte[] path = siblings.toByteArray();
    byte[] node = new byte[1 + 2 * Hashes.BYTES];
    node[0] = NODE;
    for (int i = 0; i < depth; i++) {
      boolean onLeft = (proof.getTurns() >>> i & 1) != 0;
      System.arraycopy(path, i * Hashes.BYTES, node, onLeft ? 1 : 1 + Hashes.BYTES, Hashes.BYTES);
      System.arraycopy(hash, 0, node, onLeft ? 1 + Hashes.BYTES : 1, Hashes.BYTES);
      hash = digest.digest(node);
    }
    return hash;
  }

  /** Whether the proof's own leaf was paired with this one. It says nothing of the signature. */
  public static boolean isPairedWith(Proof proof, ByteString leaf) {
    return proof.getSiblings().startsWith(ByteString.copyFrom(hashLeaf(Hashes.sha256(), leaf)));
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
