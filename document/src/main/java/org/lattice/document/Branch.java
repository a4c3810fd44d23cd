package org.lattice.document;

import com.google.common.collect.Lists;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Up to 32 subtrees. Their totals are repeated here, so a walk touches only those it enters. */
final class Branch extends Node {
  static final int MAX_CHILDREN = 32;

  private static final int TOTALS_PER_CHILD = 3;

  static {
    // Loaded at a first backlog, it would make the JIT drop all the code that applies edits.
    var _ = new RecentInserts(0);
  }

  private Node[] children;
  private int[] totals;
  private long heapBytes;
  private Object identity = new Object();
  private @Nullable RecentInserts recent;

  Branch(List<? extends Node> children, int generation) {
    this.generation = generation;
    this.children = children.toArray(Node[]::new);
    this.totals = new int[TOTALS_PER_CHILD * children.size()];
    for (int i = 0; i < children.size(); i++) {
      refresh(i);
    }
    sumTotals();
    sumHeapBytes();
  }

  private Branch(Branch original) {
    children = original.children.clone();
    totals = original.totals.clone();
    heapBytes = original.heapBytes;
    identity = original.identity;
    recent = original.recent == null ? null : original.recent.copy();
    sumTotals();
  }

  /** The root of a new tree with these leaves. */
  static Node above(List<Leaf> leaves) {
    List<? extends Node> level = leaves;
    while (level.size() > 1) {
      level =
          Lists.partition(level, MAX_CHILDREN * 3 / 4).stream()
              .map(children -> new Branch(children, 0))
              .toList();
    }
    return level.getFirst();
  }

  /** Names this stretch of items in a {@link View}. It survives a copy, but not a split. */
  Object identity() {
    return identity;
  }

  @Nullable RecentInserts recent() {
    return recent;
  }

  void startListingInserts() {
    recent = new RecentInserts(newest);
  }

  /** Drops the lists of this whole subtree. */
  void forgetInserts() {
    recent = null;
    for (Node child : children) {
      if (child instanceof Branch branch) {
        branch.forgetInserts();
      }
    }
  }

  int childCount() {
    return children.length;
  }

  Node child(int index) {
    return children[index];
  }

  int size(int index) {
    return totals[TOTALS_PER_CHILD * index];
  }

  int live(int index) {
    return totals[TOTALS_PER_CHILD * index + 1];
  }

  int newest(int index) {
    return totals[TOTALS_PER_CHILD * index + 2];
  }

  @Override
  long heapBytes() {
    return heapBytes;
  }

  @Override
  boolean isFull() {
    return children.length == MAX_CHILDREN;
  }

  @Override
  int insert(int position, Insertion insertion) {
    int index = 0;
    int offset = position;
    while (offset > size(index)) {
      offset -= size(index++);
    }
    if (writable(index).isFull()) {
      splitChild(index, offset, insertion);
      if (offset > size(index) || children[index].isFull()) {
        offset -= size(index++);
      }
    }
    Node child = children[index];
    heapBytes -= child.heapBytes();
    int count = child.insert(offset, insertion);
    heapBytes += child.heapBytes();
    size += count;
    live += child.live - live(index);
    newest = Math.max(newest, child.newest);
    refresh(index);
    if (recent != null && !recent.add(insertion.stamp, index, count, size)) {
      recent = null;
    }
    if (!insertion.stamp.isUnsaved()) {
      insertion.stamp.view().addSeen(this, index, count);
    }
    return count;
  }

  @Override
  long update(int from, int to, Update update) {
    long weight = 0;
    for (int index = 0, start = 0; start < to; start += size(index++)) {
      if (from < start + size(index)) {
        Node child = writable(index);
        heapBytes -= child.heapBytes();
        weight += child.update(Math.max(from - start, 0), Math.min(to - start, child.size), update);
        heapBytes += child.heapBytes();
        live += child.live - live(index);
        refresh(index);
      }
    }
    return weight;
  }

  @Override
  Branch split(int position, Insertion insertion) {
    int half = children.length / 2;
    Branch right = new Branch(Arrays.asList(children).subList(half, children.length), generation);
    if (recent != null) {
      right.recent = recent.part(half, children.length);
      recent = recent.part(0, half);
    }
    resize(half);
    identity = new Object();
    sumTotals();
    sumHeapBytes();
    return right;
  }

  @Override
  int touch(int position) {
    return children.length + totals[totals.length / 2] + totals[totals.length - 1];
  }

  @Override
  Branch copy() {
    return new Branch(this);
  }

  private void splitChild(int index, int offset, Insertion insertion) {
    if (recent != null) {
      recent.childSplit(index, newest(index));
    }
    Node right = children[index].split(offset, insertion);
    int moved = children.length - index;
    resize(children.length + 1);
    System.arraycopy(children, index, children, index + 1, moved);
    int at = TOTALS_PER_CHILD * index;
    System.arraycopy(totals, at, totals, at + TOTALS_PER_CHILD, TOTALS_PER_CHILD * moved);
    children[index + 1] = right;
    refresh(index);
    refresh(index + 1);
    sumHeapBytes();
  }

  private void resize(int childCount) {
    children = Arrays.copyOf(children, childCount);
    totals = Arrays.copyOf(totals, TOTALS_PER_CHILD * childCount);
  }

  private Node writable(int index) {
    // Storing only a copy spares the usual case the collector's write barrier.
    if (children[index].generation != generation) {
      heapBytes -= children[index].heapBytes();
      children[index] = children[index].writableBy(generation);
      heapBytes += children[index].heapBytes();
    }
    return children[index];
  }

  private void refresh(int index) {
    Node child = children[index];
    totals[TOTALS_PER_CHILD * index] = child.size;
    totals[TOTALS_PER_CHILD * index + 1] = child.live;
    totals[TOTALS_PER_CHILD * index + 2] = child.newest;
  }

  private void sumHeapBytes() {
    heapBytes = 0;
    for (Node child : children) {
      heapBytes += child.heapBytes();
    }
  }

  private void sumTotals() {
    size = 0;
    live = 0;
    newest = 0;
    for (int i = 0; i < children.length; i++) {
      size += size(i);
      live += live(i);
      newest = Math.max(newest, newest(i));
    }
  }
}
