package org.lattice.replication.copy;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.lattice.platform.DurableStore;
import org.lattice.replication.log.StoreFormat;
import org.lattice.replication.proto.ReplicationProto.DumpBlock;

/** A view of a store, read as a dump. One thread at a time may use it, and its calls block. */
public final class Dump implements AutoCloseable {
  private final DurableStore.View view;
  private final DumpBlock.Head head;
  private ByteString unread;
  private byte[] nextKey = DumpFormat.FIRST_KEY.toByteArray();
  private int checksum;
  private long rowCount;
  private long blockBytes;
  private boolean ended;

  public Dump(DurableStore.View view, DumpBlock.Head head) {
    this.view = view;
    this.head = head;
    ByteBuffer format =
        ByteBuffer.allocate(Integer.BYTES).putInt(StoreFormat.tag(head.getFormat())).flip();
    unread = DumpFormat.MAGIC.concat(unsafeWrap(format));
    add(DumpBlock.HEAD_FIELD_NUMBER, head.toByteString());
  }

  /** The same rows from their start, or some of them. Closing either closes both. */
  public Dump again(UnaryOperator<DurableStore.View> filter) {
    return new Dump(filter.apply(view), head);
  }

  public DumpBlock.Head head() {
    return head;
  }

  public long rowsRead() {
    return rowCount;
  }

  /** The next bytes, or none at the end. */
  public ByteString read(int maxBytes) {
    while (unread.size() < maxBytes && !ended) {
      readRows(maxBytes);
    }
    ByteString piece = unread.substring(0, Math.min(maxBytes, unread.size()));
    unread = unread.substring(piece.size());
    return piece;
  }

  private void readRows(int aboutBytes) {
    DumpBlock.Rows.Builder rows = DumpBlock.Rows.newBuilder();
    blockBytes = 0;
    view.scan(
        nextKey,
        (key, value) -> {
          rows.addKeys(unsafeWrap(key)).addValues(unsafeWrap(value));
          blockBytes += (long) key.length + value.length;
          return blockBytes < aboutBytes;
        });
    if (rows.getKeysCount() == 0) {
      ended = true;
      add(
          DumpBlock.END_FIELD_NUMBER,
          DumpBlock.End.newBuilder().setRows(rowCount).build().toByteString());
    } else {
      byte[] lastKey = rows.getKeys(rows.getKeysCount() - 1).toByteArray();
      nextKey = Arrays.copyOf(lastKey, lastKey.length + 1);
      rowCount += rows.getKeysCount();
      // Only the last value can be huge, and a serving node has no room for a second copy of it.
      List<ByteString> values = rows.getValuesList();
      ByteString last = DumpFormat.field(DumpBlock.Rows.VALUES_FIELD_NUMBER, values.getLast());
      rows.clearValues().addAllValues(values.subList(0, values.size() - 1));
      add(DumpBlock.ROWS_FIELD_NUMBER, rows.build().toByteString().concat(last));
    }
  }

  private void add(int field, ByteString body) {
    ByteString bytes = DumpFormat.field(field, body);
    checksum = DumpFormat.checksum(checksum, bytes);
    ByteBuffer blockHead =
        ByteBuffer.allocate(DumpFormat.BLOCK_HEAD_BYTES).putInt(bytes.size()).putInt(checksum);
    unread = unread.concat(unsafeWrap(blockHead.flip())).concat(bytes);
  }

  @Override
  public void close() {
    view.close();
  }
}
