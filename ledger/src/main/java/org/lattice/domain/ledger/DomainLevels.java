package org.lattice.domain.ledger;

import org.lattice.document.Levels;

/** The highest {@linkplain Levels rule level} that each domain can follow. */
public final class DomainLevels {
  private static final int FIRST_FORMAT = 6;

  private DomainLevels() {}

  /** This domain's. Until its upgrade is finished, any node may still run the release before. */
  public static int own(int format) {
    return format < FIRST_FORMAT ? Levels.FIRST : Levels.SECOND;
  }
}
