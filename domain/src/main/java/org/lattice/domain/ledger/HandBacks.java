package org.lattice.domain.ledger;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Delta;
import org.lattice.document.Limits;
import org.lattice.document.Refusal;
import org.lattice.document.WriterId;
import org.lattice.platform.Store;

/**
 * A dismissal lacks an heir if it crossed its author's promotion to last owner, and has one too
 * many if it crossed a demotion, so the host refuses it. That is not yet its answer: a row here has
 * the leader follow it with a <i>hand-back</i>, which fits the new role. The row goes once that is
 * held, or if none fits, and then the refusal stands.
 */
public final class HandBacks {
  private HandBacks() {}

  public static boolean mayMend(String refusalCode) {
    return refusalCode.equals(Refusal.LAST_OWNER) || refusalCode.equals(Refusal.FORBIDDEN);
  }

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

  /** It has a base, so that its own refusal is final. */
  public static Delta after(
      Ledger ledger, ConversationCopy copy, WriterId dismissal, @Nullable String heir) {
    return Delta.of(
        writerAfter(dismissal),
        1,
        1,
        ledger.histories().hashAt(copy, 1),
        ByteString.EMPTY,
        Departures.ops(dismissal.author(), heir));
  }

  /** Only a call's departure has no base. A socket has been told the refusal. */
  static void noteRefused(Effects effects, Delta delta, String code) {
    if (code.equals(delta.ops().size() == 1 ? Refusal.LAST_OWNER : Refusal.FORBIDDEN)
        && delta.baseVersion() == 0
        && Departures.is(delta)) {
      String conversation = effects.copy.id();
      var rows = new Store.Batch().put(key(conversation, delta.writer()), Keys.NOTHING);
      Invitations.review(rows, delta.writer().author(), conversation, effects.index);
      effects.ledger.store().write(rows);
    }
  }
}
