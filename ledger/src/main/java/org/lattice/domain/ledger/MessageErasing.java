package org.lattice.domain.ledger;

import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Longs;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.proto.FilesProto.FileRow;
import org.lattice.domain.proto.FilesProto.NamingRow;
import org.lattice.domain.proto.RecordsProto.BlankingJob;
import org.lattice.domain.proto.RecordsProto.BlankingRow;
import org.lattice.domain.proto.RecordsProto.BlankingStep;
import org.lattice.domain.proto.RecordsProto.ErasedFiles;
import org.lattice.platform.Store;
import org.lattice.protocol.proto.ErasureProto.ErasureState;

/**
 * One log entry's commands for a conversation whose messages are being erased.
 *
 * <pre>
 * any     → HIDDEN    a mark has entered its history, or its host has told of one
 * HIDDEN  → DROPPED   nothing holds it, and at the host the members have had time to copy it
 * DROPPED → SCRUBBED  every node has made its history blank, and scrubbed its disk
 * </pre>
 */
final class MessageErasing {
  private final Effects effects;
  private final Ledger ledger;
  private final Store store;
  private final ConversationCopy copy;

  MessageErasing(Effects effects) {
    this.effects = effects;
    this.ledger = effects.ledger;
    this.store = ledger.store();
    this.copy = effects.copy;
  }

  /** An earlier drop goes on. */
  void open(long mark) {
    BlankingRow before = requireNonNullElse(row(), BlankingRow.getDefaultInstance());
    BlankingRow.Builder row =
        BlankingRow.newBuilder()
            .setMark(mark)
            .setWaitsSinceMs(before.getWaitsSinceMs())
            .setScrub(before.getScrub())
            .setFilesSettled(before.getFilesSettled());
    if (copy.hosted()) {
      addMembers(row);
    } else {
      row.putHeard(ledger.domain(), ErasureState.PENDING);
    }
    Store.Batch rows = new Store.Batch();
    Veils.lift(ledger, copy, rows);
    store(row, rows);
    ledger.erasures().audit(copy, false, mark, "");
  }

  /** A domain that comes after the mark may be sent the erased text too. */
  void noteMembers() {
    BlankingRow before = row();
    if (before != null) {
      BlankingRow.Builder row = addMembers(before.toBuilder());
      if (row.getHeardCount() > before.getHeardCount()) {
        store(row, new Store.Batch());
      }
    }
  }

  private BlankingRow.Builder addMembers(BlankingRow.Builder row) {
    for (String member : copy.members.domains()) {
      row.putHeard(member, row.getHeardOrDefault(member, ErasureState.PENDING));
    }
    return row.removeHeard(ledger.domain());
  }

  /** The copy has lost versions. What is left is of a history that never came to the mark. */
  void cut() {
    copy.hostsWordThrough = Math.min(copy.hostsWordThrough, copy.version);
    if (copy.erasureMark > copy.version) {
      copy.erasureMark = 0;
      copy.hidesErased = false;
      Store.Batch rows = new Store.Batch();
      Stream.of(
              Keys.BLANKING, Keys.BLANKING_PLAN, Keys.BLANKING_JOB, Keys.OWED_JOB, Keys.ERASURE_DUE)
          .forEach(table -> rows.delete(table.of(copy.id())));
      store.write(rows);
    }
  }

  void apply(BlankingStep step) {
    BlankingRow before = row();
    if (step.hasOpen()) {
      if (copy.version > 0 && Erasures.isLaterMark(copy, step.getMark(), effects.format)) {
        open(step.getMark());
      }
      return;
    }
    if (before == null || (before.getMark() != step.getMark() && !step.hasScrubbed())) {
      return;
    }
    BlankingRow.Builder row = before.toBuilder();
    Store.Batch rows = new Store.Batch();
    switch (step.getKindCase()) {
      case STEADY_MS -> {
        row.setMarkedMs(step.getSteadyMs());
        row.setWaitsSinceMs(
            row.getWaitsSinceMs() == 0 ? step.getSteadyMs() : row.getWaitsSinceMs());
      }
      case PLAN -> {
        row.setPlanned(true);
        rows.put(Keys.BLANKING_PLAN.of(copy.id()), step.getPlan().toByteArray());
      }
      case HEARD -> row.putHeard(step.getHeard().getDomain(), step.getHeard().getState());
      case DROP -> drop(step.getDrop(), row, rows);
      case FILES -> dropFiles(step.getFiles(), row, rows);
      case SCRUBBED -> scrubbed(step.getScrubbed(), row, rows);
      case OPEN, KIND_NOT_SET -> {}
    }
    store(row, rows);
  }

  private void drop(BlankingStep.Drop drop, BlankingRow.Builder row, Store.Batch rows) {
    long end = drop.getJob().getEnd();
    if (row.getStage() == BlankingRow.Stage.SCRUBBED
        || drop.getHoldsPlaced() != LegalHolds.placed(store)
        || end != Math.min(row.getMark(), copy.version)) {
      return;
    }
    byte[] key = Keys.BLANKING_JOB.of(copy.id());
    BlankingJob earlier =
        Stored.parse(BlankingJob.parser(), requireNonNullElse(store.get(key), Keys.NOTHING));
    if (earlier.getEnd() < BlankingPass.erasedBy(earlier.getBlanking()).mark()
        && !earlier.getBlanking().equals(drop.getJob().getBlanking())) {
      return; // Some nodes may have gone by a host's list, which the next need not include.
    }
    BlankingJob.Builder job = drop.getJob().toBuilder().addAllUploads(earlier.getUploadsList());
    for (String digest : drop.getFilesList()) {
      dropFile(digest, drop, job, rows);
    }
    deleteAll(Keys.LINK.of(copy.id()), rows);
    if (!copy.hosted()) {
      copy.checked = Math.max(copy.checked, end);
    }
    if (end < row.getMark()) {
      copy.hostsWordThrough = end; // It cannot check what its host has had it make blank.
      copy.hash = drop.getEndHash().isEmpty() ? copy.hash : drop.getEndHash();
    }
    if (row.getStage() == BlankingRow.Stage.HIDDEN) {
      ledger.erasures().audit(copy, true, row.getMark(), "");
    }
    long scrub = ledger.erasures().scrubs().getBegun() + 1;
    row.setStage(BlankingRow.Stage.DROPPED).setScrub(scrub).clearWaitsSinceMs();
    rows.put(key, job.build().toByteArray()).put(Keys.SCRUB_WANTED.of(), Longs.toByteArray(scrub));
  }

  /** After a drop, only for what that left behind. */
  private void dropFiles(ErasedFiles files, BlankingRow.Builder row, Store.Batch rows) {
    if (files.getHoldsPlaced() != LegalHolds.placed(store) || files.getVersion() > copy.version) {
      return;
    }
    new FileErasing(store, copy, files, rows).apply();
    row.setFilesSettled(Math.max(row.getFilesSettled(), files.getSettled()));
    if (row.getStage() != BlankingRow.Stage.HIDDEN && rows.size() > 0) {
      long scrub = ledger.erasures().scrubs().getBegun() + 1;
      rows.put(Keys.SCRUB_WANTED.of(), Longs.toByteArray(scrub));
      row.setScrub(row.getScrub() == 0 ? 0 : scrub);
    }
  }

  /** Before format 7. One that has been attached or uploaded again stays. */
  private void dropFile(
      String digest, BlankingStep.Drop drop, BlankingJob.Builder job, Store.Batch rows) {
    for (NamingRow naming : FileRows.namings(store, copy.id(), digest)) {
      boolean uploaded = naming.getAuthor().isEmpty() && naming.getVersion() >= copy.erasureMark;
      if (uploaded || naming.getVersion() > drop.getVersion()) {
        return;
      }
    }
    FileRow file = FileRows.find(store, copy.id(), digest);
    if (file != null) {
      job.addUploads(file.getUpload());
      rows.delete(Keys.FILE_ENDED.of(copy.id(), file.getUpload()));
    }
    rows.delete(Keys.FILE.of(copy.id(), digest)).delete(Keys.FILE_DUE.of(copy.id(), digest));
    deleteAll(Keys.FILE_NAMING.of(copy.id(), digest), rows);
  }

  /** That changes the copy too, so a backup of changes has its blank history. */
  private void scrubbed(long finished, BlankingRow.Builder row, Store.Batch rows) {
    if (row.getScrub() != 0 && row.getScrub() <= finished) {
      OwnScrubs.endJob(ledger, copy.id(), row.getScrub(), rows);
      row.clearScrub();
      if (row.getStage() == BlankingRow.Stage.DROPPED) {
        row.setStage(BlankingRow.Stage.SCRUBBED);
      }
    }
  }

  private void store(BlankingRow.Builder row, Store.Batch rows) {
    effects.touch();
    copy.erasureMark = row.getMark();
    copy.hidesErased = row.getStage() != BlankingRow.Stage.SCRUBBED;
    boolean settled = !copy.hidesErased && Erasing.areFinal(copy, row.getHeardMap().values());
    byte[] due = Keys.ERASURE_DUE.of(copy.id());
    rows.put(Keys.BLANKING.of(copy.id()), row.build().toByteArray());
    store.write(settled ? rows.delete(due) : rows.put(due, Keys.NOTHING));
    effects.announce(listener -> listener.erased(copy));
  }

  private @Nullable BlankingRow row() {
    return ledger.erasures().ofMessages(copy.id());
  }

  private void deleteAll(byte[] prefix, Store.Batch rows) {
    store.scanSizes(prefix, Keys.end(prefix), (key, _) -> rows.delete(key).size() > 0);
  }
}
