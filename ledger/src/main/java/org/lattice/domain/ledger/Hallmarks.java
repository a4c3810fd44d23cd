package org.lattice.domain.ledger;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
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
 * Lets a restored host tell its own heads from those of someone who has its key, and which of two
 * it signed later. Each is signed beside a mark: the epoch, the epoch of the backup that this one
 * began from, and a MAC of these and the head, under a secret that is in the store and its backups
 * but in no keys folder. The mark so becomes part of the head's proof, which any follower keeps and
 * gives back.
 *
 * <p>Only a domain that was restored or overridden can have two branches, so no other adds them.
 */
public final class Hallmarks {
  private static final int EPOCHS_BYTES = 2 * Long.BYTES;

  /** An epoch leaves its high bits clear, which tells a mark from a hash. */
  private static final int EPOCH_BITS = 53;

  private static final String UPGRADED = "upgraded";

  private final Store store;
  private final BooleanSupplier restored;
  private @Nullable HashFunction mac;
  private @Nullable ByteString epochs;

  /**
   * What a head's proof says of when it was signed. An epoch that is not known is 0.
   *
   * @param own false if it was made under another secret, or by a thief
   */
  public record Mark(boolean own, long epoch, long parentEpoch) {}

  Hallmarks(Store store, BooleanSupplier restored) {
    this.store = store;
    this.restored = restored;
  }

  /** Notes the epoch of a store that has just been restored, before it is deleted. */
  public static void descend(Store store, Store.Batch batch) {
    long epoch = Epochs.setup(store);
    if (epoch != 0) {
      byte[] earlier = requireNonNullElse(store.get(Keys.LINEAGE.of()), Keys.NOTHING);
      batch.put(Keys.LINEAGE.of(), Bytes.concat(earlier, Longs.toByteArray(epoch)));
    }
  }

  /** For a leader, before it orders anything. */
  public void ensureSecret(RandomGenerator random, Rounds rounds) {
    if (mac() == null) {
      if (restored.getAsBoolean() || Epochs.setup(store) != 0) {
        rounds.add(Stored.write(Stored.put(Keys.HALLMARK.of(UPGRADED), ByteString.EMPTY)));
      }
      byte[] secret = new byte[Hashes.BYTES];
      random.nextBytes(secret);
      rounds.add(Stored.write(Stored.put(Keys.HALLMARK.of(), Stored.wrap(secret))));
    }
  }

  /** Whether the domain began under a release without marks, to which it may have gone back. */
  public boolean wasUpgraded() {
    return store.get(Keys.HALLMARK.of(UPGRADED)) != null;
  }

  /** A MAC that only this domain can make, whichever backup it runs on. Null without a secret. */
  @Nullable ByteString seal(String message) {
    HashFunction function = mac();
    return function == null ? null : digest(function, ByteString.copyFromUtf8(message));
  }

  /** What to sign for these heads' leaves. */
  public MerkleTree tree(List<ByteString> heads) {
    HashFunction function = restored.getAsBoolean() ? mac() : null;
    if (function == null) {
      return new MerkleTree(heads);
    }
    ByteString now = epochs();
    return new MerkleTree(heads, head -> mark(function, now, head));
  }

  /** Of the proofs of a {@link #tree}, those of the heads. */
  public static List<Proof> ofHeads(List<Proof> proofs, int heads) {
    return proofs.size() == heads
        ? proofs
        : IntStream.range(0, heads).mapToObj(i -> proofs.get(2 * i)).toList();
  }

  /** The mark of the segment's head, if it has one. */
  public @Nullable Mark of(Segment segment) {
    Proof proof = segment.head();
    if (proof == null || proof.getSiblings().size() < Hashes.BYTES) {
      return null;
    }
    ByteString head = Leaves.head(segment);
    HashFunction function = mac();
    if (function != null && MerkleTree.isPairedWith(proof, digest(function, head))) {
      return new Mark(true, 0, 0); // The first form of a mark, which names no epoch.
    }
    ByteString named = proof.getSiblings().substring(0, EPOCHS_BYTES);
    ByteBuffer numbers = named.asReadOnlyByteBuffer();
    long epoch = numbers.getLong();
    long parent = numbers.getLong();
    if ((epoch | parent) >>> EPOCH_BITS != 0) {
      return null;
    }
    boolean own = function != null && proof.getSiblings().startsWith(mark(function, named, head));
    return new Mark(own, epoch, parent);
  }

  /** Whether the first was surely signed later: a backup's epoch ends before its restore begins. */
  public boolean isLater(Mark mark, Mark other) {
    if (!mark.own() || !other.own() || other.epoch() == 0) {
      return false;
    }
    List<Long> lineage = Epochs.lineage(store);
    int place = lineage.indexOf(other.epoch());
    return other.epoch() == mark.parentEpoch()
        || (place >= 0 && place < lineage.indexOf(mark.parentEpoch()));
  }

  /**
   * Whether the recovery that began the restored backup's epoch may have met a head with this mark,
   * or with none.
   */
  public boolean mayHaveBeenJudged(@Nullable Mark mark) {
    List<Long> lineage = Epochs.lineage(store);
    if (lineage.size() < 2) {
      return false;
    }
    long backups = lineage.getLast();
    return mark == null || (mark.epoch() != backups && mark.parentEpoch() != backups);
  }

  private static ByteString mark(HashFunction function, ByteString epochs, ByteString head) {
    ByteString tag = digest(function, epochs.concat(head));
    return epochs.concat(tag.substring(0, Hashes.BYTES - EPOCHS_BYTES));
  }

  private static ByteString digest(HashFunction function, ByteString message) {
    return Stored.wrap(function.hashBytes(message.toByteArray()).asBytes());
  }

  private ByteString epochs() {
    if (epochs != null) {
      return epochs;
    }
    long epoch = Epochs.setup(store);
    long parent = Iterables.getLast(Epochs.lineage(store), 0L);
    ByteString now = Stored.wrap(Bytes.concat(Longs.toByteArray(epoch), Longs.toByteArray(parent)));
    epochs = epoch == 0 ? null : now;
    return now;
  }

  private @Nullable HashFunction mac() {
    if (mac == null) {
      byte[] secret = store.get(Keys.HALLMARK.of());
      mac = secret == null ? null : Hashing.hmacSha256(secret);
    }
    return mac;
  }
}
