package org.lattice.replication.log;

import org.lattice.platform.Disk;

/** What the files of 0.1.0 and 0.2.0 show without having been meant to. */
public final class EarlierLogs {
  private EarlierLogs() {}

  /**
   * Whether the node last ran as one of three. Those releases saved a term only before they sent it
   * to a sibling, and in a restore, while a lone node logged a new term at each start. Blocks.
   */
  public static boolean hadSiblings(Disk disk) {
    try (NodeState state = new NodeState(disk);
        LogFiles files = new LogFiles(disk)) {
      state.checkReadable();
      files.scan();
      return state.term() > NodeState.firstTermOf(state.era()) && state.term() >= files.lastTerm();
    }
  }
}
