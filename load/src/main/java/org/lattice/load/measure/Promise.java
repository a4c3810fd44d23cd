package org.lattice.load.measure;

/** The five promises, under their names in the report. */
public enum Promise {
  SAVED_STAYS,
  ONE_ORDER,
  AT_MOST_ONCE,
  NO_GAP_OR_REGRESS,
  NO_FALSE_ACK
}
