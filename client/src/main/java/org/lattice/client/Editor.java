package org.lattice.client;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Utf8;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.lattice.document.Attributes;
import org.lattice.document.Controls;
import org.lattice.document.HistoryChoice;
import org.lattice.document.Limits;
import org.lattice.document.LocalConversation;
import org.lattice.document.Op;
import org.lattice.document.Restriction;
import org.lattice.document.Role;
import org.lattice.document.RoleChangeMark;

/**
 * Changes a document at once and collects the operations to send. Valid only inside {@link
 * OpenConversation#edit}. Positions and counts are visible code points; an empty edit does nothing.
 */
public final class Editor {
  /** At up to three bytes a char, a piece and its attributes always fit in one delta. */
  public static final int PIECE_CHARS = Limits.DELTA_BYTES / 8;

  private static final int ATTRIBUTE_BYTES = Limits.DELTA_BYTES / 2;

  private final LocalConversation document;
  private final Consumer<String> checkChangeOf;
  final List<Op> ops = new ArrayList<>(2);
  private boolean ended;

  Editor(LocalConversation document, Consumer<String> checkChangeOf) {
    this.checkChangeOf = checkChangeOf;
    this.document = document;
  }

  public Editor insert(long message, int position, String text) {
    return insert(message, position, text, Attributes.NONE);
  }

  /** Text of any length: a large paste becomes several deltas. */
  public Editor insert(long message, int position, String text, Attributes attributes) {
    checkSize(attributes);
    // Throws for half a surrogate pair, before any piece has changed the document.
    var _ = Utf8.encodedLength(text);
    int next = position;
    for (int start = 0; start < text.length(); ) {
      int end = Math.min(text.length(), start + PIECE_CHARS);
      if (Character.isHighSurrogate(text.charAt(end - 1))) {
        end++;
      }
      ops.add(document().insert(message, next, text.substring(start, end), attributes));
      next += text.codePointCount(start, end);
      start = end;
    }
    return this;
  }

  public Editor delete(long message, int position, int count) {
    if (count != 0) {
      ops.add(document().delete(message, position, count));
    }
    return this;
  }

  /** An attribute with an empty value is removed. */
  public Editor format(long message, int position, int count, Attributes attributes) {
    checkSize(attributes);
    if (count != 0 && !attributes.isEmpty()) {
      ops.add(document().format(message, position, count, attributes));
    }
    return this;
  }

  /** Takes an id from {@link Client#newId}. The parent is 0 at the top level. */
  public Editor addMessage(long id, long parent) {
    ops.add(document().addMessage(id, parent));
    return this;
  }

  public Editor deleteMessage(long id) {
    ops.addAll(document().deleteMessage(id));
    return this;
  }

  /**
   * Adds someone, or changes the role of someone whom the document lists. The host refuses that
   * change if they have been removed meanwhile.
   */
  public Editor setParticipant(String address, Role role) {
    checkChangeOf.accept(address);
    if (document().listsAnother(address)) {
      setAttribute(RoleChangeMark.OP.key(), RoleChangeMark.OP.value());
    }
    boolean creates = address.equals(document().author()) && document().participants().isEmpty();
    ops.add(document().setParticipant(address, role));
    return creates ? mark(HistoryChoice.HIDDEN) : this;
  }

  public Editor removeParticipant(String address) {
    checkChangeOf.accept(address);
    ops.add(document().removeParticipant(address));
    return this;
  }

  /**
   * Says whether people may read what was deleted before they were added, which in a new
   * conversation they may not. Only an owner may.
   */
  public Editor shareHistory(boolean shared) {
    String author = document().author();
    checkState(document().role(author) == Role.OWNER, "only an owner may share or hide a history");
    setParticipant(author, Role.OWNER);
    return mark(HistoryChoice.of(shared));
  }

  /**
   * Says whether only owners may change a message. Only an owner may. As with a restriction or a
   * contributor, the host refuses it as {@code outdated} while a member's release is too old.
   */
  public Editor lock(long message, boolean locked) {
    return control(Controls.lock(message, locked));
  }

  /** Says whether owners keep something to themselves. Only an owner may. */
  public Editor restrict(Restriction what, boolean restricted) {
    return control(Controls.restrict(what, restricted));
  }

  /** Says whether the conversation's groups admit someone. Only an owner may. */
  public Editor ban(String address, boolean banned) {
    return control(Controls.ban(address, banned));
  }

  private Editor control(Op.SetAttribute set) {
    checkState(
        document().role(document().author()) == Role.OWNER,
        "only an owner may lock, ban or restrict");
    return setAttribute(set.key(), set.value());
  }

  private Editor mark(HistoryChoice choice) {
    return setAttribute(choice.mark().key(), choice.mark().value());
  }

  /** Sets an attribute of the conversation, such as "title". An empty value removes it. */
  public Editor setAttribute(String key, String value) {
    ops.add(document().setAttribute(key, value));
    return this;
  }

  /** The operations have been taken, so a later call would never be sent. */
  void end() {
    ended = true;
  }

  private LocalConversation document() {
    checkState(!ended, "an Editor is valid only until its edit returns");
    return document;
  }

  private static void checkSize(Attributes attributes) {
    if (attributes.isEmpty()) {
      return;
    }
    int bytes = 0;
    for (Map.Entry<String, String> attribute : attributes.asMap().entrySet()) {
      bytes += attribute.getKey().length() + Utf8.encodedLength(attribute.getValue());
    }
    checkArgument(
        bytes <= ATTRIBUTE_BYTES, "an edit may have at most %s attribute bytes", ATTRIBUTE_BYTES);
  }
}
