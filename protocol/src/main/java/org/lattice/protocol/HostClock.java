package org.lattice.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Entry;
import org.lattice.trust.OwnKey;
import org.lattice.trust.Trust;
import org.lattice.trust.UntrustedException;
import org.lattice.trust.Verifier;
import org.lattice.trust.proto.TrustProto.ClockCorrection;
import org.lattice.trust.proto.TrustProto.Vouching;

/**
 * When a host's entries were made, as far as it has said.
 *
 * <p>A key time may lag, and a shown time may be ahead. A host that starts a day after its keys
 * were made sees just what one sees whose clock, and its peers', is a day ahead. So it stores both
 * times, and rounds them to mark that it believes the shown one. If that clock is later set back,
 * the host signs a correction. None reaches below the key time, which binds a dishonest host too.
 */
public final class HostClock {
  public static final HostClock UNCORRECTED = new HostClock(null);

  /** The key time of an entry whose shown time is believed is a multiple of this. */
  public static final long KEY_STEP_MILLIS = 60_000;

  /** And its shown time is a multiple of this. */
  public static final long SHOWN_STEP_MILLIS = 10;

  private final @Nullable VouchedKey statement;

  private HostClock(@Nullable VouchedKey statement) {
    this.statement = statement;
  }

  /** As a host. It has the form of a vouching for its own key, which earlier releases pass over. */
  public static Vouching sign(List<ClockCorrection> corrections, Trust trust, OwnKey key)
      throws UntrustedException {
    return VouchedKey.vouch(trust, key, key.signer()).toBuilder()
        .addAllCorrections(corrections)
        .setCorrectionsProof(key.sign(List.of(Leaves.corrections(corrections))).getFirst())
        .build();
  }

  /** Checks that the key which made the vouching also signed its corrections. */
  public static HostClock of(VouchedKey statement, Verifier verifier) throws UntrustedException {
    Vouching vouching = statement.vouching();
    if (!verifier.verify(
        statement.hostKey(),
        Leaves.corrections(vouching.getCorrectionsList()),
        vouching.getCorrectionsProof())) {
      throw new UntrustedException(
          "a correction of its clock was not signed by " + statement.hostKey().domain());
    }
    return new HostClock(statement);
  }

  /** Whether these two times of an entry say that its host believes the shown one. */
  public static boolean isBelieved(long shownMillis, long keyMillis) {
    return keyMillis < shownMillis
        && keyMillis % KEY_STEP_MILLIS == 0
        && shownMillis % SHOWN_STEP_MILLIS == 0;
  }

  /** The time at which the keys that signed the entry are judged. */
  public long madeMillis(Entry entry, Trust trust) {
    long key = entry.keyTimeMillis();
    if (!isBelieved(entry.timeMillis(), key)) {
      return key;
    }
    long lag = entry.timeMillis() - key;
    if (statement != null) {
      for (ClockCorrection correction : statement.vouching().getCorrectionsList()) {
        long most = Math.clamp(correction.getMostLagMs(), 0, lag);
        if (correction.getFromKeyMs() <= key
            && key <= correction.getToKeyMs()
            && statement.holdsAt(trust, key + most - Signatures.GRACE_MILLIS)) {
          lag = most;
        }
      }
    }
    return key + lag;
  }
}
