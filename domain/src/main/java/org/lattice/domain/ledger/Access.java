package org.lattice.domain.ledger;

import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Op;
import org.lattice.document.WriterId;

/** What this domain knows of its own accounts' right to a conversation, beyond the document. */
public final class Access {
  private final Invitations invitations;

  Access(Invitations invitations) {
    this.invitations = invitations;
  }

  /** Whether the account may read the conversation, and have it in its inbox. */
  public boolean admits(Book book, Conversation document, String address) {
    return document.role(address) != null && !isLeaving(book, address) && !isBarred(book, address);
  }

  /** Whether the invitation was meant for someone else: it is older than the account. */
  public boolean isBarred(Book book, String address) {
    if (book.unbarred.contains(address)) {
      return false;
    }
    boolean barred = invitations.predatesAccount(address, book.id());
    if (!barred && book.locals.contains(address)) {
      book.unbarred.add(address);
    }
    return barred;
  }

  /** Whether the account's departure is in the outbox. */
  public static boolean isLeaving(Book book, String address) {
    for (WriterId writer : book.outbox.writers()) {
      if (writer.author().equals(address) && isLeaving(book, writer)) {
        return true;
      }
    }
    return false;
  }

  /** Whether the last that the outbox holds of a writer is its author's departure. */
  public static boolean isLeaving(Book book, WriterId writer) {
    Delta last = book.outbox.find(writer, book.outbox.lastNumber(writer));
    return last != null
        && last.ops().getLast() instanceof Op.RemoveParticipant removal
        && removal.address().equals(writer.author());
  }
}
