package org.lattice.document;

import com.google.protobuf.ByteString;

/** A message in a {@link Document}. */
final class Message {
  final long id;
  MessageInfo info;
  ItemTree items;

  /** 1 at the top level. Only servers keep it. */
  int depth;

  /** A message as it stood. Immutable. */
  record Frozen(MessageInfo info, int depth, Extent root, long attributeWeight, ByteString runs) {
    /** A copy for one thread to read or pack. */
    Message thaw() {
      Message message = new Message(info, new ItemTree(root, attributeWeight, runs));
      message.depth = depth;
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
  }

  Frozen freeze() {
    return new Frozen(info, depth, items.freeze(), items.attributeWeight(), items.savedRuns());
  }

  void markDeleted() {
    info = new MessageInfo(info.id(), info.parent(), info.author(), info.timeMillis(), true);
  }
}
