package org.lattice.document;

/** A message in a {@link Document}. */
final class Message {
  final long id;
  MessageInfo info;
  ItemTree items = new ItemTree();

  /** 1 at the top level. Only servers keep it. */
  int depth;

  Message(MessageInfo info) {
    this.id = info.id();
    this.info = info;
  }

  void markDeleted() {
    info = new MessageInfo(info.id(), info.parent(), info.author(), info.timeMillis(), true);
  }
}
