package org.lattice.domain.erasure;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.lattice.domain.ledger.Erasures;
import org.lattice.domain.ledger.FileCensus;
import org.lattice.domain.ledger.FileRows;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.LegalHolds;
import org.lattice.domain.proto.RecordsProto.BlankingRow;
import org.lattice.domain.proto.RecordsProto.BlankingStep;
import org.lattice.domain.proto.RecordsProto.ErasedFiles;

/**
 * The leader takes away the files of erased messages, some in each step. It judges a step while no
 * upload or fetch of that conversation is on its way to the log.
 */
final class FileDrops {
  private static final int FILES_PER_STEP = 256;
  private static final int VERDICT_BYTES_PER_STEP = 256 << 10;
  private static final long FILE_BYTES_PER_STEP = 512 << 20;

  /** For so long the author of an erased message may attach what they have uploaded again. */
  private static final long GRACE_MILLIS = TimeUnit.HOURS.toMillis(1);

  private final ErasureTerm term;
  private final Ledger ledger;

  /**
   * What is being dropped.
   *
   * @param allowed is asked before each step
   * @param then logs what goes with the last step. It is given the digests that a domain of format
   *     6 must drop with that.
   */
  record Drop(
      String conversation,
      long mark,
      FileCensus census,
      BooleanSupplier allowed,
      Consumer<List<String>> then) {}

  FileDrops(ErasureTerm term) {
    this.term = term;
    this.ledger = term.ledger();
  }

  /** It may stop at any step, so the caller begins again while the ledger shows no end. */
  void begin(Drop drop) {
    next(drop, List.copyOf(drop.census().files().entrySet()));
  }

  private void next(Drop drop, List<Map.Entry<String, FileCensus.Named>> rest) {
    term.gate()
        .alone(
            drop.conversation(),
            () -> {
              if (!ledger.holds(drop.conversation()) || !drop.allowed().getAsBoolean()) {
                return;
              }
              if (ledger.format() < FileRows.UPLOADERS_FORMAT) {
                drop.then().accept(unnamed(drop.census()));
              } else {
                step(drop, rest);
              }
            });
  }

  private boolean isRecent(String conversation) {
    BlankingRow row = term.erasures().ofMessages(conversation);
    return row != null
        && ledger.keyClock().wallMillis() < term.latestAt(row.getWaitsSinceMs()) + GRACE_MILLIS;
  }

  private static List<String> unnamed(FileCensus census) {
    List<String> digests = new ArrayList<>();
    census
        .files()
        .forEach(
            (digest, named) -> {
              if (named.name() == null && !named.erased.isEmpty()) {
                digests.add(digest);
              }
            });
    return digests;
  }

  private void step(Drop drop, List<Map.Entry<String, FileCensus.Named>> rest) {
    String id = drop.conversation();
    FileCensus census = drop.census();
    FileVerdicts verdicts = new FileVerdicts(ledger, id, census);
    long placed = LegalHolds.placed(ledger.store());
    ErasedFiles.Builder files =
        ErasedFiles.newBuilder()
            .setHoldsPlaced(placed)
            .setVersion(census.through())
            .setUnfinished(census.isBlind());
    long verdictBytes = 0;
    long fileBytes = 0;
    int judged = 0;
    while (judged < rest.size()
        && files.getFilesCount() < FILES_PER_STEP
        && verdictBytes < VERDICT_BYTES_PER_STEP
        && fileBytes < FILE_BYTES_PER_STEP) {
      Map.Entry<String, FileCensus.Named> file = rest.get(judged++);
      ErasedFiles.File verdict = verdicts.of(file.getKey(), file.getValue());
      if (verdict != null) {
        files.addFiles(verdict).setUnfinished(files.getUnfinished() || !verdict.hasName());
        verdictBytes += verdict.getSerializedSize();
        fileBytes += verdicts.sizeOf(verdict);
      }
    }
    if (verdicts.takesRepeatedUpload() && isRecent(id)) {
      term.backlog().waits(id, "a file of it was uploaded again, and has an hour to be attached");
      return;
    }
    var later = rest.subList(judged, rest.size());
    boolean last = later.isEmpty();
    // The ledger skips a step that meets a new hold, whatever that covers.
    Runnable goOn = () -> next(drop, LegalHolds.placed(ledger.store()) == placed ? later : rest);
    files.setSettled(last ? census.end() : 0);
    term.rounds()
        .add(
            Erasures.command(id, BlankingStep.newBuilder().setMark(drop.mark()).setFiles(files)),
            last ? null : goOn);
    if (last) {
      drop.then().accept(List.of());
    }
  }
}
