package org.lattice.replication;

import org.lattice.platform.Storage;
import org.lattice.replication.log.LogFiles;
import org.lattice.replication.log.Voucher;

/** For a copy that has lost its seat, and has been stopped. */
public final class Erasure {
  private Erasure() {}

  /** Its next start, in whichever seat, is then unproven. */
  public static void forgetVoucher(Storage storage) {
    Voucher.erase(storage.memory());
  }

  /** Blocks. A guest has none until its store is whole. */
  public static boolean hasLog(Storage storage) {
    return !LogFiles.segmentNames(storage.disk()).isEmpty();
  }

  /** Blocks. For a closed copy that may be the only one with some edits. */
  public static void setAside(Storage storage) {
    forgetVoucher(storage);
    storage.setAside().run();
  }

  /** Blocks. The log goes first, since a store without its log is only an old disk. */
  public static void erase(Storage storage) {
    forgetVoucher(storage);
    LogFiles.eraseAll(storage.disk());
    storage.store().erase();
    storage.disk().list().forEach(storage.disk()::delete);
  }
}
