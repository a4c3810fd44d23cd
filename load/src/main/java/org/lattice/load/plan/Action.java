package org.lattice.load.plan;

import org.lattice.load.scenario.ActionKind;

/**
 * One thing that a typist does.
 *
 * @param offsetMicros from when the typist starts
 * @param slot which of its open conversations it acts in
 * @param where the draw that chooses a position, a message or a domain
 * @param span how many characters it acts on, for the kinds that take several
 */
public record Action(long offsetMicros, int slot, ActionKind kind, double where, int span) {}
