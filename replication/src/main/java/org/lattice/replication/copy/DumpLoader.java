package org.lattice.replication.copy;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import org.lattice.platform.StorageException;
import org.lattice.platform.Store;
import org.lattice.replication.log.StoreFormat;
import org.lattice.replication.proto.ReplicationProto.DumpBlock;

/** Checks a dump piece by piece, and writes its rows to a store. Its calls block. */
public final class DumpLoader {
  private final Store store;
  private ByteString unread = ByteString.EMPTY;
  private DumpBlock.Head head = DumpBlock.Head.getDefaultInstance();
  private long offset;
  private long rowCount;
  private int checksum;
  private int tag;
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
      int arrived = unread.size() - DumpFormat.BLOCK_HEAD_BYTES;
      check(length >= 0);
      if (arrived < length) {
        check(arrived < DumpFormat.FIELD_HEAD_BYTES || fieldBytes() == length);
        return;
      }
      int expected = intAt(Integer.BYTES);
      byte[] block = new byte[length];
      int end = DumpFormat.BLOCK_HEAD_BYTES + length;
      unread.substring(DumpFormat.BLOCK_HEAD_BYTES, end).copyTo(block, 0);
      // The pieces go before the rows are copied out, so a huge row is never held three times.
      unread = unread.substring(end);
      checksum = DumpFormat.checksum(checksum, unsafeWrap(block));
      check(checksum == expected);
      load(parse(block));
      offset += end;
    }
    check(!complete || unread.isEmpty());
  }

  private void checkPreamble() {
    if (!unread.startsWith(DumpFormat.MAGIC)) {
      throw StorageException.damaged("this is not a copy of a store", null);
    }
    int format = intAt(DumpFormat.MAGIC.size());
    if (!StoreFormat.isKnownTag(format)) {
      throw StorageException.damaged(
          "the copy has format " + format + ", and this release reads up to " + StoreFormat.NEWEST,
          null);
    }
    tag = format;
    unread = unread.substring(DumpFormat.PREAMBLE_BYTES);
    offset = DumpFormat.PREAMBLE_BYTES;
  }

  /**
   * A block is one field, and so states its length twice. That shows a damaged length before up to
   * 2 GB have been gathered for it.
   */
  private long fieldBytes() {
    int start = DumpFormat.BLOCK_HEAD_BYTES;
    CodedInputStream field =
        unread.substring(start, start + DumpFormat.FIELD_HEAD_BYTES).newCodedInput();
    try {
      field.readTag();
      long bodyBytes = field.readRawVarint32();
      return bodyBytes + field.getTotalBytesRead();
    } catch (IOException e) {
      throw damage();
    }
  }

  private DumpBlock parse(byte[] block) {
    CodedInputStream input = unsafeWrap(block).newCodedInput();
    input.enableAliasing(true);
    try {
      return DumpBlock.parseFrom(input);
    } catch (IOException e) {
      throw damage();
    }
  }

  private void load(DumpBlock block) {
    check(block.hasHead() == (offset == DumpFormat.PREAMBLE_BYTES));
    if (block.hasHead()) {
      head = block.getHead();
      check(StoreFormat.tag(head.getFormat()) == tag); // No checksum covers the preamble.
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

  private void check(boolean intact) {
    if (!intact) {
      throw damage();
    }
  }

  private StorageException damage() {
    return StorageException.damaged("the copy has a damaged block at byte " + offset, null);
  }
}
