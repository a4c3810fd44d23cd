package org.lattice.document;

/** A message in a {@link Document}. */
final class Message {
  final long id;
  MessageInfo info;
  ItemTree items;

  /** 1 at the top level. Only servers keep it. */
  int depth;

  Message(MessageInfo info) {
    this(info, new ItemTree());
  }

  Message(MessageInfo info, ItemTree items) {
    this.id = info.id();
    this.info = info;
    this.items = items;
  }

  void markDeleted() {
    info = new MessageInfo(info.id(), info.parent(), info.author(), info.timeMillis(), true);
  }
}
