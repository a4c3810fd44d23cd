package org.lattice.document;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** A client whose deltas and updates travel only when a test says so. */
final class Editor {
  final WriterId writer;
  final LocalConversation local;
  final Deque<Delta> inFlight = new ArrayDeque<>();
  int version;
  ByteString hash;

  private final Host host;
  private ByteString link = ByteString.EMPTY;
  private long number;

  Editor(Host host, WriterId writer) throws MalformedException {
    this.host = host;
    this.writer = writer;
    this.local = LocalConversation.load(writer.author(), host.conversation.content());
    this.version = host.history.size();
    this.hash = host.conversation.hash();
  }

  Delta send(Op... ops) {
    return send(List.of(ops));
  }

  Delta send(List<Op> ops) {
    Delta delta = Delta.of(writer, ++number, version, hash, link, ops);
    link = delta.link();
    inFlight.add(delta);
    return delta;
  }

  /** Types into the first message, one delta for the whole text. */
  void type(int position, String text) {
    send(local.insert(Host.ROOT, position, text));
  }

  void erase(int position, int count) {
    send(local.delete(Host.ROOT, position, count));
  }

  void format(int position, int count, String key, String value) {
    send(local.format(Host.ROOT, position, count, Attributes.of(key, value)));
  }

  /** The oldest delta in flight reaches the host. */
  Entry deliver() throws Refusal, MalformedException {
    return host.order(inFlight.remove());
  }

  void deliverAll() throws Refusal, MalformedException {
    while (!inFlight.isEmpty()) {
      deliver();
    }
  }

  boolean isBehind() {
    return version < host.history.size();
  }

  /** The next version reaches this editor. */
  Entry receive() {
    Entry entry = host.history.get(version++);
    hash = entry.hashAfter(hash);
    if (entry.delta().writer().equals(writer)) {
      local.confirmOwn(entry.timeMillis(), entry.ops().size());
    } else {
      local.applyRemote(entry.delta().writer().author(), entry.timeMillis(), entry.ops());
    }
    return entry;
  }

  /** Every missed version reaches this editor at once. */
  void leap() {
    int opCount = 0;
    for (Entry entry : host.history.subList(version, host.history.size())) {
      opCount += entry.delta().writer().equals(writer) ? entry.ops().size() : 0;
    }
    local.leap(
        host.conversation.content(), Leap.unseen(host.conversation, writer, version), opCount);
    version = host.history.size();
    hash = host.conversation.hash();
  }

  void receiveAll() {
    while (isBehind()) {
      receive();
    }
  }

  void sync() throws Refusal, MalformedException {
    deliverAll();
    receiveAll();
  }

  String text() {
    return local.text(Host.ROOT);
  }
}
