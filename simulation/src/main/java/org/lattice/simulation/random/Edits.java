package org.lattice.simulation.random;

import com.google.protobuf.ByteString;
import java.util.List;
import org.lattice.client.Client;
import org.lattice.client.OpenConversation;
import org.lattice.client.Unsaved;
import org.lattice.document.Attachment;
import org.lattice.document.Attributes;
import org.lattice.document.Delta;
import org.lattice.document.LocalConversation;
import org.lattice.document.Op;
import org.lattice.document.WriterId;
import org.lattice.simulation.check.History;

/** Random changes that fit a client's document. */
final class Edits {
  private static final List<String> KEYS =
      List.of("a", "b", " ", "\n", "é", "字", "😀", "😁", "🇳🇿");
  private static final List<Attributes> FORMATS =
      List.of(Attributes.of("bold", "1"), Attributes.of("bold", ""), Attributes.of("link", "x"));

  private final Dice dice;
  private final Client client;
  private final OpenConversation open;

  Edits(Dice dice, Client client, OpenConversation open) {
    this.dice = dice;
    this.client = client;
    this.open = open;
  }

  void type() {
    insert(dice.pick(KEYS));
  }

  void paste(int characters) {
    StringBuilder text = new StringBuilder();
    while (text.length() < characters) {
      text.append(Long.toString(dice.random().nextLong(), Character.MAX_RADIX));
    }
    insert(text.toString());
  }

  void attach(String digest) {
    long message = message();
    Attributes file = Attributes.of(Attachment.KEY, digest);
    open.edit(edit -> edit.insert(message, position(message), Attachment.ITEM, file));
  }

  void delete() {
    long message = message();
    int start = position(message);
    int count = extent(message, start);
    open.edit(edit -> edit.delete(message, start, count));
  }

  void format() {
    long message = message();
    int start = position(message);
    int count = extent(message, start);
    open.edit(edit -> edit.format(message, start, count, dice.pick(FORMATS)));
  }

  void moveCursor() {
    long message = message();
    open.showCursor(message, position(message), position(message));
  }

  void reply() {
    long parent = dice.oneIn(3) ? 0 : message();
    long id = client.newId();
    open.edit(edit -> edit.addMessage(id, parent).insert(id, 0, "re"));
  }

  void deleteMessage() {
    open.edit(edit -> edit.deleteMessage(message()));
  }

  /** A new writer's first delta, which the host must refuse. */
  Unsaved misfit() {
    long version = open.version();
    ByteString hash = open.hash();
    Op op = new Op.SetAttribute("title", "wrong");
    switch (dice.between(1, 3)) {
      case 1 -> op = new Op.DeleteMessage(client.newId());
      case 2 -> version += 1_000_000;
      default -> hash = History.NO_BRANCH;
    }
    WriterId writer = new WriterId(client.address(), client.newId());
    return new Unsaved(
        open.id(), List.of(Delta.of(writer, 1, version, hash, ByteString.EMPTY, List.of(op))));
  }

  private void insert(String text) {
    long message = message();
    open.edit(edit -> edit.insert(message, position(message), text));
  }

  /** Mostly the first, so that writers meet. */
  private long message() {
    LocalConversation document = open.document();
    return document.messageId(dice.scaled(1, document.messageCount()) - 1);
  }

  private int position(long message) {
    int length = open.document().length(message);
    return dice.oneIn(2) ? length : dice.between(0, length);
  }

  private int extent(long message, int start) {
    return Math.min(dice.scaled(1, 40), open.document().length(message) - start);
  }
}
