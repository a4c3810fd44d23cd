package org.lattice.document;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Says that the {@link Op.SetParticipant} after it changes a role, and must not add anyone. Made on
 * an old list, it would otherwise bring back someone who has been removed meanwhile.
 *
 * <p>The mark removes an attribute that nobody sets, so to all but the host it changes nothing.
 */
public final class RoleChangeMark {
  public static final Op.SetAttribute OP = new Op.SetAttribute("role-change", "");

  private RoleChangeMark() {}

  /** Whether a new writer may use it, which one that is past a {@link WriterLimit} may not. */
  public static boolean fits(Conversation conversation) {
    return conversation.writers.count() < Limits.WRITERS_PER_AUTHOR;
  }

  /** For the host, once it knows that the delta's author may see who takes part. */
  public static void check(Conversation conversation, Delta delta) throws Refusal {
    List<Op> ops = delta.ops();
    Map<String, Boolean> takesPart = new HashMap<>();
    for (int i = 0; i < ops.size(); i++) {
      if (ops.get(i) instanceof Op.RemoveParticipant(String address)) {
        takesPart.put(address, false);
      } else if (ops.get(i) instanceof Op.SetParticipant(String address, Role _)) {
        boolean isListed = takesPart.getOrDefault(address, conversation.role(address) != null);
        if (!isListed && i > 0 && ops.get(i - 1).equals(OP)) {
          throw new Refusal(
              Refusal.REMOVED,
              "The role of " + address + " was not changed: they have been removed.");
        }
        takesPart.put(address, true);
      }
    }
  }
}
