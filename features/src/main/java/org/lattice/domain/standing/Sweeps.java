package org.lattice.domain.standing;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Standing;
import org.lattice.domain.ledger.Blocks;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Row;

/** Lists an account's conversations for review, a page in each log entry. */
public final class Sweeps implements Standings.Table {
  private static final int ROWS_PER_PAGE = 256;
  private static final String EVERYONE = "";
  private static final byte TABLE = Keys.SWEEP.of()[0];

  /** Earlier releases gave up a declined invitation whose departure needed an heir. */
  private static final int FORMAT_WITH_HEIRS = 5;

  private final Ledger ledger;
  private final Consumer<Command> leader;
  private byte[] from = Keys.SWEEP.of();

  Sweeps(Ledger ledger, Consumer<Command> leader) {
    this.ledger = ledger;
    this.leader = leader;
  }

  static boolean owns(Row row) {
    return row.getKey().byteAt(0) == TABLE;
  }

  @Override
  public boolean rewind() {
    byte[] swept = ledger.store().get(Keys.SWEPT.of());
    if (swept == null || swept.length == 0) {
      sweepEarlierRelease();
    }
    from = Keys.SWEEP.of();
    return first(from, Keys.SWEEP) != null;
  }

  @Override
  public boolean step() {
    Map.Entry<byte[], byte[]> sweep = first(from, Keys.SWEEP);
    if (sweep == null) {
      return false;
    }
    byte[] key = sweep.getKey();
    String whose = Keys.name(key, 1 + Long.BYTES);
    boolean everyone = whose.equals(EVERYONE);
    List<byte[]> page = new ArrayList<>();
    ledger
        .store()
        .scan(
            sweep.getValue(),
            Keys.end(everyone ? Keys.INBOX.of() : Keys.INBOX.of(whose)),
            (invitation, _) -> page.add(invitation) && page.size() < ROWS_PER_PAGE);
    List<Row> rows = new ArrayList<>();
    for (byte[] invitation : page) {
      String address = Keys.name(invitation, 1);
      String conversation = Keys.name(invitation, Keys.INBOX.of(address).length);
      if (!everyone
          || ledger.invitations().standing(address, conversation) != Standing.PRESENT
          || Blocks.declinedAt(ledger.store(), conversation, address) != 0) {
        byte[] review = Keys.LATE_REVIEW.of(ledger.appliedIndex(), conversation, address);
        rows.add(Stored.put(review, ByteString.EMPTY));
      }
    }
    rows.add(
        page.size() < ROWS_PER_PAGE
            ? Stored.delete(key)
            : Stored.put(key, Stored.wrap(Keys.next(page.getLast()))));
    leader.accept(Stored.write(rows));
    from = Keys.next(key);
    return true;
  }

  /** Only a leader is sure to have applied all that the earlier release logged. */
  private void sweepEarlierRelease() {
    byte[] mark = {FORMAT_WITH_HEIRS};
    List<Row> rows = new ArrayList<>(List.of(Stored.put(Keys.SWEPT.of(), Stored.wrap(mark))));
    if (first(Keys.INBOX.of(), Keys.INBOX) != null) {
      rows.add(
          Stored.put(
              Keys.SWEEP.of((long) FORMAT_WITH_HEIRS, EVERYONE), Stored.wrap(Keys.INBOX.of())));
    }
    leader.accept(Stored.write(rows));
  }

  private Map.@Nullable Entry<byte[], byte[]> first(byte[] start, Keys table) {
    List<Map.Entry<byte[], byte[]>> rows = new ArrayList<>(1);
    ledger
        .store()
        .scan(start, Keys.end(table.of()), (key, value) -> !rows.add(Map.entry(key, value)));
    return rows.isEmpty() ? null : rows.getFirst();
  }
}
