package org.lattice.domain.restore;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.lattice.document.Names;
import org.lattice.domain.ledger.FileRows;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.LegalHolds;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.ledger.StoredBlocks;
import org.lattice.domain.proto.FilesProto.FileRow;
import org.lattice.domain.proto.LedgerProto.ConversationRow;
import org.lattice.domain.proto.RecordsProto.ErasureStage;
import org.lattice.domain.proto.WithdrawalsProto.Extent;
import org.lattice.domain.proto.WithdrawalsProto.Salvage;
import org.lattice.platform.Store;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies to a spool the versions and files that old data has, and one shard of a backup lacks, for
 * a {@link Salvager} to log. It takes each hosted conversation. A followed one comes from its host,
 * unless that has erased what a hold may keep here.
 */
final class SalvageSearch {
  private static final Logger LOG = LoggerFactory.getLogger(SalvageSearch.class);
  private static final int PART_BYTES = 512 << 10;
  private static final int PART_ITEMS = 256;

  private final String domain;
  private final Store restored;
  private final OldShard old;
  private final Predicate<String> own;
  private final Spool spool;
  private final boolean mayKeep;
  private final List<Extent> parts = new ArrayList<>();
  private final Salvage.Builder part = Salvage.newBuilder();
  private int partBytes;
  private int partItems;
  private boolean whole = true;

  SalvageSearch(String domain, Store restored, OldShard old, Predicate<String> own, Spool spool) {
    this.domain = domain;
    this.restored = restored;
    this.old = old;
    this.own = own;
    this.spool = spool;
    this.mayKeep = LegalHolds.any(old.store()) || LegalHolds.any(restored);
  }

  /** Returns the parts, in order. */
  List<Extent> run(Set<String> leftOut) {
    for (Keys table : List.of(Keys.SIGNER, Keys.VOUCHING, Keys.WRONG_CLOCK)) {
      reading(table.name(), () -> addRows(table.of()));
    }
    for (String id : Stored.names(old.store(), Keys.CONVERSATION.of())) {
      if (own.test(id) && !leftOut.contains(id)) {
        reading(id, () -> add(id));
      }
    }
    endPart();
    return parts;
  }

  /** Whether it could read all that it sought. */
  boolean isWhole() {
    return whole;
  }

  /** Damage costs only its own conversation. */
  private void reading(String what, Runnable task) {
    try {
      task.run();
    } catch (Spool.Failure e) {
      throw e;
    } catch (RuntimeException e) {
      LOG.debug("Cannot read {}", what, e);
      whole = false;
    }
  }

  private void add(String id) {
    ConversationRow its = OldVersions.row(old.store(), id);
    ConversationRow backedUp = OldVersions.row(restored, id);
    boolean erased = its.getErasure() != ErasureStage.UNERASED || its.getErasureMark() != 0;
    if (its.getErasure() == ErasureStage.DROPPED
        || backedUp.getErasure() == ErasureStage.DROPPED
        || old.store().get(Keys.DIVERGED.of(id)) != null
        || !(Names.isHostedBy(id, domain) || (erased && mayKeep))) {
      return;
    }
    long sure = Math.min(its.getVersion(), old.replayed().sureVersion(id));
    long end = old.hasGap() ? sure : its.getVersion();
    end = its.hasBeforeLoan() ? Math.min(end, its.getBeforeLoan().getVersion()) : end;
    if (end > backedUp.getVersion() && backedUp.getErasure() == ErasureStage.UNERASED) {
      addRows(Keys.VOUCHED.of(id));
      addBlocks(id, backedUp.getVersion(), end, Math.min(sure, end));
    }
    addFiles(id);
  }

  /** It begins with the backup's last version, so that the two can be compared. */
  private void addBlocks(String id, long backedUp, long end, long sure) {
    for (long at = Math.max(0, backedUp - 1); at < end; ) {
      List<StoredBlocks.Block> row = StoredBlocks.read(old.store(), id, at);
      at = row.getLast().end();
      for (StoredBlocks.Block block : row) {
        if (block.end() <= end) {
          var one = Salvage.Block.newBuilder().setConversation(id).setSegment(block.bytes());
          part.addBlocks(one.setEnd(block.end()).setSureThrough(sure));
          added(one.build());
        }
      }
    }
  }

  private void addFiles(String id) {
    for (String digest : Stored.names(old.store(), Keys.FILE.of(id))) {
      FileRow file = FileRows.find(old.store(), id, digest);
      if (file != null && FileRows.find(restored, id, digest) == null) {
        var one = Salvage.File.newBuilder().setConversation(id).setDigest(digest);
        for (long place = 0, left = file.getSize(); left > 0; place++) {
          Extent chunk = chunk(Keys.FILE_CHUNK.of(id, file.getUpload(), place));
          one.addChunks(chunk);
          left -= chunk.getLength();
        }
        part.addFiles(one.setName(file.getName()).setSize(file.getSize()));
        added(one.build());
      }
    }
  }

  private Extent chunk(byte[] key) {
    Extent logged = old.loggedChunks().get(Stored.wrap(key));
    if (logged != null) {
      return logged;
    }
    byte[] stored = old.store().get(key);
    if (stored == null || stored.length == 0) {
      throw new IllegalStateException("a file lacks a chunk");
    }
    return spool.append(Stored.wrap(stored));
  }

  private void addRows(byte[] prefix) {
    old.store()
        .scan(
            prefix,
            Keys.end(prefix),
            (key, value) -> {
              if (restored.get(key) == null) {
                var row = Stored.put(key, ByteString.copyFrom(value));
                part.addRows(row);
                added(row);
              }
              return true;
            });
  }

  private void added(MessageLite item) {
    partBytes += item.getSerializedSize();
    if (++partItems >= PART_ITEMS || partBytes >= PART_BYTES) {
      endPart();
    }
  }

  private void endPart() {
    if (partItems > 0) {
      parts.add(spool.append(part.build().toByteString()));
      part.clear();
      partBytes = 0;
      partItems = 0;
    }
  }
}
