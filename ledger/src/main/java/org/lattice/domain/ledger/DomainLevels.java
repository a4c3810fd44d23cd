package org.lattice.domain.ledger;

import com.google.common.primitives.Ints;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Delta;
import org.lattice.document.Levels;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.platform.Store;

/** The highest {@linkplain Levels rule level} that each domain can follow. */
public final class DomainLevels {
  /** Stands for the level of a peer that has not connected since this domain's upgrade. */
  public static final int UNHEARD = 0;

  private static final int FIRST_FORMAT = 6;

  private DomainLevels() {}

  /** This domain's. Until its upgrade is finished, any node may still run the release before. */
  public static int own(int format) {
    return format < FIRST_FORMAT ? Levels.FIRST : Levels.SECOND;
  }

  /** What a peer declared when it last connected. */
  public static int of(Store store, String peer) {
    byte[] row = store.get(Keys.LEVEL.of(peer));
    return row == null ? UNHEARD : Ints.fromByteArray(row);
  }

  /**
   * A restore may have undone the upgrade that the conversation needs. Until that is finished
   * again, its host answers as if it had none such.
   */
  public static boolean mayBeWithheld(Ledger ledger, ConversationCopy copy) {
    return !copy.hosted()
        && ledger.cache().restores().any()
        && own(ledger.format()) < Levels.NEWEST;
  }

  /** To be logged, once this domain is past the first level itself. */
  public static Row declared(String peer, int level) {
    return Stored.put(Keys.LEVEL.of(peer), Stored.wrap(Ints.toByteArray(level)));
  }

  /**
   * This domain or the host, if it would save the delta's wish without granting or refusing it, or
   * may be unable to parse the delta. Otherwise null.
   */
  public static @Nullable String deafTo(Ledger ledger, ConversationCopy copy, Delta delta) {
    if (own(ledger.format()) == Levels.FIRST) {
      return ledger.domain();
    }
    int host = copy.hosted() ? own(ledger.format()) : of(ledger.store(), copy.host());
    boolean deaf =
        host == UNHEARD ? Levels.toRead(delta.ops()) > Levels.FIRST : host == Levels.FIRST;
    return deaf ? copy.host() : null;
  }
}
