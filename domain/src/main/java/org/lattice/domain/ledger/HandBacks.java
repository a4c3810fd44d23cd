package org.lattice.domain.ledger;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Limits;
import org.lattice.document.Refusal;
import org.lattice.document.WriterId;
import org.lattice.platform.Store;

/**
 * A dismissal names no heir if it crossed its author's promotion to last owner, so the host refuses
 * it. That is not yet its answer: a row here has the leader follow it with a <i>hand-back</i>,
 * which names one. The row goes once that is held, or if there is no heir, and then the refusal
 * stands.
 */
public final class HandBacks {
  private HandBacks() {}

  /** The dismissals of an account that await the leader. */
  public static List<WriterId> due(Store store, String conversation, String address) {
    List<WriterId> due = new ArrayList<>();
    byte[] prefix = Keys.REFUSED_LINK.of(conversation, address, 0L);
    store.scan(
        prefix,
        Keys.REFUSED_LINK.of(conversation, address, 1L),
        (key, _) -> due.add(new WriterId(address, Keys.number(key, prefix.length))));
    return due;
  }

  /** Among its author's refused links. No writer has the id 0. */
  public static byte[] key(String conversation, WriterId dismissal) {
    return Keys.REFUSED_LINK.of(conversation, dismissal.author(), 0L, dismissal.id());
  }

  /** Whether a hand-back that is not in the history up to {@code seen} may yet be. */
  public static boolean mayFollow(
      Ledger ledger, ConversationCopy copy, long seen, WriterId dismissal) {
    return due(ledger.store(), copy.id(), dismissal.author()).contains(dismissal)
        || OwnDeltas.mayHaveWritten(ledger, copy, seen, writerAfter(dismissal));
  }

  /** If this changed, the repeat of a dismissal would not find its answer. */
  public static WriterId writerAfter(WriterId dismissal) {
    long id = Hashing.sha256().hashLong(dismissal.id()).asLong();
    return new WriterId(dismissal.author(), Math.max(1, id & Limits.MAX_INTEGER));
  }

  public static Delta after(String conversation, WriterId dismissal, String heir) {
    return Delta.of(
        writerAfter(dismissal),
        1,
        0,
        Conversation.firstHash(conversation),
        ByteString.EMPTY,
        Departures.ops(dismissal.author(), heir));
  }

  /** Only a call's departure has no base. A socket has been told the refusal. */
  static void noteRefused(Effects effects, Delta delta, String code) {
    if (code.equals(Refusal.LAST_OWNER)
        && delta.baseVersion() == 0
        && delta.ops().size() == 1
        && Departures.is(delta)) {
      String conversation = effects.copy.id();
      var rows = new Store.Batch().put(key(conversation, delta.writer()), Keys.NOTHING);
      Invitations.review(rows, delta.writer().author(), conversation, effects.index);
      effects.ledger.store().write(rows);
    }
  }
}
