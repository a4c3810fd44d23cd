package org.lattice.replication.log;

import org.lattice.platform.Disk;
import org.lattice.platform.Storage;

/** Gives a store that came from elsewhere a log, which holds nothing but its base. */
public final class FirstEntry {
  private FirstEntry() {}

  /** Blocks. The store is open, and the disk empty. */
  public static void write(
      Storage storage, Position base, long origin, EraNames names, int format) {
    try (NodeState state = new NodeState(storage.disk());
        LogFiles files = new LogFiles(storage.disk())) {
      state.setTerm(base.term(), NodeState.NO_VOTE);
      state.setEra(NodeState.eraOf(base.term()), origin);
      state.setNames(names);
      state.save();
      files.create(base, origin);
    }
    SettledMark.write(storage.store(), base, format);
    storage.store().flush();
  }

  /** Blocks. Whether the log has taken nothing since it was begun, as by a restore. */
  public static boolean isAlone(Disk disk) {
    if (LogFiles.segmentNames(disk).size() != 1) {
      return false;
    }
    try (LogFiles files = new LogFiles(disk)) {
      files.scan();
      return files.newest().first() != 0 && files.newest().first() == files.newest().last();
    }
  }
}
