package org.lattice.domain.erasure;

import com.google.common.collect.Lists;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Conversation;
import org.lattice.domain.ledger.BlankingPass;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Documents;
import org.lattice.domain.ledger.Erasures;
import org.lattice.domain.ledger.FileCensus;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.LegalHolds;
import org.lattice.domain.ledger.Restores;
import org.lattice.domain.proto.RecordsProto.BlankingJob;
import org.lattice.domain.proto.RecordsProto.BlankingRow;
import org.lattice.domain.proto.RecordsProto.BlankingStep;
import org.lattice.domain.proto.RecordsProto.ErasureStep;
import org.lattice.domain.schedule.BackgroundWork;
import org.lattice.platform.StorageException;
import org.lattice.platform.Worker;
import org.lattice.protocol.proto.ErasureProto.Blanking;
import org.lattice.protocol.proto.ErasureProto.ErasureState;

/** What a leader does about erased messages, be its domain their host or a member. */
final class Blankings {
  /** The rest are looked at again. */
  private static final int MOST_WAITING = 256;

  private static final int MOST_WAITING_BYTES = 1 << 20;
  private static final int FILES_PER_STEP = 1024;

  private final ErasureTerm term;
  private final Ledger ledger;
  private final Worker aside;
  private final BackgroundWork background;
  private final FileDrops files;

  /** The first is being read. */
  private final SequencedMap<String, Reading> readings = new LinkedHashMap<>();

  private record Reading(
      long end,
      int bytes,
      Function<Conversation, @Nullable BlankingPass> begin,
      BiConsumer<BlankingPass, FileCensus> then) {}

  Blankings(ErasureTerm term, Worker aside) {
    this.term = term;
    this.ledger = term.ledger();
    this.aside = term.loop().guard(aside);
    this.background = new BackgroundWork(term.loop());
    this.files = new FileDrops(term);
  }

  /** Logs what the row has yet to say of the time and of scrubs. */
  void look(String conversation, BlankingRow row) {
    if (row.getMarkedMs() == 0) {
      log(conversation, step(row).setSteadyMs(term.time().wrongClocks().date()));
    }
    long finished = term.erasures().scrubs().getFinished();
    if (row.getScrub() != 0 && row.getScrub() <= finished) {
      log(conversation, step(row).setScrubbed(finished));
    }
  }

  /**
   * Checks the history up to a version, and runs the pass that {@code begin} makes of the document,
   * if it makes one, and a census of the files. It may do nothing, so the caller asks again while
   * the ledger shows no effect.
   *
   * @param bytes of the notice that the two keep
   */
  void read(
      String conversation,
      long end,
      int bytes,
      Function<Conversation, @Nullable BlankingPass> begin,
      BiConsumer<BlankingPass, FileCensus> then) {
    if (wouldRead(conversation)) {
      readings.put(conversation, new Reading(end, bytes, begin, then));
      if (readings.size() == 1) {
        background.add(this::check, this::skip);
      }
    }
  }

  boolean wouldRead(String conversation) {
    return readings.size() < MOST_WAITING
        && !readings.containsKey(conversation)
        && readings.values().stream().mapToLong(Reading::bytes).sum() < MOST_WAITING_BYTES;
  }

  /** Whether nothing keeps this domain from dropping what the row's mark has erased. */
  boolean mayDrop(String conversation, long mark) {
    BlankingRow row = term.erasures().ofMessages(conversation);
    return row != null
        && row.getMark() == mark
        && row.getMarkedMs() != 0
        && term.state(conversation, row) == ErasureState.PENDING
        // A restore's findings may yet bring back a hold.
        && !Restores.areWithdrawing(ledger)
        && !term.awaitsHeirs(conversation, mark, row.getWaitsSinceMs());
  }

  /** A sibling on the release before could not go by a plan without leaves. */
  boolean mayLog(String conversation, Blanking plan) {
    boolean may = plan.getRoot().isEmpty() || ledger.format() >= BlankingPass.ROOTS_FORMAT;
    if (!may) {
      term.backlog()
          .waits(conversation, "its spans have so many parts that it needs finish-upgrade");
    }
    return may;
  }

  /** Drops the files and then the text, for as long as it {@link #mayDrop}. */
  void drop(String conversation, long mark, BlankingJob job, BlankingPass pass, FileCensus census) {
    BlankingStep.Drop.Builder drop =
        BlankingStep.Drop.newBuilder()
            .setJob(job)
            .setVersion(census.through())
            .setEndHash(pass.endHash());
    files.begin(
        new FileDrops.Drop(
            conversation,
            mark,
            census,
            () -> mayDrop(conversation, mark),
            digests -> {
              drop.setHoldsPlaced(LegalHolds.placed(ledger.store()));
              for (List<String> some :
                  digests.isEmpty() ? List.of(digests) : Lists.partition(digests, FILES_PER_STEP)) {
                drop.clearFiles().addAllFiles(some);
                log(conversation, BlankingStep.newBuilder().setMark(mark).setDrop(drop));
              }
            }));
  }

  /** For a domain that has left, and so never gets the mark. */
  void open(String conversation, long mark) {
    log(conversation, BlankingStep.newBuilder().setMark(mark).setOpen(true));
  }

  void heard(String conversation, BlankingRow row, String domain, ErasureState state) {
    var heard = ErasureStep.Heard.newBuilder().setDomain(domain).setState(state);
    log(conversation, step(row).setHeard(heard));
  }

  void log(String conversation, BlankingStep.Builder step) {
    term.rounds().add(Erasures.command(conversation, step));
  }

  static BlankingStep.Builder step(BlankingRow row) {
    return BlankingStep.newBuilder().setMark(row.getMark());
  }

  /** Returns whether more of the first one's history must be checked. */
  private boolean check() {
    String id = readings.firstEntry().getKey();
    Reading reading = readings.firstEntry().getValue();
    ConversationCopy copy = ledger.conversation(id);
    if (copy.version() < reading.end()
        || !ledger.documents().canLoad(copy)
        || !ledger.cache().hasRoomFor(copy)) {
      return skip();
    }
    Conversation document = ledger.documents().of(copy);
    if (document.version() < reading.end()) {
      try {
        ledger.documents().advance(copy);
        return true;
      } catch (Documents.FailedCheck failure) {
        term.rounds().add(failure.remedy());
        return skip();
      }
    }
    BlankingPass pass = reading.begin().apply(document);
    if (pass == null) {
      return skip();
    }
    BlankingRow row = term.erasures().ofMessages(id);
    long settled = row == null ? 0 : row.getFilesSettled();
    FileCensus census = new FileCensus(ledger.store(), copy, pass.erased(), settled, reading.end());
    // A host makes its plan long before it drops anything.
    boolean counts = !copy.hosted() || (row != null && row.getPlanned());
    run(
        pass::step,
        () ->
            run(
                () -> counts && census.step(),
                () -> {
                  term.loop().execute(this::skip);
                  if (!pass.hasFailed() && !census.hasFailed()) {
                    reading.then().accept(pass, census);
                  }
                }));
    return false;
  }

  private void run(BooleanSupplier step, Runnable then) {
    AtomicBoolean more = new AtomicBoolean();
    aside.submit(
        () -> more.set(step.getAsBoolean()),
        () -> {
          if (more.get()) {
            run(step, then);
          } else {
            then.run();
          }
        },
        failure -> {
          skip();
          // The log hears of a failed store from the store itself, and opens it again.
          if (!(failure instanceof StorageException)) {
            term.loop().survive(failure);
          }
        });
  }

  private boolean skip() {
    readings.pollFirstEntry();
    if (!readings.isEmpty()) {
      background.add(this::check, this::skip);
    }
    return false;
  }
}
