package org.lattice.domain.ledger;

import com.google.protobuf.ByteString;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lattice.platform.LruMap;
import org.lattice.trust.Keyring;
import org.lattice.trust.Signer;
import org.lattice.trust.Trust;
import org.lattice.trust.UntrustedException;

/**
 * The leader's gate for signer info. It lets through only what the operator trusts, and logs it
 * ahead of the first command that needs it, so that every node can check that command later.
 */
public final class Admissions {
  private final Signers signers;
  private final Keyring keyring;
  private final Rounds rounds;
  private final Map<ByteString, Signer> logged = new LruMap<>(Signers.MOST_IN_MEMORY);

  public Admissions(Signers signers, Keyring keyring, Rounds rounds) {
    this.signers = signers;
    this.keyring = keyring;
    this.rounds = rounds;
  }

  /** Takes signer info from a peer. */
  public void admit(ByteString info) throws UntrustedException {
    log(keyring.admit(info));
  }

  /** Null if the signer info must be fetched first. */
  public @Nullable Signer find(ByteString id) {
    Signer signer = logged.get(id);
    if (signer == null) {
      signer = signers.find(id);
      if (signer != null) {
        log(signer);
      }
    }
    return signer;
  }

  /** Whom the operator trusts. */
  public Trust trust() {
    return keyring;
  }

  /** Whether the key had neither expired nor been revoked at that time. */
  public boolean vouches(Signer signer, long atMillis) {
    return keyring.vouches(signer, atMillis);
  }

  /** Takes a signer that the keyring has admitted. */
  public void log(Signer signer) {
    if (!logged.containsKey(signer.id())) {
      logged.put(signer.id(), signer);
      signers.keep(signer);
      rounds.add(Stored.write(Stored.put(Keys.SIGNER.of(signer.id()), signer.info())));
    }
  }
}
