package org.lattice.load.replay;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.lattice.load.replay.Script.Patch;
import org.lattice.load.replay.Script.Turn;

/**
 * Transformation vectors: one writer makes the {@code host} edits in turn, and another, who has
 * seen none of them, makes the {@code client} edit. An edit's splices all refer to the text before
 * it, in UTF-16 units.
 */
final class Vectors {
  private Vectors() {}

  static Script read(Field vector) throws IOException {
    String start = vector.get("start").text();
    List<Turn> turns = new ArrayList<>();
    StringBuilder hostText = new StringBuilder(start);
    for (Field edit : vector.get("host").list()) {
      turns.add(new Turn(0, 0, apply(edit, hostText)));
    }
    turns.add(new Turn(1, 0, apply(vector.get("client"), new StringBuilder(start))));
    return new Script(vector.path(), start, turns, vector.get("end").text());
  }

  /** Goes from right to left, so that no splice moves another. */
  private static List<Patch> apply(Field edit, StringBuilder text) throws IOException {
    String before = text.toString();
    List<Patch> patches = new ArrayList<>();
    int nextStart = before.length();
    for (Field field : edit.list().reversed()) {
      Patch splice = field.patch();
      field.checkFits(splice, before.length());
      int start = splice.position();
      int end = start + splice.deleted();
      if (end > nextStart) {
        throw field.error("splices must ascend without overlapping");
      }
      if (splitsPair(before, start) || splitsPair(before, end)) {
        throw field.error("it splits a surrogate pair; positions are UTF-16 units");
      }
      patches.add(
          new Patch(
              before.codePointCount(0, start),
              before.codePointCount(start, end),
              splice.inserted()));
      text.replace(start, end, splice.inserted());
      nextStart = start;
    }
    return patches;
  }

  private static boolean splitsPair(String text, int index) {
    return index < text.length() && Character.isLowSurrogate(text.charAt(index));
  }
}
