package org.lattice.domain.backup;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.ConversationRow;
import org.lattice.platform.DurableStore;
import org.lattice.platform.Store;

/**
 * A view without the history and documents of conversations that an earlier backup has. Each keeps
 * a <i>stub</i> in place of its row. Files that it has are left out too. What is left out is not
 * read either.
 *
 * @param index of the log, up to which the earlier backup has everything
 */
record Changes(DurableStore.View all, long index) implements DurableStore.View {
  static final byte ROW = Keys.CONVERSATION.of()[0];
  static final byte CHECKPOINT = Keys.CHECKPOINT.of()[0];
  static final byte CHUNK = Keys.FILE_CHUNK.of()[0];
  private static final byte BLOCK = Keys.BLOCK.of()[0];
  private static final byte DOCUMENT = Keys.DOCUMENT.of()[0];

  /** Whether the row goes wherever its conversation's own row does. */
  static boolean isBulk(byte[] key) {
    return key[0] == BLOCK || key[0] == DOCUMENT || key[0] == CHECKPOINT;
  }

  /** The key that is there once the chunk's file is whole. */
  static byte[] uploadOf(byte[] chunk) {
    return Keys.FILE_ENDED.of(
        Keys.name(chunk, 1), Keys.number(chunk, chunk.length - 2 * Long.BYTES));
  }

  static ConversationRow parse(byte[] row) {
    return Stored.parse(ConversationRow.parser(), row);
  }

  static boolean isStub(ConversationRow row) {
    return row.getFormat() == 0;
  }

  @Override
  public void scan(byte[] from, Store.Visitor visitor) {
    byte[] start = from;
    byte[] wantedEnd = Keys.NOTHING;
    for (byte[] met = scan(start, wantedEnd, visitor);
        met != null;
        met = scan(start, wantedEnd, visitor)) {
      byte[] own = met[0] == CHUNK ? uploadOf(met) : Keys.CONVERSATION.of(Keys.name(met, 1));
      byte[] prefix = Arrays.copyOf(met, own.length);
      // An upload's number may end in any byte, but a chunk's place begins with a zero.
      byte[] end = Keys.end(met[0] == CHUNK ? Keys.next(prefix) : prefix);
      start = !isLeftOut(own) ? met : met[0] == CHUNK ? end : nextChanged(met[0], own);
      wantedEnd = end;
    }
  }

  /** Returns the first bulky key that is not known to be wanted, if it comes to one. */
  private byte @Nullable [] scan(byte[] from, byte[] wantedEnd, Store.Visitor visitor) {
    AtomicReference<byte @Nullable []> met = new AtomicReference<>();
    all.scan(
        from,
        (key, value) -> {
          if ((isBulk(key) || key[0] == CHUNK) && Arrays.compareUnsigned(key, wantedEnd) >= 0) {
            met.set(key);
            return false;
          }
          return visitor.visit(
              key,
              key[0] == ROW && isOld(value)
                  ? ConversationRow.newBuilder()
                      .setHash(parse(value).getHash())
                      .build()
                      .toByteArray()
                  : value);
        });
    return met.get();
  }

  private boolean isLeftOut(byte[] own) {
    boolean[] old = {false};
    all.scan(
        own,
        (key, value) -> {
          old[0] =
              Arrays.equals(key, own)
                  && (key[0] == ROW ? isOld(value) : Longs.fromByteArray(value) <= index);
          return false;
        });
    return old[0];
  }

  /**
   * Where a table has the first changed conversation after one that is not. A seek reads the disk,
   * and costs as much as passing a hundred of these rows. See journal/backups-of-changes.md.
   */
  private byte[] nextChanged(byte table, byte[] own) {
    byte[][] next = {Keys.end(new byte[] {table})};
    all.scan(
        Keys.next(own),
        (key, row) -> {
          if (key[0] != ROW || isOld(row)) {
            return key[0] == ROW;
          }
          next[0] = key.clone();
          next[0][0] = table;
          return false;
        });
    return next[0];
  }

  private boolean isOld(byte[] row) {
    return parse(row).getAppliedIndex() <= index;
  }

  @Override
  public void close() {
    all.close();
  }
}
