package org.lattice.client;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.lattice.document.AccessOrder;
import org.lattice.document.Delta;
import org.lattice.document.EncodedOp;
import org.lattice.document.Limits;
import org.lattice.document.Op;
import org.lattice.document.RoleChangeMark;
import org.lattice.document.Step;

/**
 * Packs a writer's operations into numbered, chained deltas. The delta under construction takes
 * more operations until it is sealed; after that it never changes, because it may have been sent.
 */
final class Draft {
  /** Leaves room for the header: an address, two hashes and three numbers. */
  private static final int MAX_BYTES = Limits.DELTA_BYTES - 512;

  /** Separate edits merge only up to here, so that a host takes a backlog in small slices. */
  private static final int MERGE_BYTES = 32 << 10;

  /** Other writers' inserts may split a range at each item, so only small drafts move on. */
  private static final int MOVED_BYTES = 1 << 10;

  private static final int MOVED_ITEMS = 128;

  private final Writer writer;
  private final List<EncodedOp> ops = new ArrayList<>();

  /** How many operations each sealed delta has, from the first that is not confirmed. */
  private final Deque<Integer> unconfirmed = new ArrayDeque<>(0);

  private long baseVersion;
  private ByteString baseHash = ByteString.EMPTY;
  private int bytes;
  private long touchedItems;
  private long lastNumber;
  private ByteString lastLink = ByteString.EMPTY;

  Draft(Writer writer) {
    this.writer = writer;
  }

  /**
   * Adds one edit, made at the given version, keeping it in one delta if it fits in one. No later
   * edit joins a removal or a ban, whose person would be sent it.
   */
  void add(List<Op> edit, long version, ByteString hash) {
    EncodedOp[] encoded = new EncodedOp[edit.size()];
    long editBytes = 0;
    long editItems = 0;
    for (int i = 0; i < encoded.length; i++) {
      encoded[i] = new EncodedOp(edit.get(i));
      editBytes += encoded[i].bytes();
      editItems += touchedItems(edit.get(i));
    }
    if (version != baseVersion || !fits(editBytes, editItems, MERGE_BYTES)) {
      seal();
    }
    baseVersion = version;
    baseHash = hash;
    boolean shutsOut = false;
    for (int i = 0; i < encoded.length; i++) {
      long items = touchedItems(edit.get(i));
      // A mark must stay with the operation after it.
      boolean isMark = i + 1 < encoded.length && edit.get(i).equals(RoleChangeMark.OP);
      if (!fits(encoded[i].bytes() + (isMark ? encoded[i + 1].bytes() : 0), items, MAX_BYTES)) {
        seal();
      }
      ops.add(encoded[i]);
      bytes += encoded[i].bytes();
      touchedItems += items;
      shutsOut |= AccessOrder.shutsOut(edit.get(i));
    }
    if (shutsOut) {
      seal();
    }
  }

  /** A copy of the operations, if they stand at this version and may {@link #move} on from it. */
  List<Op> movable(long version) {
    if (ops.isEmpty()
        || version != baseVersion
        || bytes > MOVED_BYTES
        || touchedItems > MOVED_ITEMS) {
      return List.of();
    }
    return new ArrayList<>(Lists.transform(ops, EncodedOp::op));
  }

  /** Takes back what {@link #movable} gave, as it stands at a later version. */
  void move(List<Op> moved, long version, ByteString hash) {
    if (moved.isEmpty()) {
      return;
    }
    for (int i = 0; i < moved.size(); i++) {
      if (!moved.get(i).equals(ops.get(i).op())) {
        EncodedOp encoded = new EncodedOp(moved.get(i));
        bytes += encoded.bytes() - ops.set(i, encoded).bytes();
      }
    }
    baseVersion = version;
    baseHash = hash;
  }

  /** Hands the delta under construction, if any, to the writer. */
  void seal() {
    if (ops.isEmpty()) {
      return;
    }
    Delta delta = Delta.join(writer.id(), ++lastNumber, baseVersion, baseHash, lastLink, ops);
    lastLink = delta.link();
    unconfirmed.add(ops.size());
    ops.clear();
    bytes = 0;
    touchedItems = 0;
    writer.add(delta);
  }

  /** The last delta that has come back in the document's history. */
  long confirmedNumber() {
    return lastNumber - unconfirmed.size();
  }

  long sealedNumber() {
    return lastNumber;
  }

  /** Notes that the deltas up to a number have come back, and returns their operations' count. */
  int confirm(long number) {
    int count = 0;
    while (confirmedNumber() < number) {
      count += unconfirmed.remove();
    }
    return count;
  }

  boolean isEmpty() {
    return ops.isEmpty();
  }

  /** The number of the delta that holds the latest operation; 0 before the first. */
  long number() {
    return ops.isEmpty() ? lastNumber : lastNumber + 1;
  }

  private boolean fits(long moreBytes, long moreItems, int maxBytes) {
    return bytes + moreBytes <= maxBytes && touchedItems + moreItems <= Limits.TOUCHED_ITEMS;
  }

  private static long touchedItems(Op op) {
    long items = 0;
    if (op instanceof Op.Edit edit) {
      for (Step step : edit.steps()) {
        items += step instanceof Step.Insert ? 0 : step.count();
      }
    }
    return items;
  }
}
