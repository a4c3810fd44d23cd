package org.lattice.domain.host;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Limits;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.document.Standing;
import org.lattice.document.WriterId;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Invitations;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.LeaderTerm;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.ledger.Timekeeper;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Order;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.platform.Alarm;

/**
 * Orders again, each in its author's name, the changes of participants that a restore lost and the
 * recovery did not bring back. They come before any new edit, so nobody who was removed reads one.
 */
public final class RepeatedChanges implements Ledger.Listener {
  private static final int MOST_PER_ROUND = 16;

  private final LeaderTerm term;
  private final Timekeeper time;
  private final Alarm next;
  private boolean waiting;
  private boolean proposed;

  public RepeatedChanges(LeaderTerm term, Timekeeper time) {
    this.term = term;
    this.time = time;
    this.next = new Alarm(term.loop(), this::propose);
    this.waiting = areBeingLogged(term.ledger()) || !nextRows(term.ledger()).isEmpty();
    if (waiting) {
      next.after(0);
    }
  }

  public static boolean isOfParticipants(Op op) {
    return op instanceof Op.SetParticipant
        || op instanceof Op.RemoveParticipant
        || op instanceof Op.SetStanding;
  }

  /** The row that asks for a delta's changes of participants to be repeated. */
  public static Row row(String conversation, long timeMillis, Delta lost) {
    return Stored.put(Keys.REPEAT.of(conversation, timeMillis, writer(lost).id()), lost.bytes());
  }

  /** Whether some are left that wait for nothing but the leader. */
  public static boolean areDue(Ledger ledger) {
    return !ledger.isRecovering() && !nextRows(ledger).isEmpty();
  }

  /** Whether some restored node may yet have more. */
  public static boolean areBeingLogged(Ledger ledger) {
    return ledger.store().get(Keys.WITHDRAWING.of()) != null;
  }

  public boolean isDone() {
    return !waiting;
  }

  @Override
  public void applied(Command command) {
    for (Row row : command.getRows().getRowsList()) {
      waiting |= row.hasValue() && row.getKey().byteAt(0) == Keys.REPEAT.of()[0];
    }
    if (waiting) {
      next.within(0);
    }
  }

  private void propose() {
    if (proposed || term.ledger().isRecovering() || areBeingLogged(term.ledger())) {
      return;
    }
    List<Row> rows = nextRows(term.ledger());
    waiting = !rows.isEmpty();
    if (waiting) {
      rows.forEach(this::repeat);
      proposed = true;
      term.rounds()
          .add(
              Stored.write(
                  rows.stream().map(row -> Stored.delete(row.getKey().toByteArray())).toList()),
              () -> {
                proposed = false;
                next.within(0);
              });
    }
  }

  private void repeat(Row row) {
    ConversationCopy copy = term.ledger().conversation(Keys.name(row.getKey().toByteArray(), 1));
    Conversation document = term.ledger().documents().of(copy);
    Delta lost = Stored.delta(row.getValue());
    List<Op> ops = lost.ops().stream().filter(RepeatedChanges::isOfParticipants).toList();
    if (copy.version() > 0
        && !ops.isEmpty()
        && document.lastNumber(lost.writer()) < lost.number()) {
      Delta delta = Delta.of(writer(lost), 1, copy.version(), copy.hash(), ByteString.EMPTY, ops);
      Order.Builder order =
          time.stamp(
              Order.newBuilder().setDelta(delta.bytes()).setRepeated(true),
              document.keyTimeMillis());
      if (ops.stream().anyMatch(this::namesLostAccount)) {
        // As with any invitation from before the restore, nobody may take over from that address.
        term.rounds().add(Stored.write(Invitations.began(order.getTimeMs() + 1)));
      }
      term.rounds().add(Command.newBuilder().setConversation(copy.id()).setOrder(order).build());
    }
  }

  private boolean namesLostAccount(Op op) {
    return op instanceof Op.SetParticipant set
        && Names.isAt(set.address(), term.ledger().domain())
        && term.ledger().invitations().standing(set.address()) == Standing.UNKNOWN;
  }

  /** The same whichever node found the delta, so that the history takes it once. */
  private static WriterId writer(Delta lost) {
    long id = Hashing.sha256().hashBytes(lost.bytes().asReadOnlyByteBuffer()).asLong();
    return new WriterId(lost.writer().author(), Math.max(1, id & Limits.MAX_INTEGER));
  }

  /** The first few, which are of one conversation. */
  private static List<Row> nextRows(Ledger ledger) {
    List<Row> rows = new ArrayList<>();
    ledger
        .store()
        .scan(
            Keys.REPEAT.of(),
            Keys.end(Keys.REPEAT.of()),
            (key, value) ->
                (rows.isEmpty()
                        || Keys.name(key, 1)
                            .equals(Keys.name(rows.getFirst().getKey().toByteArray(), 1)))
                    && rows.add(Stored.put(key, Stored.wrap(value)))
                    && rows.size() < MOST_PER_ROUND);
    return rows;
  }
}
