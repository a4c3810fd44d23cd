package org.lattice.document;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stamped index: one message's items in a B-tree, each with the {@link Stamp} that inserted it.
 * Items are never removed, so nodes only split.
 */
final class ItemTree {
  /** Which side of a gap's unseen items an insert takes. The delta ordered later goes left. */
  enum Side {
    LEFT,
    RIGHT
  }

  /** The root, or the packed or encoded items until something needs the tree. */
  private Extent top;

  /** The runs as they were last saved, until the items change. */
  private ByteString savedRuns = ByteString.EMPTY;

  private int generation;
  private long attributeWeight;

  /** No item's attributes weigh more. It is negative until it is first asked for. */
  private long heaviest = -1;

  /** The runs of live items with equal attributes, when they were last counted. -1 before. */
  private int countedRuns = -1;

  private long stepsSinceCount;

  /** The length of {@link #encodedRuns}, or -1 if the items have changed since it was asked for. */
  private int runsBytes = -1;

  /** Who inserted last, and the largest stamp from before they began. */
  private int lastWriter = Integer.MIN_VALUE;

  private int beforeLastWriter;

  /** Null unless this tree is part of a server's document. */
  private @Nullable Footprint footprint;

  private long countedBytes;

  ItemTree() {
    top = new Leaf();
  }

  ItemTree(Extent top, long attributeWeight) {
    this(top, attributeWeight, ByteString.EMPTY);
  }

  ItemTree(Extent top, long attributeWeight, ByteString savedRuns) {
    this.top = top;
    this.attributeWeight = attributeWeight;
    this.savedRuns = savedRuns;
  }

  private ItemTree(ItemTree original) {
    top = original.root();
    generation = original.generation + 1;
    attributeWeight = original.attributeWeight;
    heaviest = original.heaviest;
    countedRuns = original.countedRuns;
    stepsSinceCount = original.stepsSinceCount;
    lastWriter = original.lastWriter;
    beforeLastWriter = original.beforeLastWriter;
  }

  /** A copy that shares nodes until it changes them. Change this tree only after dropping it. */
  ItemTree fork() {
    return new ItemTree(this);
  }

  /** From now on, keeps its share of a footprint up to date. */
  void countIn(Footprint whole) {
    footprint = whole;
    recount();
  }

  /** Takes over the share of the tree that it was forked from. */
  void replace(ItemTree original) {
    footprint = original.footprint;
    countedBytes = original.countedBytes;
    recount();
  }

  private void recount() {
    if (footprint != null) {
      long bytes = top.heapBytes() + (top instanceof PackedItems ? 0 : savedRuns.size());
      footprint.add(bytes - countedBytes);
      countedBytes = bytes;
    }
  }

  /** Returns a root that never changes: from now on this tree copies a node before changing it. */
  Extent freeze() {
    generation++;
    return top;
  }

  /** Without unpacking anything. */
  Extent top() {
    return top;
  }

  ByteString savedRuns() {
    return savedRuns;
  }

  /** Takes over what a frozen copy has encoded, unless the items have changed since. */
  void adopt(Extent frozenRoot, ItemTree copy) {
    if (top == frozenRoot) {
      top = copy.top;
      savedRuns = copy.savedRuns;
      recount();
    }
  }

  private Node root() {
    if (top instanceof Node node) {
      return node;
    }
    if (top instanceof PackedItems packed) {
      savedRuns = packed.runs;
      top = packed.unpack();
    } else {
      top = ((EncodedItems) top).unpack();
    }
    if (footprint != null) {
      recount();
      footprint.reshaped();
    }
    return (Node) top;
  }

  /** The saved form. It has encoded runs only if it was packed with them. */
  PackedItems pack() {
    try {
      return top instanceof PackedItems packed ? packed : PackedItems.of(this, ByteString.EMPTY);
    } catch (IOException e) {
      throw new UncheckedIOException("writing to memory failed", e);
    }
  }

  /** Keeps the runs of what {@link #pack} has just given, and the tree too unless at rest. */
  void keep(PackedItems packed, boolean atRest) {
    if (atRest || top instanceof PackedItems) {
      top = packed;
    }
    savedRuns = packed.runs;
    recount();
  }

  /** The items as the {@code runs} of a content's message. */
  ByteString encodedRuns() {
    ByteString known = top instanceof PackedItems packed ? packed.runs : savedRuns;
    return known.isEmpty() ? ContentForm.encodeRuns(this) : known;
  }

  /** Items, deleted ones included. */
  int size() {
    return top.size;
  }

  int live() {
    return top.live;
  }

  /** The version that last inserted an item. */
  int newest() {
    return top.newest;
  }

  long attributeWeight() {
    return attributeWeight;
  }

  /** The most that attributes take in {@link #encodedRuns}. It leaves packed items packed. */
  long encodedAttributeBytes() {
    if (attributeWeight > 0 && runsBytes < 0) {
      runsBytes = Math.clamp(ContentForm.runsBytes(this), 0, Integer.MAX_VALUE);
    }
    return attributeWeight == 0 ? 0 : Math.min(attributeWeight, runsBytes);
  }

  /** The most that the attributes of so many items can weigh. It unpacks nothing. */
  long mostAttributeWeight(int count) {
    if (heaviest < 0 && top instanceof Node node) {
      heaviest = attributeWeight == 0 ? 0 : heaviest(node);
    }
    return heaviest < 0 ? attributeWeight : Math.min(attributeWeight, count * heaviest);
  }

  private static long heaviest(Node node) {
    long most = 0;
    switch (node) {
      case Leaf leaf -> {
        for (int i = 0; i < leaf.size && leaf.hasAttributes(); i++) {
          most = Math.max(most, leaf.attributes(i).weight());
        }
      }
      case Branch branch -> {
        for (int i = 0, start = 0; start < branch.size; start += branch.size(i++)) {
          most = Math.max(most, heaviest(branch.child(i)));
        }
      }
    }
    return most;
  }

  /**
   * Whether there would be more runs of equal attributes than this, if each of the edit's steps
   * added two. The answer follows from the content alone.
   */
  boolean mayPassRuns(long most, Op.Edit edit) {
    long room = most - 2L * edit.steps().size();
    if (countedRuns < 0 || (stepsSinceCount > 0 && countedRuns + 2 * stepsSinceCount > room)) {
      countedRuns = countRuns();
      stepsSinceCount = 0;
    }
    return countedRuns > room;
  }

  private int countRuns() {
    List<Leaf> leaves = new ArrayList<>();
    collect(root(), leaves);
    int runs = 0;
    Attributes last = null;
    for (Leaf leaf : leaves) {
      for (int i = 0; i < leaf.size; i = leaf.alikeEnd(i)) {
        if (leaf.item(i) >= 0 && !leaf.attributes(i).equals(last)) {
          last = leaf.attributes(i);
          runs++;
        }
      }
    }
    return runs;
  }

  private void noteItemOf(long weight) {
    if (heaviest >= 0) {
      heaviest = Math.max(heaviest, weight);
    }
  }

  /** The weight of the attributes of the items {@code from} up to {@code to}. */
  long attributeWeight(int from, int to) {
    return attributeWeight == 0 ? 0 : attributeWeight(root(), from, to);
  }

  private static long attributeWeight(Node node, int from, int to) {
    long weight = 0;
    switch (node) {
      case Leaf leaf -> {
        for (int i = Math.max(from, 0); i < Math.min(to, leaf.size); i++) {
          weight += leaf.attributes(i).weight();
        }
      }
      case Branch branch -> {
        for (int i = 0, start = 0; start < Math.min(to, branch.size); start += branch.size(i++)) {
          if (from < start + branch.size(i)) {
            weight += attributeWeight(branch.child(i), from - start, to - start);
          }
        }
      }
    }
    return weight;
  }

  /**
   * Turns an edit that counts a view's items into one that counts all of them, in at most one pass.
   * Returns null if it runs past the view's end.
   */
  Op.@Nullable Edit rebase(Op.Edit edit, View view, Side side) {
    List<Step> original = edit.steps();
    long span = 0;
    for (int i = 0; i < original.size(); i++) {
      Step step = original.get(i);
      span += (long) step.keep() + (step instanceof Step.Insert ? 0 : step.count());
    }
    if (span > top.size) {
      return null;
    }
    if (top.newest <= view.base() || hasOnlyOwnInserts(view)) {
      return edit;
    }
    List<Step> steps = new ArrayList<>(original.size());
    int at = 0;
    for (int i = 0; i < original.size(); i++) {
      Step step = original.get(i);
      at =
          step instanceof Step.Insert
              ? rebaseInsert(step, at, view, side, steps)
              : rebaseRange(step, at, view, steps);
      if (at == View.NOT_FOUND) {
        return null;
      }
    }
    return new Op.Edit(edit.message(), steps.size() == 1 ? List.of(steps.getFirst()) : steps);
  }

  /** Whether all that is newer than the base is the view's own, as when one person types ahead. */
  private boolean hasOnlyOwnInserts(View view) {
    return view.writer() == lastWriter && view.base() >= beforeLastWriter;
  }

  private int rebaseInsert(Step step, int from, View view, Side side, List<Step> out) {
    int afterNext = side == Side.RIGHT ? locate(view, from, step.keep() + 1) : View.NOT_FOUND;
    int at = afterNext - 1;
    if (afterNext == View.NOT_FOUND) {
      int afterLeft = locate(view, from, step.keep());
      if (afterLeft == View.NOT_FOUND) {
        return afterLeft;
      }
      at = side == Side.LEFT ? afterLeft : top.size;
    }
    out.add(step.moved(at - from, step.count()));
    return at;
  }

  /** Adds one step for each stretch of the range that unseen items do not interrupt. */
  private int rebaseRange(Step step, int from, View view, List<Step> out) {
    int at = from;
    for (int keep = step.keep(), left = step.count(); left > 0; keep = 0) {
      int afterFirst = locate(view, at, keep + 1);
      if (afterFirst == View.NOT_FOUND) {
        return afterFirst;
      }
      int start = afterFirst - 1;
      int end = view.firstUnseen(root(), afterFirst, Math.min(start + left, top.size));
      out.add(step.moved(start - at, end - start));
      left -= end - start;
      at = end;
    }
    return at;
  }

  /** The position after the view's {@code count}th item from {@code from} on, or -1. */
  int locate(View view, int from, int count) {
    return view.after(root(), from, count);
  }

  /** Applies an edit that counts all items and fits. */
  void apply(Op.Edit edit, Stamp stamp) {
    if (root().generation != generation) {
      top = root().writableBy(generation);
    }
    savedRuns = ByteString.EMPTY;
    runsBytes = -1;
    stepsSinceCount += edit.steps().size();
    int at = 0;
    for (int i = 0; i < edit.steps().size(); i++) {
      Step step = edit.steps().get(i);
      at += step.keep();
      int end = at + step.count();
      if (step instanceof Step.Insert insert) {
        insert(at, new Insertion(insert.text(), insert.attributes(), stamp));
      } else if (step instanceof Step.Format format) {
        format(at, end, format.attributes(), stamp);
      } else {
        delete(at, end, stamp);
      }
      at = end;
    }
    recount();
  }

  /** Only within {@link #apply}, or on a tree that is never forked or frozen. */
  void delete(int start, int end, Stamp stamp) {
    attributeWeight +=
        root().update(start, end, (leaf, from, to) -> leaf.delete(from, to, stamp.version()));
  }

  /** Only where {@link #delete} may be called. */
  void format(int start, int end, Attributes format, Stamp stamp) {
    Formatting formatting = new Formatting(format, stamp);
    attributeWeight +=
        root().update(start, end, (leaf, from, to) -> leaf.format(from, to, formatting));
    noteItemOf(formatting.heaviest());
  }

  private void insert(int position, Insertion insertion) {
    attributeWeight += (long) insertion.remaining() * insertion.attributes.weight();
    noteItemOf(insertion.attributes.weight());
    if (insertion.stamp.writer() != lastWriter) {
      lastWriter = insertion.stamp.writer();
      beforeLastWriter = top.newest;
    }
    int at = position;
    while (insertion.remaining() > 0) {
      if (root().isFull()) {
        top = new Branch(List.of(root()), generation);
      }
      at += root().insert(at, insertion);
    }
  }

  /** The position directly after the {@code count}th live item; 0 for 0, and -1 past the end. */
  int afterLive(int count) {
    if (count < 0 || count > top.live) {
      return View.NOT_FOUND;
    }
    int start = 0;
    int left = count;
    Node node = root();
    while (node instanceof Branch branch) {
      int i = 0;
      for (; left > branch.live(i); i++) {
        left -= branch.live(i);
        start += branch.size(i);
      }
      node = branch.child(i);
    }
    return start + ((Leaf) node).afterLive(left);
  }

  int liveBefore(int position) {
    int live = 0;
    int offset = position;
    Node node = root();
    while (node instanceof Branch branch) {
      int i = 0;
      for (; offset > branch.size(i); i++) {
        offset -= branch.size(i);
        live += branch.live(i);
      }
      node = branch.child(i);
    }
    return live + ((Leaf) node).liveBefore(offset);
  }

  Attributes attributes(int position) {
    int offset = position;
    Node node = root();
    while (node instanceof Branch branch) {
      int i = 0;
      for (; offset >= branch.size(i); i++) {
        offset -= branch.size(i);
      }
      node = branch.child(i);
    }
    return ((Leaf) node).attributes(offset);
  }

  /**
   * From left to right; at least one. Packed items with attributes stay packed, since a tree of
   * them may take twenty times as much.
   */
  List<Leaf> leaves() {
    List<Leaf> leaves = new ArrayList<>();
    collect(
        attributeWeight > 0 && top instanceof PackedItems packed ? packed.unpack() : root(),
        leaves);
    return leaves;
  }

  private static void collect(Node node, List<Leaf> leaves) {
    switch (node) {
      case Leaf leaf -> leaves.add(leaf);
      case Branch branch -> {
        for (int i = 0; i < branch.childCount(); i++) {
          collect(branch.child(i), leaves);
        }
      }
    }
  }
}
