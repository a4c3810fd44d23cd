package org.lattice.domain.ledger;

import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.lattice.platform.Store;
import org.lattice.protocol.Signatures;
import org.lattice.trust.Keyring;
import org.lattice.trust.MerkleTree;
import org.lattice.trust.OwnKey;
import org.lattice.trust.Signer;
import org.lattice.trust.UntrustedException;
import org.lattice.trust.Verifier;
import org.lattice.trust.proto.TrustProto.Proof;

/** The signer info that stored history names. It is kept forever, so history outlives its keys. */
public final class Signers {
  /** A domain can make itself any number of keys. */
  static final int MOST_IN_MEMORY = 2048;

  private final Store store;
  private final Keyring keyring;
  private final LongSupplier steadyMillis;
  private final SignersById known = new SignersById();
  final Verifier verifier = new Verifier();
  private final Signatures signatures;

  public Signers(Store store, Keyring keyring, LongSupplier steadyMillis) {
    this.steadyMillis = steadyMillis;
    this.store = store;
    this.keyring = keyring;
    this.signatures = new Signatures(this::find, verifier);
  }

  public Signatures signatures() {
    return signatures;
  }

  /** Those that this node has used lately. */
  public Collection<Signer> inMemory() {
    return known.all();
  }

  /** Knows only the signers in memory. What it has verified, {@link #signatures} need not. */
  public Signatures signaturesForAnyThread() {
    return new Signatures(known::get, verifier);
  }

  public @Nullable Signer find(ByteString id) {
    Signer signer = known.get(id);
    if (signer == null) {
      byte[] info = store.get(Keys.SIGNER.of(id));
      if (info == null) {
        return keyring.own().id().equals(id) ? keyring.own() : null;
      }
      try {
        signer = Signer.parse(Stored.wrap(info));
      } catch (UntrustedException e) {
        throw new IllegalStateException(e);
      }
      known.add(signer);
    }
    return signer;
  }

  /** Stores a signer on this node alone. The leader logs it before any history that needs it. */
  public void keep(Signer signer) {
    if (known.add(signer)) {
      store.write(new Store.Batch().put(Keys.SIGNER.of(signer.id()), signer.info().toByteArray()));
    }
  }

  /** One signature for all the leaves. */
  public List<Proof> sign(List<ByteString> leaves) {
    MerkleTree tree = new MerkleTree(leaves);
    return tree.proofs(signAlone(tree));
  }

  /** One signature, and a stem for each tree. */
  List<Proof> signTogether(List<MerkleTree> trees) {
    OwnKey key = key();
    keep(key.signer());
    return key.signTogether(trees, verifier);
  }

  /** A wall clock that went back would choose a key that has ended, and spoil what it signed. */
  OwnKey key() {
    OwnKey current = keyring.currentKey();
    long now = steadyMillis.getAsLong();
    if (keyring.vouches(current.signer(), now)) {
      return current;
    }
    return keyring.keys().stream()
        .filter(key -> keyring.vouches(key.signer(), now) && !keyring.isRevoked(key.signer()))
        .filter(key -> Signer.OLDEST_FIRST.compare(key.signer(), current.signer()) > 0)
        .findFirst()
        .orElse(current);
  }

  /** The stem of a tree with a signature of its own. */
  public Proof signAlone(MerkleTree tree) {
    return signTogether(List.of(tree)).getFirst();
  }

  /** The signer that this node signs as. */
  public Signer own() {
    return key().signer();
  }

  /**
   * Whether one of this domain's own signatures is better made again. The key in use counts for
   * every earlier time, while the one that it replaced may have ended before it signed.
   */
  boolean isOutdated(Proof proof) {
    Signer own = own();
    if (own.id().equals(proof.getSigner())) {
      return false;
    }
    Signer signer = find(proof.getSigner());
    return signer == null || keyring.replaces(own, signer);
  }
}
