package org.lattice.document;

import com.google.common.collect.ImmutableSet;
import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** A message in a {@link Document}. */
final class Message {
  final long id;
  MessageInfo info;
  ItemTree items;

  /** 1 at the top level. Only servers keep it. */
  int depth;

  // The parts of its Authorship, kept apart so that a keystroke allocates nothing for them.
  ImmutableSet<String> editors = ImmutableSet.of();
  long changedMillis;

  /** Only clients have any. */
  private @Nullable Anchors anchors;

  /** A message as it stood. Immutable. */
  record Frozen(
      MessageInfo info,
      Authorship authorship,
      int depth,
      Extent root,
      long attributeWeight,
      ByteString runs) {
    /** A copy for one thread to read or pack. */
    Message thaw() {
      Message message = new Message(info, new ItemTree(root, attributeWeight, runs));
      message.depth = depth;
      message.editors = authorship.editors();
      message.changedMillis = authorship.changedMillis();
      return message;
    }
  }

  Message(MessageInfo info) {
    this(info, new ItemTree());
  }

  Message(MessageInfo info, ItemTree items) {
    this.id = info.id();
    this.info = info;
    this.items = items;
    this.changedMillis = info.timeMillis();
  }

  Frozen freeze() {
    return new Frozen(
        info, authorship(), depth, items.freeze(), items.attributeWeight(), items.savedRuns());
  }

  Authorship authorship() {
    return new Authorship(editors, changedMillis);
  }

  /** Whether they are its author, or one of its editors. */
  boolean isBy(String address) {
    return address.equals(info.author()) || editors.contains(address);
  }

  /** Returns whether that makes one more editor. */
  boolean changedBy(String address, long timeMillis) {
    changedMillis = timeMillis;
    if (isBy(address)) {
      return false;
    }
    editors = ImmutableSet.<String>builder().addAll(editors).add(address).build();
    return true;
  }

  void replaceItems(ItemTree fork) {
    fork.replace(items);
    items = fork;
  }

  Anchors anchors() {
    if (anchors == null) {
      anchors = new Anchors();
    }
    return anchors;
  }

  void moveAnchors(Op.Edit edit) {
    if (anchors != null) {
      anchors.follow(edit);
    }
  }

  void markDeleted() {
    info = new MessageInfo(info.id(), info.parent(), info.author(), info.timeMillis(), true);
  }
}
