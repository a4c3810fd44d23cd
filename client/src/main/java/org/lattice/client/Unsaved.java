package org.lattice.client;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;
import org.lattice.document.Delta;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.document.Step;

/**
 * Consecutive deltas of one writer that are not known to be saved. To keep them over a restart,
 * store each one's {@link Delta#bytes}.
 */
public record Unsaved(String conversation, List<Delta> deltas) {
  public Unsaved {
    checkArgument(Names.isConversation(conversation), "not a conversation id: %s", conversation);
    deltas = List.copyOf(deltas);
    checkArgument(!deltas.isEmpty(), "there must be a delta");
    for (int i = 1; i < deltas.size(); i++) {
      Delta delta = deltas.get(i);
      checkArgument(
          delta.previous().equals(deltas.get(i - 1).link()),
          "%s does not follow the one before it",
          delta);
    }
  }

  /** Everything that the deltas insert, in the order that it was typed. */
  public String text() {
    StringBuilder text = new StringBuilder();
    for (Delta delta : deltas) {
      for (Op op : delta.ops()) {
        if (op instanceof Op.Edit edit) {
          for (Step step : edit.steps()) {
            if (step instanceof Step.Insert insert) {
              text.append(insert.text());
            }
          }
        }
      }
    }
    return text.toString();
  }
}
