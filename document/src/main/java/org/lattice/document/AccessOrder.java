package org.lattice.document;

/**
 * A change of access follows all that its author sent before, and precedes all that comes after.
 *
 * <p>A host keeps only the order of one writer's deltas. So between two writers, a client sends the
 * later delta once the earlier is held or answered, and a follower once it is answered.
 */
public final class AccessOrder {
  private AccessOrder() {}

  /** Whether it changes a participant or a {@linkplain Controls control}. */
  public static boolean isChange(Op op) {
    return Controls.changesAccess(op)
        || (op instanceof Op.SetAttribute set && Controls.isKey(set.key()));
  }

  public static boolean isChange(Delta delta) {
    for (Op op : delta.ops()) {
      if (isChange(op)) {
        return true;
      }
    }
    return false;
  }

  /** Whether it removes or bans someone. They are still sent the rest of its delta. */
  public static boolean shutsOut(Op op) {
    return op instanceof Op.RemoveParticipant
        || (op instanceof Op.SetAttribute set
            && Controls.bannedBy(set.key()) != null
            && !set.value().isEmpty());
  }

  /** Whether it only says on what condition a role is set. */
  public static boolean isMark(Op op) {
    return op.equals(RoleChangeMark.OP) || Prerequisite.of(op) != null;
  }

  /** Whether it may take away something that a newcomer should not see. */
  public static boolean hides(Op op) {
    return switch (op) {
      case Op.Edit edit -> !edit.steps().stream().allMatch(step -> step instanceof Step.Insert);
      case Op.DeleteMessage _ -> true;
      case Op.SetAttribute _ -> !isMark(op);
      default -> false;
    };
  }
}
