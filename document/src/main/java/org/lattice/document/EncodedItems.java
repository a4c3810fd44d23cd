package org.lattice.document;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.lattice.document.proto.DocumentProto;

/**
 * A message's items as a snapshot brought them. A client looks at few of a long conversation's
 * messages, so each becomes a tree only when it is read or edited. Its runs are checked at once, so
 * that cannot fail. Immutable.
 */
final class EncodedItems extends Extent {
  private static final Stamp LOADED = new Stamp(0, 0, new View(0, View.NO_WRITER));

  private final byte[] runs;
  private long attributeWeight;

  private EncodedItems(byte[] runs) {
    this.runs = runs;
  }

  /** Takes the runs that end a content's message. Throws as the reader does. */
  static ItemTree read(CanonicalReader in) {
    EncodedItems items =
        new EncodedItems(Arrays.copyOfRange(in.array(), in.position(), in.limit()));
    forEachRun(in, items::count);
    return new ItemTree(items, items.attributeWeight);
  }

  private void count(Run run) {
    int length = run.text().codePointCount(0, run.text().length());
    checkArgument(
        run.deleted() >= 0 && (long) size + run.deleted() + length <= Limits.MESSAGE_ITEMS,
        "a message has too many items");
    size += run.deleted() + length;
    live += length;
    attributeWeight += (long) length * run.attributes().weight();
  }

  @Override
  long heapBytes() {
    return runs.length;
  }

  /** Fills one leaf after another, which is much quicker than inserting. */
  Node unpack() {
    List<Leaf> leaves = new ArrayList<>(List.of(new Leaf()));
    forEachRun(
        new CanonicalReader(runs),
        run -> {
          append(leaves, Insertion.ofDeleted(run.deleted(), LOADED));
          append(leaves, new Insertion(run.text(), run.attributes(), LOADED));
        });
    return Branch.above(leaves);
  }

  private static void append(List<Leaf> leaves, Insertion piece) {
    while (piece.remaining() > 0) {
      if (leaves.getLast().isFull()) {
        leaves.add(new Leaf());
      }
      leaves.getLast().insert(leaves.getLast().size, piece);
    }
  }

  private static void forEachRun(CanonicalReader in, Consumer<Run> action) {
    while (in.has(DocumentProto.Message.RUNS_FIELD_NUMBER)) {
      int outer = in.enter();
      action.accept(
          new Run(
              in.count(DocumentProto.Run.DELETED_FIELD_NUMBER),
              in.text(DocumentProto.Run.TEXT_FIELD_NUMBER),
              in.attributes(DocumentProto.Run.ATTRIBUTES_FIELD_NUMBER)));
      in.leave(outer);
    }
  }
}
