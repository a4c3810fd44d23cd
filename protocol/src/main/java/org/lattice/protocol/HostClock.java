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
 *
 * <p>A host may instead mark that it doubts the shown time. That then counts only against a
 * backdated revocation that spans it.
 */
public final class HostClock {
  public static final HostClock UNCORRECTED = new HostClock(null);

  /** The key time of a marked entry is a multiple of this. */
  public static final long KEY_STEP_MILLIS = 60_000;

  /** The mark is the remainder of its shown time by this. */
  private static final long SHOWN_STEP_MILLIS = 10;

  private static final long BELIEVED = 0;
  private static final long DOUBTED = 5;

  /**
   * When the keys that signed an entry are judged.
   *
   * @param atMillis they must count at this time
   * @param doubtedMillis and no backdated revocation may span this one, unless it is 0
   */
  public record Times(long atMillis, long doubtedMillis) {
    public static Times at(long millis) {
      return new Times(millis, 0);
    }

    /** The same, with another time at which they must count. */
    public Times withAt(long millis) {
      return new Times(millis, doubtedMillis);
    }
  }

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

  /** The latest shown time that bears the mark and is not after this reading of the clock. */
  public static long marked(long millis, boolean believed) {
    return millis - Math.floorMod(millis - (believed ? BELIEVED : DOUBTED), SHOWN_STEP_MILLIS);
  }

  /** Whether these two times of an entry say that its host believes the shown one. */
  public static boolean isBelieved(long shownMillis, long keyMillis) {
    return bears(BELIEVED, shownMillis, keyMillis);
  }

  /** Whether they say that it believes or doubts it. */
  public static boolean isMarked(long shownMillis, long keyMillis) {
    return isBelieved(shownMillis, keyMillis) || bears(DOUBTED, shownMillis, keyMillis);
  }

  private static boolean bears(long mark, long shownMillis, long keyMillis) {
    return keyMillis < shownMillis
        && keyMillis % KEY_STEP_MILLIS == 0
        && shownMillis % SHOWN_STEP_MILLIS == mark;
  }

  public Times made(Entry entry, Trust trust) {
    long key = entry.keyTimeMillis();
    if (!isMarked(entry.timeMillis(), key)) {
      return Times.at(key);
    }
    long shown = correctedMillis(entry, trust);
    return isBelieved(entry.timeMillis(), key) ? Times.at(shown) : new Times(key, shown);
  }

  private long correctedMillis(Entry entry, Trust trust) {
    long key = entry.keyTimeMillis();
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
