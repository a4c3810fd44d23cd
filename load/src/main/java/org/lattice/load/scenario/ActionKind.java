package org.lattice.load.scenario;

/** What a typist can do, in the order of a mix's weights. */
public enum ActionKind {
  TYPE(84),
  BACKSPACE(8),
  JUMP(5),
  PASTE(0.5),
  CUT(0.5),
  FORMAT(1),
  REPLY(1),
  PARTICIPANT(0);

  final double defaultWeight;

  ActionKind(double defaultWeight) {
    this.defaultWeight = defaultWeight;
  }
}
