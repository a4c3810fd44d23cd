package org.lattice.trust.folder;

import static java.util.Comparator.comparing;

import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import org.lattice.trust.OwnKey;
import org.lattice.trust.Signer;
import org.lattice.trust.Trust;
import org.lattice.trust.UntrustedException;
import org.lattice.trust.pki.Credential;

/** The keys of signing.pem, and which of them to use. */
record SigningKeys(List<OwnKey> newestFirst, Trust trust) {

  static SigningKeys read(KeysFolder folder, Trust trust) throws KeysException {
    String domain = folder.domain();
    List<OwnKey> keys = new ArrayList<>();
    for (Credential credential : Pem.readCredentials(folder.signingFile())) {
      try {
        var key = new OwnKey(credential);
        Signer signer = trust.admit(key.signer().info());
        if (!signer.domain().equals(domain)) {
          throw new KeysException(folder.signingFile() + " holds " + signer + ", not of " + domain);
        }
        keys.add(key);
      } catch (GeneralSecurityException | UntrustedException e) {
        throw new KeysException(folder.signingFile() + ": " + e.getMessage(), e);
      }
    }
    keys.sort(comparing(OwnKey::signer, Signer.OLDEST_FIRST.reversed()));
    return new SigningKeys(List.copyOf(keys), trust);
  }

  /**
   * The newest valid key whose start has come; failing that, the newest of the valid ones that
   * start soonest. With none valid, the newest, so that peers can say what is wrong with it. A
   * revoked key is used only if all are, since a slow clock would think that it still counts.
   */
  OwnKey inUse(long nowMillis) {
    OwnKey best = null;
    for (OwnKey key : newestFirst) {
      if (trust.isRevoked(key.signer())) {
        continue;
      }
      boolean valid = trust.vouches(key.signer(), nowMillis);
      if (valid && key.signer().notBeforeMillis() <= nowMillis) {
        return key;
      }
      if (best == null
          || (valid
              && (key.signer().notBeforeMillis() < best.signer().notBeforeMillis()
                  || !trust.vouches(best.signer(), nowMillis)))) {
        best = key;
      }
    }
    return best != null ? best : newestFirst.getFirst();
  }

  /** The latest start of a key that peers may have met. */
  long lastStartShownMillis(long nowMillis) {
    Signer current = inUse(nowMillis).signer();
    boolean valid = trust.vouches(current, nowMillis) && !trust.isRevoked(current);
    return (valid ? current : newestFirst.getFirst().signer()).notBeforeMillis();
  }
}
