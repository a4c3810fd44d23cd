package org.lattice.domain.ledger;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Delta;
import org.lattice.document.Limits;
import org.lattice.document.Refusal;
import org.lattice.document.WriterId;
import org.lattice.platform.Store;

/**
 * A dismissal lacks an heir if it crossed its author's promotion to last owner, and has one too
 * many if it crossed a demotion, so the host refuses it. That is not yet its answer: a row here has
 * the leader follow it with a <i>hand-back</i>, which fits the new role, and with another if that
 * crosses a change too. The row goes once one is saved, or none fits and the last refusal stands.
 */
public final class HandBacks {
  /** Bounds what a host that keeps changing the role can cost. */
  private static final int MOST_TRIES = 8;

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
        || writersAfter(dismissal).stream()
            .anyMatch(writer -> OwnDeltas.mayHaveWritten(ledger, copy, seen, writer));
  }

  /** Whether the writer's departure was refused for an heir too few or too many. */
  public static boolean crossedARole(Ledger ledger, ConversationCopy copy, WriterId writer) {
    var refusal = ledger.refusals().of(copy, writer);
    return refusal != null
        && refusal.getCode().equals(codeOfCrossing(ledger.refusals().refusedHeir(copy, writer)));
  }

  private static String codeOfCrossing(@Nullable String heir) {
    return heir == null ? Refusal.LAST_OWNER : Refusal.FORBIDDEN;
  }

  /** Those of a dismissal's hand-backs, in the order in which they are tried. */
  public static List<WriterId> writersAfter(WriterId dismissal) {
    return Stream.iterate(dismissal, HandBacks::writerAfter).skip(1).limit(MOST_TRIES).toList();
  }

  /** If this changed, the repeat of a dismissal would not find its answer. */
  private static WriterId writerAfter(WriterId dismissal) {
    long id = Hashing.sha256().hashLong(dismissal.id()).asLong();
    return new WriterId(dismissal.author(), Math.max(1, id & Limits.MAX_INTEGER));
  }

  /** It has a base, so that its refusal gets no row of its own. */
  public static Delta of(
      Ledger ledger, ConversationCopy copy, WriterId writer, @Nullable String heir) {
    return Delta.of(
        writer,
        1,
        1,
        ledger.histories().hashAt(copy, 1),
        ByteString.EMPTY,
        Departures.ops(writer.author(), heir));
  }

  /** Only a call's departure has no base. A socket has been told the refusal. */
  static void noteRefused(Effects effects, Delta delta, String code) {
    if (code.equals(codeOfCrossing(Departures.heirOf(delta)))
        && delta.baseVersion() == 0
        && Departures.is(delta)) {
      String conversation = effects.copy.id();
      var rows = new Store.Batch().put(key(conversation, delta.writer()), Keys.NOTHING);
      Invitations.review(rows, delta.writer().author(), conversation, effects.index);
      effects.ledger.store().write(rows);
    }
  }
}
