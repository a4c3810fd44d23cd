package org.lattice.domain.erasure;

import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.lattice.document.Conversation;
import org.lattice.document.ErasureMark;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Erasures;
import org.lattice.domain.ledger.FoundRows;
import org.lattice.domain.ledger.KeptRows;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Restores;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.proto.RecordsProto.BlankingStep;
import org.lattice.domain.proto.WithdrawalsProto.KeptBefore;
import org.lattice.platform.Alarm;
import org.lattice.protocol.proto.ErasureProto.BlankingNotice;

/**
 * Erases again the messages that a restore has brought back, and that old data shows as erased.
 * Nobody reads their conversations meanwhile.
 */
final class FoundBlankings implements Ledger.Listener {
  private static final int PER_TURN = 16;
  private static final long GAP_NANOS = SECOND;

  /** A member's level may have to be heard again. */
  private static final long REFUSED_NANOS = 60 * SECOND;

  /** A host may be gone for good, and its conversation must not be closed for ever. */
  private static final long HOSTS_MILLIS = TimeUnit.DAYS.toMillis(7);

  private final ErasureTerm term;
  private final Ledger ledger;
  private final MessageRequests messages;
  private final Alarm turn;
  private final Set<String> resting = new HashSet<>();
  private String passed = "";

  FoundBlankings(ErasureTerm term, MessageRequests messages) {
    this.term = term;
    this.ledger = term.ledger();
    this.messages = messages;
    this.turn = new Alarm(term.loop(), this::takeTurn);
    turn.after(0);
  }

  @Override
  public void applied(Command command) {
    if (ShardErasures.writes(command, Keys.BLANKING_FOUND)) {
      turn.within(GAP_NANOS / 10);
    }
  }

  private void takeTurn() {
    List<String> ids = term.erasures().after(Keys.BLANKING_FOUND, passed, PER_TURN);
    if (!ids.isEmpty() || !passed.isEmpty()) {
      turn.after(GAP_NANOS);
    }
    passed = ids.size() < PER_TURN ? "" : ids.getLast();
    ids.stream().filter(id -> !resting.contains(id)).forEach(this::repeat);
  }

  private void repeat(String id) {
    byte[] key = Keys.BLANKING_FOUND.of(id);
    BlankingNotice found = FoundRows.of(ledger.store(), id);
    ConversationCopy copy = ledger.conversation(id);
    if (copy.isErased()
        || (copy.hosted() ? isErasedAgain(copy, found) : hasCaughtUp(copy, found))) {
      List<Row> rows = new ArrayList<>(List.of(Stored.delete(key)));
      if (found.getDropped() && !copy.isErased()) {
        KeptBefore.Builder kept = KeptRows.of(ledger.store(), id).toBuilder();
        rows.add(KeptRows.row(id, kept.setDroppedMark(markFor(copy, found)).build()));
      }
      term.rounds().add(Stored.write(rows));
    }
  }

  /** The mark that erases nothing but what was found, or 0. A host may have repeated it. */
  private long markFor(ConversationCopy copy, BlankingNotice found) {
    if (!copy.hosted()) {
      return found.getMark();
    }
    Set<Long> erased = ledger.documents().of(copy).erased().messages().keySet();
    return found.getBlanking().getMessagesMap().keySet().containsAll(erased)
        ? copy.erasureMark()
        : 0;
  }

  /** One that has left never gets the mark, and asks its host what it erased. */
  private boolean hasCaughtUp(ConversationCopy copy, BlankingNotice found) {
    if (copy.version() > 0 && copy.locals().isEmpty()) {
      var open = BlankingStep.newBuilder().setMark(found.getMark()).setOpen(true);
      term.rounds().add(Erasures.command(copy.id(), open));
      return true;
    }
    return copy.version() >= found.getMark()
        || term.provenMillis() >= ledger.invitations().beganMillis() + HOSTS_MILLIS;
  }

  /** The recovery comes first, since a member may have the mark. */
  private boolean isErasedAgain(ConversationCopy copy, BlankingNotice found) {
    Conversation document = messages.documentOf(copy);
    if (document == null) {
      return false;
    }
    List<Long> back =
        found.getBlanking().getMessagesMap().entrySet().stream()
            .filter(one -> isBack(document, one.getKey(), one.getValue()))
            .map(Map.Entry::getKey)
            .sorted()
            .toList();
    if (!back.isEmpty()) {
      messages.mark(
          document,
          back,
          ledger.format() >= Restores.WHOLE_FORMAT,
          refusal -> {
            if (refusal != null && resting.add(copy.id())) {
              term.loop().schedule(REFUSED_NANOS, () -> resting.remove(copy.id()));
            }
          });
    }
    return back.isEmpty();
  }

  /** One that was erased before may have been written in, and erased again. */
  private static boolean isBack(Conversation document, long message, long erasedThrough) {
    return document.message(message) != null
        && document.erased().messages().getOrDefault(message, 0L) < erasedThrough
        && !ErasureMark.isErased(document, message);
  }
}
