package org.lattice.domain.program;

import java.util.ArrayList;
import java.util.List;
import org.lattice.document.Conversation;
import org.lattice.document.Op;
import org.lattice.document.Refusal;
import org.lattice.document.Span;
import org.lattice.document.Step;
import org.lattice.document.VisibleEdit;

/**
 * What a program wants done. It gives the same operations on every node and at every later time,
 * which is what lets the history recognise a repeat.
 */
public sealed interface Change {
  /** The version that the operations count items at. */
  long base();

  List<Op> ops(Conversation document) throws Refusal;

  /**
   * The same change, with each replacement after the first item that it replaces, so that what
   * others add on either side stays on its side.
   */
  default Change anchored(Conversation document) {
    return this;
  }

  /** Operations that touch no existing text, and so can stand on version 0. */
  record Plain(long base, List<Op> ops) implements Change {
    public Plain(List<Op> ops) {
      this(0, ops);
    }

    @Override
    public List<Op> ops(Conversation document) {
      return ops;
    }
  }

  /** Edits by visible position in a message as it was at the base. */
  record Edit(long base, long message, List<VisibleEdit> edits) implements Change {
    @Override
    public List<Op> ops(Conversation document) throws Refusal {
      return List.of(document.editAt(base, message, edits));
    }

    @Override
    public Change anchored(Conversation document) {
      List<VisibleEdit> split = new ArrayList<>();
      for (VisibleEdit edit : edits) {
        if (edit instanceof VisibleEdit.Splice(int at, int count, String text, var attributes)
            && count > 0
            && !text.isEmpty()) {
          split.add(VisibleEdit.delete(at, 1));
          split.add(new VisibleEdit.Splice(at + 1, count - 1, text, attributes));
        } else {
          split.add(edit);
        }
      }
      return new Edit(base, message, split);
    }
  }

  /** Replaces all that a message held at the base. What others have typed since stays. */
  record Replace(long base, long message, List<Span> spans) implements Change {
    @Override
    public List<Op> ops(Conversation document) throws Refusal {
      List<VisibleEdit> edits = new ArrayList<>();
      spans.forEach(
          span -> edits.add(new VisibleEdit.Splice(0, 0, span.text(), span.attributes())));
      edits.add(VisibleEdit.delete(0, document.lengthAt(base, message)));
      return List.of(document.editAt(base, message, edits));
    }

    @Override
    public Change anchored(Conversation document) {
      int length = document.lengthAt(base, message);
      if (length == 0 || spans.stream().allMatch(span -> span.text().isEmpty())) {
        return this;
      }
      List<VisibleEdit> edits = new ArrayList<>(List.of(VisibleEdit.delete(0, 1)));
      spans.forEach(
          span -> edits.add(new VisibleEdit.Splice(1, 0, span.text(), span.attributes())));
      edits.add(VisibleEdit.delete(1, length - 1));
      return new Edit(base, message, edits);
    }
  }

  /** Deletes a message, and the text that it held at the base. */
  record Delete(long base, long message) implements Change {
    @Override
    public List<Op> ops(Conversation document) throws Refusal {
      List<Op> ops = new ArrayList<>();
      if (document.lengthAt(base, message) > 0) {
        ops.addAll(new Replace(base, message, List.of()).ops(document));
      }
      ops.add(new Op.DeleteMessage(message));
      return ops;
    }
  }

  /** The operations that add a message with this text. */
  static List<Op> post(long message, long parent, List<Span> spans) {
    List<Step> steps =
        spans.stream()
            .filter(span -> !span.text().isEmpty())
            .<Step>map(span -> new Step.Insert(0, span.text(), span.attributes()))
            .toList();
    Op add = new Op.AddMessage(message, parent);
    return steps.isEmpty() ? List.of(add) : List.of(add, new Op.Edit(message, steps));
  }
}
