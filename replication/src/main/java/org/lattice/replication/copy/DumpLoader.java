package org.lattice.replication.copy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import org.lattice.platform.StorageException;
import org.lattice.platform.Store;
import org.lattice.replication.proto.ReplicationProto.DumpBlock;

/** Checks a dump piece by piece, and writes its rows to a store. Its calls block. */
public final class DumpLoader {
  private final Store store;
  private ByteString unread = ByteString.EMPTY;
  private DumpBlock.Head head = DumpBlock.Head.getDefaultInstance();
  private long offset;
  private long rowCount;
  private int checksum;
  private boolean complete;

  public DumpLoader(Store store) {
    this.store = store;
  }

  public boolean isComplete() {
    return complete;
  }

  public DumpBlock.Head head() {
    return head;
  }

  public long rows() {
    return rowCount;
  }

  /** Covers all that has been loaded. */
  public int checksum() {
    return checksum;
  }

  /**
   * Takes the next bytes.
   *
   * @throws StorageException damage, if the bytes are not those of a dump
   */
  public void load(ByteString piece) {
    unread = unread.concat(piece);
    if (offset == 0) {
      if (unread.size() < DumpFormat.PREAMBLE_BYTES) {
        return;
      }
      checkPreamble();
    }
    while (!complete && unread.size() >= DumpFormat.BLOCK_HEAD_BYTES) {
      int length = intAt(0);
      check(length >= 0 && length <= DumpFormat.MAX_BLOCK_BYTES);
      int end = DumpFormat.BLOCK_HEAD_BYTES + length;
      if (unread.size() < end) {
        return;
      }
      ByteString block = unread.substring(DumpFormat.BLOCK_HEAD_BYTES, end);
      checksum = DumpFormat.checksum(checksum, block);
      check(checksum == intAt(Integer.BYTES));
      load(parse(block));
      consume(end);
    }
    check(!complete || unread.isEmpty());
  }

  private void checkPreamble() {
    if (!unread.startsWith(DumpFormat.MAGIC)) {
      throw StorageException.damaged("this is not a copy of a store", null);
    }
    int format = intAt(DumpFormat.MAGIC.size());
    if (format != DumpFormat.FORMAT) {
      throw StorageException.damaged(
          "the copy has format " + format + ", and this release reads only " + DumpFormat.FORMAT,
          null);
    }
    consume(DumpFormat.PREAMBLE_BYTES);
  }

  private DumpBlock parse(ByteString block) {
    try {
      return DumpBlock.parseFrom(block.toByteArray());
    } catch (InvalidProtocolBufferException e) {
      throw damage();
    }
  }

  private void load(DumpBlock block) {
    check(block.hasHead() == (offset == DumpFormat.PREAMBLE_BYTES));
    if (block.hasHead()) {
      head = block.getHead();
    } else if (block.hasRows()) {
      DumpBlock.Rows rows = block.getRows();
      check(rows.getKeysCount() == rows.getValuesCount());
      Store.Batch batch = new Store.Batch();
      for (int i = 0; i < rows.getKeysCount(); i++) {
        batch.put(rows.getKeys(i).toByteArray(), rows.getValues(i).toByteArray());
      }
      store.write(batch);
      rowCount += batch.size();
    } else {
      check(block.hasEnd() && block.getEnd().getRows() == rowCount);
      complete = true;
    }
  }

  private int intAt(int position) {
    return unread.substring(position, position + Integer.BYTES).asReadOnlyByteBuffer().getInt();
  }

  private void consume(int bytes) {
    unread = unread.substring(bytes);
    offset += bytes;
  }

  private void check(boolean intact) {
    if (!intact) {
      throw damage();
    }
  }

  private StorageException damage() {
    return StorageException.damaged("the copy has a damaged block at byte " + offset, null);
  }
}
