package org.lattice.domain.erasure;

import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.lattice.domain.ledger.BlankingPass;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.FileCensus;
import org.lattice.domain.ledger.FileRows;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Restores;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.RecordsProto.BlankingRow;
import org.lattice.platform.Alarm;
import org.lattice.platform.StorageException;
import org.lattice.platform.Worker;
import org.lattice.protocol.proto.ErasureProto.ErasureState;

/**
 * The leader takes away the files and names that drops before format 7 have left behind. It goes
 * through the shard's conversations with erased messages, until it finds none of those.
 */
final class OldErasures implements Ledger.Listener {
  private static final int ROWS_PER_STEP = 4096;
  private static final long AGAIN_NANOS = 5 * SECOND;
  private static final long HELD_NANOS = 3600 * SECOND;

  private final ErasureTerm term;
  private final Ledger ledger;
  private final Worker aside;
  private final FileDrops drops;
  private final Alarm pass;
  private int format;
  private boolean passing;

  // What this pass has met.
  private boolean unswept;
  private boolean held;

  OldErasures(ErasureTerm term, Worker aside) {
    this.term = term;
    this.ledger = term.ledger();
    this.aside = term.loop().guard(aside);
    this.drops = new FileDrops(term);
    this.pass = new Alarm(term.loop(), this::begin);
    this.format = ledger.format();
    wake();
  }

  @Override
  public void applied(Command command) {
    if (format != ledger.format() || (held && ShardErasures.writes(command, Keys.LEGAL_HOLD))) {
      format = ledger.format();
      wake();
    }
  }

  /** A drop that was on its way at the upgrade is an old one too. */
  @Override
  public void erased(ConversationCopy copy) {
    BlankingRow row = passing ? null : term.erasures().ofMessages(copy.id());
    if (row != null && isOld(row) && format >= FileRows.UPLOADERS_FORMAT) {
      pass.within(AGAIN_NANOS);
    }
  }

  private void wake() {
    if (format >= FileRows.UPLOADERS_FORMAT
        && !term.erasures().after(Keys.BLANKING, "", 1).isEmpty()) {
      term.backlog().setSweeping(true);
      pass.within(0);
    }
  }

  private void begin() {
    if (passing) {
      pass.after(AGAIN_NANOS);
      return;
    }
    passing = true;
    unswept = false;
    held = false;
    findAfter("");
  }

  private void findAfter(String conversation) {
    List<String> read = new ArrayList<>();
    AtomicBoolean old = new AtomicBoolean();
    aside(
        () ->
            ledger
                .store()
                .scan(
                    Keys.next(Keys.BLANKING.of(conversation)),
                    Keys.end(Keys.BLANKING.of()),
                    (key, row) -> {
                      read.add(Keys.name(key, 1));
                      old.set(isOld(Stored.parse(BlankingRow.parser(), row)));
                      return !old.get() && read.size() < ROWS_PER_STEP;
                    }),
        () -> {
          if (old.get()) {
            sweep(read.getLast());
          } else if (read.isEmpty()) {
            end();
          } else {
            findAfter(read.getLast());
          }
        },
        this::end);
  }

  private void end() {
    passing = false;
    term.backlog().setSweeping(unswept);
    if (unswept || held) {
      pass.within(unswept ? AGAIN_NANOS : HELD_NANOS);
    }
  }

  private void sweep(String id) {
    BlankingRow row = term.erasures().ofMessages(id);
    if (row == null || !isOld(row) || isHeld(id, row)) {
      held |= row != null && isOld(row);
      findAfter(id);
      return;
    }
    unswept = true;
    ConversationCopy copy = ledger.conversation(id);
    long end = Math.min(row.getMark(), copy.version());
    var erased = BlankingPass.dropped(ledger.store(), id);
    count(id, row.getMark(), new FileCensus(ledger.store(), copy, erased, 0, end));
  }

  private void count(String id, long mark, FileCensus census) {
    AtomicBoolean more = new AtomicBoolean();
    aside(
        () -> more.set(census.step()),
        () -> {
          if (more.get()) {
            count(id, mark, census);
            return;
          }
          if (!census.hasFailed()) {
            drops.begin(new FileDrops.Drop(id, mark, census, () -> maySweep(id, mark), _ -> {}));
          }
          term.rounds().afterApplied(() -> findAfter(id));
        },
        () -> findAfter(id));
  }

  private boolean maySweep(String id, long mark) {
    BlankingRow row = term.erasures().ofMessages(id);
    return row != null
        && row.getMark() == mark
        && isOld(row)
        && !isHeld(id, row)
        && !ledger.isRecovering()
        && !Restores.areWithdrawing(ledger);
  }

  private static boolean isOld(BlankingRow row) {
    return row.getStage() != BlankingRow.Stage.HIDDEN && row.getFilesSettled() == 0;
  }

  private boolean isHeld(String id, BlankingRow row) {
    return term.state(id, row.toBuilder().setStage(BlankingRow.Stage.HIDDEN).build())
        == ErasureState.KEPT;
  }

  private void aside(Runnable job, Runnable then, Runnable failed) {
    aside.submit(
        job,
        then,
        failure -> {
          // The log hears of a failed store from the store itself, and opens it again.
          if (!(failure instanceof StorageException)) {
            term.loop().survive(failure);
          }
          unswept = true;
          failed.run();
        });
  }
}
