package org.lattice.domain.ledger;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.lattice.platform.Store;
import org.lattice.protocol.Leaves;
import org.lattice.protocol.Segment;
import org.lattice.trust.MerkleTree;
import org.lattice.trust.crypto.Hashes;
import org.lattice.trust.proto.TrustProto.Proof;

/**
 * Lets a restored host tell its own heads from those of someone who has its key. Each is signed
 * beside a MAC of itself, under a secret that is in the store and its backups but in no keys
 * folder. The MAC so becomes part of the head's proof, which any follower keeps and gives back.
 *
 * <p>Only a domain that was restored or overridden can have two branches, so no other adds them.
 */
public final class Hallmarks {
  private final Store store;
  private final BooleanSupplier restored;
  private @Nullable HashFunction mac;

  Hallmarks(Store store, BooleanSupplier restored) {
    this.store = store;
    this.restored = restored;
  }

  /** For a leader, before it orders anything. */
  public void ensureSecret(RandomGenerator random, Rounds rounds) {
    if (mac() == null) {
      byte[] secret = new byte[Hashes.BYTES];
      random.nextBytes(secret);
      rounds.add(Stored.write(Stored.put(Keys.HALLMARK.of(), Stored.wrap(secret))));
    }
  }

  /** What to sign for these heads' leaves. */
  public List<ByteString> leaves(List<ByteString> heads) {
    HashFunction function = restored.getAsBoolean() ? mac() : null;
    if (function == null) {
      return heads;
    }
    List<ByteString> leaves = new ArrayList<>(2 * heads.size());
    for (ByteString head : heads) {
      leaves.add(head);
      leaves.add(mark(function, head));
    }
    return leaves;
  }

  /** Of the proofs of {@link #leaves}, those of the heads. */
  public static List<Proof> ofHeads(List<Proof> proofs, int heads) {
    return proofs.size() == heads
        ? proofs
        : IntStream.range(0, heads).mapToObj(i -> proofs.get(2 * i)).toList();
  }

  /** Whether this domain itself signed the segment's head. */
  public boolean isOn(Segment segment) {
    Proof head = segment.head();
    HashFunction function = mac();
    return head != null
        && function != null
        && MerkleTree.isPairedWith(head, mark(function, Leaves.head(segment)));
  }

  private static ByteString mark(HashFunction function, ByteString head) {
    return Stored.wrap(function.hashBytes(head.toByteArray()).asBytes());
  }

  private @Nullable HashFunction mac() {
    if (mac == null) {
      byte[] secret = store.get(Keys.HALLMARK.of());
      mac = secret == null ? null : Hashing.hmacSha256(secret);
    }
    return mac;
  }
}
