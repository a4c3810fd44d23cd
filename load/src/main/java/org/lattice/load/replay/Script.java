package org.lattice.load.replay;

import java.util.List;

/**
 * Plain-text edits by some writers, in the order that the host is to apply them, and the text that
 * must result. A vector and a trace are each one script.
 *
 * @param name where it stands in its file
 */
record Script(String name, String start, List<Turn> turns, String expected) {
  /**
   * One writer's edit.
   *
   * @param seen the writer had applied this many of the script's turns, and all of its own
   * @param patches each applies to the result of the one before
   */
  record Turn(int writer, int seen, List<Patch> patches) {}

  /** Counts in code points. */
  record Patch(int position, int deleted, String inserted) {
    int growth() {
      return inserted.codePointCount(0, inserted.length()) - deleted;
    }
  }

  int writers() {
    return 1 + turns.stream().mapToInt(Turn::writer).max().orElse(0);
  }
}
