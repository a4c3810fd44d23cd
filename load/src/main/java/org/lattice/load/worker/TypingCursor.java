package org.lattice.load.worker;

import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.lattice.client.Editor;
import org.lattice.client.OpenConversation;
import org.lattice.document.Anchor;
import org.lattice.document.Attributes;
import org.lattice.document.LocalConversation;
import org.lattice.document.Role;
import org.lattice.load.plan.Action;
import org.lattice.load.plan.Characters;
import org.lattice.load.plan.Draws;
import org.lattice.load.scenario.ActionKind;

/** One typist's cursor in one document. Each action makes one operation, and a reply one more. */
final class TypingCursor {
  private static final String BOLD = "bold";
  private static final Attributes SET_BOLD = Attributes.of(BOLD, "true");
  private static final Attributes CLEAR_BOLD = Attributes.of(BOLD, "");

  /**
   * Whose cursor it is.
   *
   * @param guestOn gives its guest's address on a domain, from 0 to {@code domains}
   */
  record Author(
      boolean shared,
      Characters characters,
      LongSupplier messageIds,
      int domains,
      IntFunction<String> guestOn) {}

  private final Author author;
  private final LocalConversation document;
  private @Nullable Anchor cursor;

  TypingCursor(Author author, LocalConversation document) {
    this.author = author;
    this.document = document;
  }

  void perform(Action action, Editor editor) {
    if (cursor == null && author.shared()) {
      long first = document.messageId(0);
      cursor = document.anchor(first, position(action, first));
    }
    Anchor at = cursor;
    if (at == null || action.kind() == ActionKind.REPLY) {
      reply(action, editor);
      return;
    }
    int position = at.position();
    int behind = Math.min(position, action.kind() == ActionKind.BACKSPACE ? 1 : action.span());
    switch (action.kind()) {
      case BACKSPACE, CUT, FORMAT -> {
        if (behind == 0) {
          insert(editor, at, position, 1);
        } else if (action.kind() == ActionKind.FORMAT) {
          boolean bold = document.attributesAt(at.message(), position - 1).get(BOLD) != null;
          editor.format(at.message(), position - behind, behind, bold ? CLEAR_BOLD : SET_BOLD);
        } else {
          editor.delete(at.message(), position - behind, behind);
        }
      }
      case JUMP -> insert(editor, at, position(action, at.message()), 1);
      case PASTE -> insert(editor, at, position, action.span());
      case PARTICIPANT -> toggleGuest(action, editor);
      default -> insert(editor, at, position, 1);
    }
  }

  void showCursorIn(OpenConversation conversation) {
    if (cursor != null) {
      conversation.showCursor(cursor.message(), cursor.position(), cursor.position());
    }
  }

  private int position(Action action, long message) {
    return Draws.pick(action.where(), document.length(message) + 1);
  }

  private void insert(Editor editor, Anchor at, int position, int count) {
    editor.insert(at.message(), position, author.characters().next(count));
    at.moveTo(position + count);
  }

  private void reply(Action action, Editor editor) {
    long parent = document.messageId(Draws.pick(action.where(), document.messageCount()));
    long id = author.messageIds().getAsLong();
    editor.addMessage(id, parent).insert(id, 0, author.characters().next(1));
    if (!author.shared()) {
      if (cursor != null) {
        cursor.release();
      }
      cursor = document.anchor(id, 1);
    }
  }

  private void toggleGuest(Action action, Editor editor) {
    String guest = author.guestOn().apply(Draws.pick(action.where(), author.domains()));
    if (document.role(guest) == null) {
      editor.setParticipant(guest, Role.EDITOR);
    } else {
      editor.removeParticipant(guest);
    }
  }
}
