package org.lattice.document;

/**
 * What an author may still do once they, or the conversation, have had too many writers. A new
 * writer may then only take something away or hand over ownership. The author's old writers type
 * on, but add and demote nobody, so what there is to take away stays bounded.
 */
final class WriterLimit {
  private WriterLimit() {}

  static void check(Conversation conversation, Delta delta, Writers.Writer writer) throws Refusal {
    Writers writers = conversation.writers;
    if (writers.count() < Limits.WRITERS_PER_AUTHOR) {
      return;
    }
    String author = delta.writer().author();
    boolean spent =
        writers.countOf(author) >= Limits.WRITERS_PER_AUTHOR
            || (writers.count() >= Limits.WRITERS && !Names.isServer(author));
    if (spent
        && !(writer.number == 0
            ? onlyTidies(conversation, delta)
            : keepsRoles(conversation, delta))) {
      throw new Refusal(
          Refusal.TOO_LARGE,
          "The conversation has had too many writers. You can still delete, remove and leave.");
    }
  }

  private static boolean keepsRoles(Conversation conversation, Delta delta) {
    return delta.ops().stream()
        .allMatch(op -> !(op instanceof Op.SetParticipant set) || handsOver(conversation, set));
  }

  private static boolean handsOver(Conversation conversation, Op.SetParticipant set) {
    return set.role() == Role.OWNER && conversation.role(set.address()) != null;
  }

  private static boolean onlyTidies(Conversation conversation, Delta delta) {
    boolean changes = false;
    for (Op op : delta.ops()) {
      switch (op) {
        case Op.RemoveParticipant remove -> changes |= conversation.role(remove.address()) != null;
        case Op.SetParticipant set when handsOver(conversation, set) ->
            changes |= conversation.role(set.address()) != Role.OWNER;
        case Op.DeleteMessage delete -> {
          MessageInfo message = conversation.message(delete.id());
          changes |= message != null && !message.deleted();
        }
        case Op.Edit edit when edit.steps().stream().allMatch(Step.Delete.class::isInstance) ->
            changes = changes || deletesText(conversation, delta, edit);
        default -> {
          return false;
        }
      }
    }
    return changes;
  }

  private static boolean deletesText(Conversation conversation, Delta delta, Op.Edit edit) {
    Message message = conversation.find(edit.message());
    if (message == null) {
      return false;
    }
    View view = new View((int) delta.baseVersion(), View.NO_WRITER);
    Op.Edit rebased = message.items.rebase(edit, view, ItemTree.Side.LEFT);
    if (rebased == null) {
      return false;
    }
    ItemTree trial = message.items.fork();
    trial.apply(rebased, new Stamp((int) conversation.version() + 1, 0, view));
    return trial.live() < message.items.live();
  }
}
