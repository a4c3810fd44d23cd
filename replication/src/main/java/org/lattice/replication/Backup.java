package org.lattice.replication;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.lattice.platform.DurableStore;
import org.lattice.platform.Storage;
import org.lattice.platform.StorageException;
import org.lattice.platform.Store;
import org.lattice.replication.copy.Dump;
import org.lattice.replication.copy.DumpLoader;
import org.lattice.replication.log.EraNames;
import org.lattice.replication.log.FirstEntry;
import org.lattice.replication.log.NodeState;
import org.lattice.replication.log.Position;
import org.lattice.replication.proto.ReplicationProto.DumpBlock;

/** A store as it was at one moment, to be written out while the node carries on. */
public final class Backup implements AutoCloseable {
  private static final int PIECE_BYTES = 512 << 10;

  /**
   * What a backup holds.
   *
   * @param eraId as {@link ReplicatedLog#eraId}
   * @param index the last entry that was applied to the store
   */
  public record Summary(long eraId, long index, long rows, long bytes, int format) {}

  private final Dump dump;

  Backup(Dump dump) {
    this.dump = dump;
  }

  /** Gives up to so many of the next bytes, and none at the end. That blocks. */
  public IntFunction<ByteString> reader(UnaryOperator<DurableStore.View> filter) {
    return dump.again(filter)::read;
  }

  /** Blocks, so call it off the loop. Each call writes the same bytes. */
  public Summary writeTo(OutputStream out) throws IOException {
    Dump pass = dump.again(UnaryOperator.identity());
    try {
      long bytes = 0;
      for (ByteString piece = pass.read(PIECE_BYTES);
          !piece.isEmpty();
          piece = pass.read(PIECE_BYTES)) {
        piece.writeTo(out);
        bytes += piece.size();
      }
      return new Summary(
          eraId(pass.head()),
          pass.head().getAppliedIndex(),
          pass.rowsRead(),
          bytes,
          pass.head().getFormat());
    } catch (StorageException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  @Override
  public void close() {
    dump.close();
  }

  /**
   * Fills empty storage from a backup. Either restore one node and start the others empty, or
   * restore all three alike. On failure the storage is left empty.
   *
   * @param prepare may change the restored store
   * @throws IOException if the storage is not empty, or the backup is damaged or cut short
   */
  public static Summary restore(InputStream in, Storage storage, Consumer<Store> prepare)
      throws IOException {
    DurableStore store = storage.store();
    if (!storage.disk().list().isEmpty()) {
      throw new IOException("the data folder is not empty");
    }
    boolean restored = false;
    try {
      store.erase();
      store.open();
      DumpLoader loader = new DumpLoader(store);
      Summary summary = load(in, loader, store::awaitRoom);
      Hasher origin = Hashing.sha256().newHasher().putInt(loader.checksum());
      prepare.accept(new HashedWrites(store, origin));
      beginEra(storage, loader.head(), origin.hash().asLong());
      restored = true;
      return summary;
    } catch (StorageException e) {
      throw new IOException(e.getMessage(), e);
    } finally {
      if (restored) {
        store.close();
      } else {
        store.erase();
        storage.disk().list().forEach(storage.disk()::delete);
      }
    }
  }

  /** Checks a backup, and gives its rows to a store. */
  public static Summary read(InputStream in, Store store) throws IOException {
    try {
      return load(in, new DumpLoader(store), () -> {});
    } catch (StorageException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  private static Summary load(InputStream in, DumpLoader loader, Runnable awaitRoom)
      throws IOException {
    long bytes = 0;
    for (byte[] piece = in.readNBytes(PIECE_BYTES);
        piece.length > 0;
        piece = in.readNBytes(PIECE_BYTES)) {
      awaitRoom.run();
      loader.load(ByteString.copyFrom(piece));
      bytes += piece.length;
    }
    if (!loader.isComplete()) {
      throw new IOException("the backup is cut short, at byte " + bytes);
    }
    return new Summary(
        eraId(loader.head()),
        loader.head().getAppliedIndex(),
        loader.rows(),
        bytes,
        loader.head().getFormat());
  }

  private static long eraId(DumpBlock.Head head) {
    return new EraNames(head.getEraNamesMap()).id(head.getEra());
  }

  private static void beginEra(Storage storage, DumpBlock.Head head, long origin) {
    int era = head.getEra() + 1;
    Position base =
        new Position(
            (head.getAppliedIndex() / Position.RESTORE_GAP + 1) * Position.RESTORE_GAP,
            NodeState.firstTermOf(era));
    FirstEntry.write(storage, base, origin, EraNames.NONE, head.getFormat());
  }

  /** Lets nodes find out whether they were restored alike. */
  private record HashedWrites(Store store, Hasher hasher) implements Store {
    @Override
    public byte @Nullable [] get(byte[] key) {
      return store.get(key);
    }

    @Override
    public void scan(byte[] from, byte[] to, Visitor visitor) {
      store.scan(from, to, visitor);
    }

    @Override
    public void write(Batch batch) {
      for (int i = 0; i < batch.size(); i++) {
        byte[] value = batch.value(i);
        hasher.putInt(batch.key(i).length).putBytes(batch.key(i));
        hasher.putInt(value == null ? -1 : value.length);
        if (value != null) {
          hasher.putBytes(value);
        }
      }
      store.write(batch);
    }
  }
}
