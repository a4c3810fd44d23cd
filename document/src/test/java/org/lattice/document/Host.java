package org.lattice.document;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;

/** A host and one follower, which sees each entry as bytes and must end up the same. */
final class Host {
  static final String ID = "a.example/talk";
  static final String ALICE = "alice@a.example";
  static final String BOB = "bob@b.example";
  static final long ROOT = 1;

  Conversation conversation = Conversation.empty(ID);
  Conversation follower = Conversation.empty(ID);
  final List<Entry> history = new ArrayList<>();
  private long writers;

  /** Alice owns a conversation with one message, and Bob may edit it. */
  static Host withText(String text) throws Exception {
    Host host = new Host();
    Editor alice = host.open(ALICE);
    alice.send(
        alice.local.setParticipant(ALICE, Role.OWNER),
        alice.local.setParticipant(BOB, Role.EDITOR),
        alice.local.addMessage(ROOT, 0));
    if (!text.isEmpty()) {
      alice.type(0, text);
    }
    alice.sync();
    return host;
  }

  Editor open(String author) throws MalformedException {
    return new Editor(this, new WriterId(author, ++writers));
  }

  Entry order(Delta delta) throws Refusal, MalformedException {
    Entry entry = conversation.order(Delta.parse(delta.bytes()), 1_000L + history.size());
    follower.replay(Entry.parse(entry.bytes()));
    assertThat(follower.hash()).isEqualTo(conversation.hash());
    history.add(entry);
    return entry;
  }

  /** A new writer's first delta, based on the head. */
  Delta delta(String author, Op... ops) {
    return deltaAt(conversation.version(), author, ops);
  }

  Delta deltaAt(long base, String author, Op... ops) {
    return Delta.of(
        new WriterId(author, ++writers),
        1,
        base,
        conversation.hash(),
        ByteString.EMPTY,
        List.of(ops));
  }

  Entry submit(String author, Op... ops) throws Refusal, MalformedException {
    return order(delta(author, ops));
  }

  void restart() {
    conversation = Conversation.load(conversation.save());
  }

  String text() {
    return conversation.text(ROOT);
  }

  static Op.Edit edit(Step... steps) {
    return new Op.Edit(ROOT, List.of(steps));
  }

  static Step insert(int keep, String text) {
    return new Step.Insert(keep, text, Attributes.NONE);
  }
}
