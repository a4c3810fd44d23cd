package org.lattice.domain.backup;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.admin.Restore;
import org.lattice.domain.ledger.Epochs;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.BackupProto.Moment;
import org.lattice.domain.proto.ShardProto.Shards;
import org.lattice.domain.shard.KeyRange;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.DurableStore;
import org.lattice.platform.Storage;
import org.lattice.platform.StorageException;
import org.lattice.platform.Store;
import org.lattice.replication.Backup;

/** Reads backups. Its calls block. */
public final class BackupLoader {
  /** Backups of 0.2.0 can lack changes from before their index, and look like those of 0.3.0. */
  private static final int FIRST_FORMAT_OF_ONE_MOMENT = 4;

  private static final String UNFILLED =
      "the earlier backups lack conversations that the last one left out";

  /** One shard of a backup, which was taken in that epoch, at that index of its log. */
  public record Loaded(int shard, long epoch, long index) {}

  /** Gives each shard empty storage. */
  public interface Storages {
    Storage of(int shard) throws IOException;
  }

  /** Sees the map that the domain had at the backup, and throws if it must not be restored. */
  public interface Guard {
    void check(ShardMap backedUp) throws IOException;
  }

  /** Where backups are restored: on the domain's first nodes. */
  public record Target(String domain, int nodes, Storages storages, Guard guard) {
    public Target(String domain, int nodes, Storages storages) {
      this(domain, nodes, storages, _ -> {});
    }
  }

  private interface Reader {
    Backup.Summary read(int shard, InputStream dump, Consumer<Store> look) throws IOException;
  }

  /** What one backup was found to be. */
  private static final class Contents {
    final List<Loaded> shards = new ArrayList<>();
    final Moment.Builder moment = Moment.newBuilder();
    ShardMap map = ShardMap.first(1);
    @Nullable Moment since;
    boolean isOneMoment = true;

    /** Up to which it surely has everything. */
    Moment sureMoment() {
      Moment.Builder sure = moment.build().toBuilder();
      if (!isOneMoment) {
        sure.getShardsBuilderList().forEach(shard -> shard.clearIndex());
      }
      return sure.build();
    }
  }

  private BackupLoader() {}

  /**
   * Fills every shard's storage.
   *
   * @param backups a whole one, and then any that each hold the changes since the one before
   * @param more may change each shard's store, in the same way on every node
   * @throws IOException if one is damaged or missing
   */
  public static List<Loaded> load(
      List<InputStream> backups, Target target, ObjIntConsumer<Store> more) throws IOException {
    Map<Integer, DurableStore> stores = new HashMap<>();
    Contents last =
        read(
            backups.getLast(),
            (shard, dump, look) -> {
              Storage storage = target.storages().of(shard);
              stores.put(shard, storage.store());
              return Backup.restore(
                  dump,
                  storage,
                  look.andThen(
                      store -> {
                        if (shard == ShardMap.ROOT && store.get(Keys.SHARDS.of()) != null) {
                          byte[] placed = map(store).restored(target.nodes()).bytes().toByteArray();
                          store.write(new Store.Batch().put(Keys.SHARDS.of(), placed));
                        }
                        Restore.prepare(store);
                        more.accept(store, shard);
                      }));
            });
    target.guard().check(last.map);
    if (last.since != null || backups.size() > 1) {
      complete(last, backups, target.domain(), stores);
    }
    return last.shards;
  }

  /** Checks each, and that they follow and complete each other. Writes nothing. */
  public static void verify(List<InputStream> backups, String domain) throws IOException {
    StubCheck stubs = new StubCheck(domain);
    readEarlier(read(backups.getLast(), passing(stubs::last)), backups, stubs::earlier);
    if (!stubs.areAllFilled()) {
      throw new IOException(UNFILLED);
    }
  }

  /** Checks one backup, and says from when the next must hold the changes. */
  public static Moment momentOf(InputStream backup) throws IOException {
    return read(backup, passing((_, _) -> {})).sureMoment();
  }

  private static void complete(
      Contents last, List<InputStream> backups, String domain, Map<Integer, DurableStore> stores)
      throws IOException {
    Stubs stubs =
        new Stubs(
            domain,
            last.map,
            shard -> {
              DurableStore store = requireNonNull(stores.get(shard));
              store.awaitRoom();
              return store;
            });
    try {
      stores.values().forEach(DurableStore::open);
      readEarlier(last, backups, stubs::fill);
      if (!stubs.areAllFilled()) {
        throw new IOException(UNFILLED);
      }
      stores.values().forEach(DurableStore::flush);
    } catch (StorageException e) {
      throw new IOException(e.getMessage(), e);
    } finally {
      stores.values().forEach(DurableStore::close);
    }
  }

  private static void readEarlier(
      Contents last, List<InputStream> backups, BiConsumer<Store.Batch, KeyRange> rows)
      throws IOException {
    Moment since = last.since;
    for (int number = backups.size() - 1; number > 0; number--) {
      Contents earlier = since == null ? null : read(backups.get(number - 1), passing(rows));
      if (earlier == null
          || !(earlier.moment.build().equals(since) || earlier.sureMoment().equals(since))) {
        throw new IOException(
            "file %d does not hold the changes since file %d".formatted(number + 1, number));
      }
      since = earlier.since;
    }
    if (since != null) {
      throw new IOException(
          "the first file holds only changes; name the backups before it too, oldest first");
    }
  }

  private static Reader passing(BiConsumer<Store.Batch, KeyRange> rows) {
    return (shard, dump, look) -> {
      Store singles =
          new SingleRows((store, batch) -> rows.accept(batch, Ledger.keysOf(store, shard)));
      Backup.Summary summary = Backup.read(dump, singles);
      look.accept(singles);
      return summary;
    };
  }

  private static Contents read(InputStream backup, Reader reader) throws IOException {
    Contents contents = new Contents();
    Map<Integer, KeyRange> held = new HashMap<>();
    Dumps.forEach(
        backup,
        (shard, dump) -> {
          if (shard == Dumps.SINCE && held.isEmpty()) {
            contents.since = Moment.parseFrom(dump);
            return;
          }
          if (held.containsKey(shard) || contents.map.shard(shard) == null) {
            throw new IOException("the backup has a damaged piece");
          }
          Backup.Summary summary =
              reader.read(
                  shard,
                  dump,
                  store -> {
                    contents.moment.setSetup(Epochs.setup(store));
                    held.put(shard, Ledger.keysOf(store, shard));
                    if (shard == ShardMap.ROOT) {
                      contents.map = map(store);
                    }
                  });
          contents.isOneMoment &= summary.format() >= FIRST_FORMAT_OF_ONE_MOMENT;
          contents.shards.add(new Loaded(shard, contents.moment.getSetup(), summary.index()));
          contents
              .moment
              .addShardsBuilder()
              .setFrom(requireNonNull(held.get(shard)).from())
              .setEraId(summary.eraId())
              .setIndex(summary.index());
        });
    if (!contents.map.shards().stream()
        .allMatch(one -> one.keys().equals(held.get(one.number())))) {
      throw new IOException("the backup lacks some of the domain's shards");
    }
    return contents;
  }

  static ShardMap map(Store root) {
    byte[] row = root.get(Keys.SHARDS.of());
    return row == null ? ShardMap.first(1) : new ShardMap(Stored.parse(Shards.parser(), row));
  }
}
