package org.lattice.domain.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.lattice.domain.proto.LedgerProto.ConversationRow;
import org.lattice.domain.schedule.BackgroundWork;

/** A walk over the stored hosted conversations that have at least so many versions. */
public final class HostedRows {
  private static final int ROWS_PER_STEP = 256;

  private final Ledger ledger;
  private final String prefix;
  private final long leastVersions;
  private byte[] from;
  private int rows;

  public HostedRows(Ledger ledger, long leastVersions) {
    this.ledger = ledger;
    this.prefix = ledger.domain() + "/";
    this.leastVersions = leastVersions;
    this.from = Keys.CONVERSATION.of(prefix);
  }

  /** In steps, each of which is {@linkplain ReadAhead read ahead}. */
  public void visitAll(BackgroundWork background, Consumer<String> visitor) {
    HostedRows scout = new HostedRows(ledger, leastVersions);
    scout.from = from;
    BooleanSupplier step =
        () -> {
          if (visitSome(visitor)) {
            visitAll(background, visitor);
          }
          return false;
        };
    if (ledger.readAhead().isOn()) {
      ledger
          .readAhead()
          .read(_ -> scout.visitSome(_ -> {}), ReadAhead.Haste.BULK, () -> background.add(step));
    } else {
      background.add(() -> visitSome(visitor));
    }
  }

  /** Returns whether more may remain. */
  public boolean visitSome(Consumer<String> visitor) {
    List<String> found = new ArrayList<>();
    rows = 0;
    ledger
        .store()
        .scan(
            from,
            Keys.end(Keys.CONVERSATION.of()),
            (key, row) -> {
              String id = Keys.name(key, 1);
              if (!id.startsWith(prefix)) {
                return false;
              }
              if (Stored.parse(ConversationRow.parser(), row).getVersion() >= leastVersions) {
                found.add(id);
              }
              from = Keys.next(key);
              return ++rows < ROWS_PER_STEP;
            });
    found.forEach(visitor);
    return rows == ROWS_PER_STEP;
  }
}
