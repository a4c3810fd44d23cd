package org.lattice.load.plan;

import java.util.stream.IntStream;
import org.lattice.document.Delta;
import org.lattice.document.Op;
import org.lattice.load.scenario.ActionKind;
import org.lattice.load.scenario.Typing;

/**
 * A typist's endless sequence of actions. It depends on nothing that happens in the run, so a
 * viewer on another machine can work out when each was scheduled.
 */
public final class Actions {
  private static final ActionKind[] KINDS = ActionKind.values();

  private final Typing typing;
  private final Draws draws;
  private final int slots;
  private final Weighted kinds;
  private boolean first = true;
  private double seconds;
  private int slot;

  public Actions(Typing typing, Draws draws, int slots) {
    this.typing = typing;
    this.draws = draws;
    this.slots = slots;
    this.kinds = new Weighted(IntStream.range(0, KINDS.length), typing.mix()::get);
  }

  /** How many actions a typist's delta holds. Each is one operation, but a reply adds a message. */
  public static int countIn(Delta delta) {
    int actions = 0;
    for (Op op : delta.ops()) {
      actions += op instanceof Op.AddMessage ? 0 : 1;
    }
    return actions;
  }

  public Action next() {
    double u1 = draws.next();
    double u2 = draws.next();
    double u3 = draws.next();
    seconds += (0.5 + u1) / typing.rate();
    if (typing.pauseSeconds() > 0 && (first || u2 < 1 / typing.burst())) {
      seconds -= typing.pauseSeconds() * StrictMath.log(1 - u3);
      slot = first ? 0 : (slot + 1) % slots;
    }
    first = false;
    ActionKind kind = KINDS[kinds.choose(draws.next())];
    double where = draws.next();
    int span = 1 + Draws.pick(draws.next(), typing.span());
    return new Action(Math.round(seconds * 1e6), slot, kind, where, span);
  }
}
