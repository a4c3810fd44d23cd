package org.lattice.load.plan;

import com.google.common.primitives.ImmutableIntArray;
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

  /** Later than any run ends, with room left to count in nanoseconds. */
  private static final Action NEVER = new Action(1L << 50, 0, ActionKind.TYPE, 0, 1);

  private final Typing typing;
  private final Draws draws;
  private final ImmutableIntArray slots;
  private final Weighted kinds;
  private boolean first = true;
  private double seconds;
  private int slot;

  /** For a typist with one conversation. */
  public Actions(Typing typing, Draws draws) {
    this(typing, draws, ImmutableIntArray.of(0));
  }

  /** See {@link ClientPlan#slots}. At least one is not left out. */
  Actions(Typing typing, Draws draws, ImmutableIntArray slots) {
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

  /** Passes over those in conversations that are left out, whose time still goes by. */
  public Action next() {
    Action action = draw();
    while (action.slot() == ClientPlan.LEFT_OUT) {
      action = typing.pauseSeconds() > 0 ? draw() : NEVER;
    }
    return action;
  }

  private Action draw() {
    double u1 = draws.next();
    double u2 = draws.next();
    double u3 = draws.next();
    seconds += (0.5 + u1) / typing.rate();
    if (typing.pauseSeconds() > 0 && (first || u2 < 1 / typing.burst())) {
      seconds -= typing.pauseSeconds() * StrictMath.log(1 - u3);
      slot = first ? 0 : (slot + 1) % slots.length();
    }
    first = false;
    ActionKind kind = KINDS[kinds.choose(draws.next())];
    double where = draws.next();
    int span = 1 + Draws.pick(draws.next(), typing.span());
    return new Action(Math.round(seconds * 1e6), slots.get(slot), kind, where, span);
  }
}
